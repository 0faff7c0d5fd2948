package node

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// sessionCheckInterval lets the checks for one peer share a message.
	sessionCheckInterval = 200 * time.Millisecond
	// maxSessionChecksPerTick bounds the time for which they suspend the shards. The rest go in the next ticks.
	maxSessionChecksPerTick = 2048
	// sessionRouteQueryInterval is the least time between the route queries that one partition's questions cause.
	sessionRouteQueryInterval = 500 * time.Millisecond
	// sessionRelayInterval is the period at which a question passes through a replica, which thus learns of its asker.
	sessionRelayInterval = 10 * time.Second
	// sessionCheckBytes bounds the encoding of a wire.SessionCheck without its key.
	sessionCheckBytes = 56
)

// sessionChecker carries kv.SessionCheck between the owners of attached records and those of their sessions.
// It belongs to the calls of Node.
type sessionChecker struct {
	node  *Node
	dueAt time.Duration
	// nextIndex is the partition at which the next tick starts, so that a backlog in one starves no other.
	nextIndex       int
	askedPartitions map[routing.Partition]*askedPartition
	// changedPartitions holds those about whose sessions the next tick asks again.
	changedPartitions []routing.Partition
}

func (c *sessionChecker) tick(now time.Duration) {
	if now < c.dueAt {
		return
	}
	c.announceEpochChanges()
	c.repeatQuestions()
	partitions, budget := c.node.partitions.partitionList, maxSessionChecksPerTick
	for range partitions {
		c.nextIndex = (c.nextIndex + 1) % len(partitions)
		p := partitions[c.nextIndex]
		if p.serving == nil {
			continue
		}
		budget -= p.serving.evaluator.TakeSessionChecks(budget, func(check kv.SessionCheck) {
			if check.Asker.Node == 0 {
				check.Asker.Node, check.Asker.Partition = uint32(c.node.self), uint64(p.id)
				c.sendQuestion(check, now)
			} else {
				c.sendAnswer(check, now)
			}
		})
		if budget == 0 {
			return
		}
	}
	c.dueAt = now + sessionCheckInterval
}

// sendQuestion sends check to the owner of its session. After a question without an answer, the route can be stale or
// the link cut, so it also queries the route, and sends check through one of the replicas.
func (c *sessionChecker) sendQuestion(check kv.SessionCheck, now time.Duration) {
	n, hash := c.node, routing.HashKey(check.SessionKey)
	n.counters.SessionChecks++
	epoch, asked := c.recordAsker(check)
	if epoch == nil {
		n.router.queryRoutes(hash, 1)
		return
	}
	if check.RetryCount > 0 && now >= asked.routeQueryDueAt {
		asked.routeQueryDueAt = now + sessionRouteQueryInterval
		n.router.queryRoutes(hash, 1)
	}
	if ids.Node(epoch.Owner) == n.self {
		c.handleQuestion(check, now)
		return
	}
	c.queueQuestion(ids.Node(epoch.Owner), check, 0)
	if check.RetryCount > 0 || now >= asked.relayDueAt && !slices.Contains(epoch.Members, check.Asker.Node) {
		asked.relayDueAt = now + sessionRelayInterval
		relays := slices.DeleteFunc(slices.Clone(epoch.Members), func(member uint32) bool { return member == epoch.Owner || member == check.Asker.Node })
		if len(relays) > 0 {
			c.queueQuestion(ids.Node(relays[int(check.RetryCount)%len(relays)]), check, check.Asker.Node)
		}
	}
}

// queueQuestion sends check to receiver. relayedAsker is 0 unless one of the two nodes is a relay.
func (c *sessionChecker) queueQuestion(receiver ids.Node, check kv.SessionCheck, relayedAsker uint32) {
	outbox := c.node.peers.outboxes.reserveOutbox(receiver, sessionCheckBytes+len(check.SessionKey))
	outbox.SessionQueries = append(outbox.SessionQueries, encodeSessionCheck(check, relayedAsker))
}

// sendAnswer returns check to its asker by the path of the question.
func (c *sessionChecker) sendAnswer(check kv.SessionCheck, now time.Duration) {
	receiver, relayedAsker := check.Asker.Node, uint32(0)
	if ids.Node(receiver) == c.node.self {
		c.handleAnswer(check, now)
		return
	}
	if check.Asker.Relay != 0 {
		receiver, relayedAsker = check.Asker.Relay, check.Asker.Node
	}
	outbox := c.node.peers.outboxes.reserveOutbox(ids.Node(receiver), sessionCheckBytes+len(check.SessionKey))
	outbox.SessionAnswers = append(outbox.SessionAnswers, encodeSessionCheck(check, relayedAsker))
}

// handleQuestion answers check if the node serves its session, and reports whether it does.
func (c *sessionChecker) handleQuestion(check kv.SessionCheck, now time.Duration) (isAnswered bool) {
	_, p, _ := c.node.partitions.table.Find(routing.HashKey(check.SessionKey))
	if p == nil || p.serving == nil {
		return false
	}
	p.serving.evaluator.AnswerSessionCheck(&check, p.clock.read(now))
	c.sendAnswer(check, now)
	return true
}

func (c *sessionChecker) handleAnswer(check kv.SessionCheck, now time.Duration) {
	if p, _ := c.node.partitions.table.Get(routing.Partition(check.Asker.Partition)); p != nil && p.serving != nil {
		p.serving.evaluator.HandleSessionAnswer(check, p.clock.read(now))
	}
}

// handleMessage handles the checks in a message from sender. It does not retain message.
func (c *sessionChecker) handleMessage(sender ids.Node, message *wire.PeerMessage) {
	now := c.node.host.Now()
	for _, question := range message.SessionQueries {
		check := decodeSessionCheck(question, sender)
		if check.Asker.Node != uint32(sender) {
			check.Asker.Relay = uint32(sender)
		}
		epoch, _ := c.recordAsker(check)
		// Only a question that comes from its asker is forwarded, so none takes more than two links.
		if !c.handleQuestion(check, now) && question.Asker == uint32(sender) && epoch != nil && ids.Node(epoch.Owner) != c.node.self {
			c.queueQuestion(ids.Node(epoch.Owner), check, question.Asker)
		}
	}
	for _, id := range message.ChangedSessionPartitions {
		c.handleEpochChange(routing.Partition(id))
	}
	for _, answer := range message.SessionAnswers {
		c.sendAnswer(decodeSessionCheck(answer, c.node.self), now)
	}
}

func encodeSessionCheck(check kv.SessionCheck, relayedAsker uint32) *wire.SessionCheck {
	return &wire.SessionCheck{
		SessionKey: check.SessionKey, SessionToken: check.SessionToken, Partition: check.Asker.Partition, Slot: uint32(check.Asker.Slot),
		HasEnded: check.HasEnded, RemainingMs: uint32(check.Remaining.Milliseconds()), Asker: relayedAsker,
	}
}

// decodeSessionCheck returns a copy of check, whose asker is directAsker unless check names one.
func decodeSessionCheck(check *wire.SessionCheck, directAsker ids.Node) kv.SessionCheck {
	return kv.SessionCheck{
		SessionKey: bytes.Clone(check.SessionKey), SessionToken: check.SessionToken,
		Asker:    kv.SessionAsker{Partition: check.Partition, Node: cmp.Or(check.Asker, uint32(directAsker)), Slot: records.Slot(check.Slot)},
		HasEnded: check.HasEnded, Remaining: time.Duration(check.RemainingMs) * time.Millisecond,
	}
}
