package node

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// The owner of a new epoch does not know who has asked about the partition's sessions, and so would tell nobody of an
// early end. The askers therefore ask again. One that lacks the whole map learns of the epoch from a member.

// askedPartition describes the questions about one partition's sessions that the node has sent or received in one epoch.
type askedPartition struct {
	epoch uint64
	// askers is ascending.
	askers []ids.Node
	// relayDueAt and routeQueryDueAt concern the node's own questions.
	relayDueAt, routeQueryDueAt time.Duration
}

// recordAsker returns the routed epoch of the partition of check's session, and its questions. Both are nil without a route.
func (c *sessionChecker) recordAsker(check kv.SessionCheck) (*wire.EpochInfo, *askedPartition) {
	id, info, _ := c.node.partitionMap.Find(routing.HashKey(check.SessionKey))
	epoch := c.node.partitionMap.getRoutedEpoch(info)
	if epoch == nil {
		return nil, nil
	}
	asked := c.askedPartitions[id]
	if asked == nil {
		asked = &askedPartition{epoch: epoch.Number}
		c.askedPartitions[id] = asked
	}
	if index, exists := slices.BinarySearch(asked.askers, ids.Node(check.Asker.Node)); !exists {
		asked.askers = slices.Insert(asked.askers, index, ids.Node(check.Asker.Node))
	}
	return epoch, asked
}

// announceEpochChanges tells the askers of each partition that has split or begun another epoch.
func (c *sessionChecker) announceEpochChanges() {
	n := c.node
	var changed []routing.Partition
	for id, asked := range c.askedPartitions {
		if info, _ := n.partitionMap.Get(id); n.partitionMap.getRoutedEpoch(info).GetNumber() != asked.epoch {
			changed = append(changed, id)
		}
	}
	slices.Sort(changed)
	for _, id := range changed {
		for _, asker := range c.askedPartitions[id].askers {
			if asker == n.self {
				c.changedPartitions = append(c.changedPartitions, id)
			} else {
				outbox := n.peers.outboxes.reserveOutbox(asker, sessionCheckBytes)
				outbox.ChangedSessionPartitions = append(outbox.ChangedSessionPartitions, uint64(id))
			}
		}
		delete(c.askedPartitions, id)
	}
}

// handleEpochChange handles another node's announcement that partition id has changed.
func (c *sessionChecker) handleEpochChange(id routing.Partition) {
	if n := c.node; n.layout.IsValid(id) {
		c.changedPartitions = append(c.changedPartitions, id)
		n.router.queryRoutes(n.layout.Range(id).First, 1)
	}
}

// repeatQuestions makes the questions about the sessions of changedPartitions due.
func (c *sessionChecker) repeatQuestions() {
	if len(c.changedPartitions) == 0 {
		return
	}
	changed := routing.NewTable[struct{}](c.node.layout)
	slices.Sort(c.changedPartitions) // An ancestor precedes its descendants.
	for _, id := range c.changedPartitions {
		if _, _, isCovered := changed.FindCovering(id); !isCovered {
			changed.Set(id, struct{}{})
		}
	}
	c.changedPartitions = nil
	for _, p := range c.node.partitions.partitionList {
		if p.serving != nil {
			p.serving.evaluator.RepeatSessionQuestions(func(routingHash uint64) bool {
				_, _, hasChanged := changed.Find(routingHash)
				return hasChanged
			})
		}
	}
}
