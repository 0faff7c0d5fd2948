package node

import (
	"bytes"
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
	// sessionRouteTimeout is the time without an answer from a partition after which the node asks for its route.
	sessionRouteTimeout = time.Second
	// sessionCheckBytes bounds the encoding of a wire.SessionCheck without its key.
	sessionCheckBytes = 48
)

// sessionChecker carries kv.SessionCheck between the owners of attached records and those of their sessions.
// It belongs to the calls of Node.
type sessionChecker struct {
	node  *Node
	dueAt time.Duration
	// nextIndex is the partition at which the next tick starts, so that a backlog in one starves no other.
	nextIndex int
	// unansweredSince holds, by the session's partition, the time of the first question since its last answer.
	unansweredSince map[routing.Partition]time.Duration
}

func (c *sessionChecker) tick(now time.Duration) {
	if now < c.dueAt {
		return
	}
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

func (c *sessionChecker) sendQuestion(check kv.SessionCheck, now time.Duration) {
	n, hash := c.node, routing.HashKey(check.SessionKey)
	n.counters.SessionChecks++
	id, info, _ := n.partitionMap.Find(hash)
	if since, isUnanswered := c.unansweredSince[id]; !isUnanswered {
		c.unansweredSince[id] = now
	} else if now-since >= sessionRouteTimeout {
		c.unansweredSince[id] = now
		n.router.queryRoutes(hash, 1)
	}
	switch owner := ids.Node(n.partitionMap.getRoutedEpoch(info).GetOwner()); owner {
	case 0:
		n.router.queryRoutes(hash, 1)
	case n.self:
		c.handleQuestion(check, now)
	default:
		outbox := n.peers.outboxes.reserveOutbox(owner, sessionCheckBytes+len(check.SessionKey))
		outbox.SessionQueries = append(outbox.SessionQueries, encodeSessionCheck(check))
	}
}

func (c *sessionChecker) sendAnswer(check kv.SessionCheck, now time.Duration) {
	if asker := ids.Node(check.Asker.Node); asker == c.node.self {
		c.handleAnswer(check, now)
	} else {
		outbox := c.node.peers.outboxes.reserveOutbox(asker, sessionCheckBytes+len(check.SessionKey))
		outbox.SessionAnswers = append(outbox.SessionAnswers, encodeSessionCheck(check))
	}
}

func (c *sessionChecker) handleQuestion(check kv.SessionCheck, now time.Duration) {
	if _, p, _ := c.node.partitions.table.Find(routing.HashKey(check.SessionKey)); p != nil && p.serving != nil {
		p.serving.evaluator.AnswerSessionCheck(&check, p.clock.read(now))
		c.sendAnswer(check, now)
	}
}

func (c *sessionChecker) handleAnswer(check kv.SessionCheck, now time.Duration) {
	id, _, _ := c.node.partitionMap.Find(routing.HashKey(check.SessionKey))
	delete(c.unansweredSince, id)
	if p, _ := c.node.partitions.table.Get(routing.Partition(check.Asker.Partition)); p != nil && p.serving != nil {
		p.serving.evaluator.HandleSessionAnswer(check, p.clock.read(now))
	}
}

// handleMessage handles the checks in a message from sender. It does not retain message.
func (c *sessionChecker) handleMessage(sender ids.Node, message *wire.PeerMessage) {
	now := c.node.host.Now()
	for _, question := range message.SessionQueries {
		check := decodeSessionCheck(question)
		check.Asker.Node, check.SessionKey = uint32(sender), bytes.Clone(check.SessionKey)
		c.handleQuestion(check, now)
	}
	for _, answer := range message.SessionAnswers {
		c.handleAnswer(decodeSessionCheck(answer), now)
	}
}

func encodeSessionCheck(check kv.SessionCheck) *wire.SessionCheck {
	return &wire.SessionCheck{
		SessionKey: check.SessionKey, SessionToken: check.SessionToken, Partition: check.Asker.Partition, Slot: uint32(check.Asker.Slot),
		HasEnded: check.HasEnded, RemainingMs: uint32(check.Remaining.Milliseconds()),
	}
}

func decodeSessionCheck(check *wire.SessionCheck) kv.SessionCheck {
	return kv.SessionCheck{
		SessionKey: check.SessionKey, SessionToken: check.SessionToken,
		Asker:    kv.SessionAsker{Partition: check.Partition, Slot: records.Slot(check.Slot)},
		HasEnded: check.HasEnded, Remaining: time.Duration(check.RemainingMs) * time.Millisecond,
	}
}
