package planner

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/state"
)

// A node has about four peers in each other zone. If a failover avoided the slow and limited ones at any price, a healthy
// node could get twice its share. See journal/relief-at-full-size.md.
const (
	// capacityFactor is the multiple of the mean owner count that a healthy node bears: an eighth more than a zone's loss gives it.
	capacityFactor = 1.5 * 1.125
	// limitedCapacityFactor is the multiple of its limit below which a node has had no symptom.
	limitedCapacityFactor = 1.5
	// slowCapacityShare is the part of a healthy node's capacity that a slow one has.
	slowCapacityShare = 0.25
	// maxPredictedCopyCount bounds the copies that predictOwnerCount visits for each partition of a failover.
	maxPredictedCopyCount = 256
)

// rankUtilization ranks n among the candidates for a partition. It is 0 for a node that is neither full nor at its
// capacity, and otherwise the part of its capacity, in thousandths, that it would then own.
func (c *planning) rankUtilization(n *state.Node, candidates []*state.Node) int {
	if !slices.ContainsFunc(candidates, c.isFull) {
		return 0
	}
	healthyCount := state.CountFunc(c.Nodes, func(other *state.Node) bool {
		return !other.Info.IsRemoved && !other.IsDraining && !c.health.GetHealth(other).IsSlow
	})
	capacity := capacityFactor * float64(c.Partitions.Len()) / float64(max(healthyCount, 1))
	ownerCount := float64(c.GetPlanning(n).OwnerCount)
	switch {
	case c.health.GetHealth(n).IsSlow:
		capacity *= slowCapacityShare
	case c.isFull(n):
		capacity = min(max(limitedCapacityFactor*float64(c.health.GetOwnerLimit(n)), slowCapacityShare*capacity), capacity)
	case ownerCount < capacity:
		return 0
	}
	return int(1000 * (ownerCount + 1) / capacity)
}

// predictOwnerCount adds to the OwnerCount of n the partitions whose owner it cannot reach, and whose other replica is full.
func (c *planning) predictOwnerCount(n *state.Node) int {
	return c.GetPlanning(n).OwnerCount + state.CountFunc(n.Partitions[:min(len(n.Partitions), maxPredictedCopyCount)], func(p *state.Partition) bool {
		owner := c.GetProgress(p).countedOwner
		return owner != nil && c.health.ReportsUnreachable(n, owner) && slices.ContainsFunc(p.GetLatestEpoch().Members, func(id uint32) bool {
			return id != owner.Info.Node && id != n.Info.Node && c.isFull(c.GetNode(id))
		})
	})
}
