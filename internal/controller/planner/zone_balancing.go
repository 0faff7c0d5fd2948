package planner

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
)

const (
	// A zone's return changes a third of all routes, and the zone can fail again. Handovers then
	// have a pace at which all partitions would take zoneHandoverPeriod, but are at most maxZoneHandoverInterval apart.
	zoneHandoverPeriod      = 30 * time.Second
	maxZoneHandoverInterval = 500 * time.Millisecond
)

// balanceSurvivors evens out the owners while a zone is slow. If it is cut from one other zone, only the third can take its
// partitions, and passes on some of its own. No copy moves, and no partition moves a second time.
func (r *round) balanceSurvivors() {
	index := slices.IndexFunc(r.Nodes, func(n *state.Node) bool {
		return slices.Contains(r.impairedZones, n.Info.Zone) && r.health.GetHealth(n).IsSlow
	})
	if index < 0 {
		return
	}
	faultStart := r.health.GetHealth(r.Nodes[index]).DetectedAt - 2*r.policy.BalanceDelay
	isMovable := func(p *state.Partition) bool { return r.isWhole(p) && p.EpochChangedAt < faultStart }
	model := r.models.buildModel(r.allPartitions, r.isStable, isMovable, 1)
	model.IgnoreCutsOf(r.impairedZones)
	model.MinLoad = r.getMinHandoverLoad()
	if limit := r.getHandoverLimit(); limit > 0 {
		r.startHandovers(model.BalanceOwners(limit), "balancing owners")
	}
}

// balanceAfterZoneLoss evens out the owners if a surviving zone could not take its share in the failovers, as during a
// probation or a restart. That waits for no repair, which the other survivors' load can postpone. It returns false if it starts no handover.
func (r *round) balanceAfterZoneLoss() bool {
	downZones := slices.DeleteFunc(slices.Clone(r.impairedZones), func(zone string) bool { return !r.health.IsZoneDown(zone) })
	isDue := r.survivorImbalance.IsRunning && r.now >= r.survivorImbalance.StartedAt+r.policy.BalanceDelay
	if len(downZones) == 0 || !isDue && !r.hasUnderusedSurvivor(downZones) {
		r.survivorImbalance.Stop()
		return false
	}
	if !r.hasPassed(max(r.survivorImbalance.Start(r.now)+r.policy.BalanceDelay, r.nextHandoverAt)) ||
		slices.ContainsFunc(r.allPartitions, func(p *state.Partition) bool { return r.GetProgress(p).IsProposed }) {
		return false
	}
	model := r.models.buildModel(r.allPartitions, r.isStable, func(p *state.Partition) bool {
		return r.isIdle(p) && !slices.ContainsFunc(r.health.ListReplicas(p), func(n *state.Node) bool {
			return !r.health.IsInSync(p, r.health.FindServingReport(p), n) && (r.isStable(n) || !slices.Contains(downZones, n.Info.Zone))
		})
	}, 1)
	model.IgnoreCutsOf(downZones)
	model.MinLoad = r.getMinHandoverLoad()
	if !r.startHandovers(model.BalanceOwners(r.getHandoverLimit()), "balancing owners") {
		r.survivorImbalance.Stop()
		return false
	}
	return true
}

// hasUnderusedSurvivor reports whether a zone outside downZones owns less than three quarters of its share of what those zones own.
func (r *round) hasUnderusedSurvivor(downZones []string) bool {
	ownerCounts, nodeCounts, totalOwnerCount, totalNodeCount := map[string]int{}, map[string]int{}, 0, 0
	for _, n := range r.Nodes {
		if zone := n.Info.Zone; !slices.Contains(downZones, zone) && r.CanReceive(n) && !r.health.GetHealth(n).IsSlow {
			ownerCounts[zone] += r.GetPlanning(n).OwnerCount
			nodeCounts[zone]++
			totalOwnerCount, totalNodeCount = totalOwnerCount+r.GetPlanning(n).OwnerCount, totalNodeCount+1
		}
	}
	for zone, nodeCount := range nodeCounts {
		if 4*ownerCounts[zone]*totalNodeCount < 3*totalOwnerCount*nodeCount {
			return true
		}
	}
	return false
}

// getHandoverLimit returns the number of handovers that balancing may start in this round.
func (r *round) getHandoverLimit() int {
	limit := min(max(len(r.allPartitions)/partitionsPerHandover, minHandovers), maxHandovers)
	switch {
	case !r.isAnyZoneReturning():
		return limit
	case !r.hasPassed(r.nextHandoverAt):
		return 0
	default:
		return min(limit, 1+int(r.policy.PlanningInterval/r.getZoneHandoverInterval()))
	}
}

// isZoneInDoubt reports whether there is new evidence that may be the first of a whole zone's fault.
func (r *round) isZoneInDoubt() bool {
	isNew := func(since time.Duration) bool { return !r.hasPassed(since + r.policy.BalanceDelay) }
	return len(r.health.ListZones()) > 0 && (r.health.BadLinks.IsRunning && isNew(r.health.BadLinks.StartedAt) ||
		slices.ContainsFunc(r.Nodes, func(n *state.Node) bool {
			return r.health.GetHealth(n).IsSlow && isNew(r.health.GetHealth(n).DetectedAt)
		}))
}

func (r *round) isAnyZoneReturning() bool {
	return slices.ContainsFunc(r.health.ListZones(), r.isReturning)
}

// isReturning reports whether zone owns less than three quarters of its nodes' share of the partitions.
func (c *planning) isReturning(zone string) bool {
	nodes, ownerCount := c.health.ListZone(zone), 0
	for _, n := range nodes {
		ownerCount += c.GetPlanning(n).OwnerCount
	}
	return 4*ownerCount*c.health.CountNodesInService() < 3*c.Partitions.Len()*state.CountFunc(nodes, c.health.IsInService)
}

// reducePeers starts exchanges of copies in a cluster with zones whose nodes are all calm, and returns false if there is none.
func (r *round) reducePeers(model *placement.Cluster) bool {
	if len(r.health.ListZones()) == 0 || r.Revision == r.consolidatedRevision || slices.ContainsFunc(r.Nodes, func(n *state.Node) bool {
		return !n.Info.IsRemoved && len(n.Partitions) > 0 && (!r.isStable(n) || r.health.GetTransferLimit(n, false) < r.policy.MaxTransfersPerNode)
	}) {
		return false
	}
	hasMoves := r.startMoves(model.ReducePeers(r.policy.MaxTransfers), "reducing peers")
	if !hasMoves {
		r.consolidatedRevision = r.Revision
	}
	return hasMoves
}

func (r *round) getZoneHandoverInterval() time.Duration {
	return min(zoneHandoverPeriod/time.Duration(len(r.allPartitions)), maxZoneHandoverInterval)
}

func (r *round) startHandovers(moves []placement.Move, reason string) (hasMoves bool) {
	r.nextHandoverAt = r.now + time.Duration(len(moves))*r.getZoneHandoverInterval()
	return r.startMoves(moves, reason)
}
