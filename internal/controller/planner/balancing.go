package planner

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxHandovers and maxSplits bound what one round starts.
	maxHandovers = 64
	maxSplits    = 4
	// A round starts one handover for each partitionsPerHandover partitions, or minHandovers.
	// That bounds the share of the requests that wait for a handover.
	partitionsPerHandover = 256
	minHandovers          = 8
	// MaxPartitions is the partition count at which splits stop.
	MaxPartitions = 1 << 16
	// splitLoadRatio is the load, relative to a node's fair share, above which no handover can even out the nodes.
	splitLoadRatio = 1.25
)

const diversityReason = "restoring rack diversity"

// balance starts the first kind of improvement that has a move: splits, diversity, copies, owners, and then load.
func (r *round) balance() {
	// Nodes that join together get their shares together, so that no copy moves twice.
	if !r.hasPassed(r.joinedAt + r.policy.BalanceDelay) {
		return
	}
	// The model lacks changes that are only proposed. Applying them schedules another round.
	if slices.ContainsFunc(r.allPartitions, func(p *state.Partition) bool { return r.GetProgress(p).IsProposed && p.Info.IsComplete }) || r.splitPartitions() {
		return
	}
	if r.isZoneInDoubt() {
		r.schedulePlanning(r.now) // The links of a busy cluster are often bad for only one report.
		return
	}
	if len(r.impairedZones) > 0 {
		r.balanceSurvivors()
		return
	}
	// The model assumes that every plan succeeds. Moves that offset a plan across a cut would be reversed after each attempt.
	isRestoringDiversity := slices.ContainsFunc(r.allPartitions, func(p *state.Partition) bool { return p.Plan.GetReason() == diversityReason })
	model := r.models.buildModel(r.allPartitions, r.isStable, r.isWhole, 1)
	handoverCount := r.getHandoverLimit()
	model.MinLoad = r.getMinHandoverLoad()
	// The other zones carry a returning zone's load until it has owners again, so those wait for no move of a copy.
	if handoverCount > 0 && r.isAnyZoneReturning() && r.startHandovers(model.BalanceOwners(handoverCount), "balancing owners") {
		handoverCount = 0
	}
	if !r.health.HasMassFailure() &&
		(r.startMoves(model.RestoreDiversity(r.policy.MaxTransfers), diversityReason) || isRestoringDiversity ||
			r.startMoves(model.BalanceCopies(r.policy.MaxTransfers), "balancing copies") ||
			r.transferCount == 0 && r.reducePeers(model)) {
		return
	}
	if handoverCount == 0 || r.transferCount > 0 || r.startHandovers(model.BalanceOwners(handoverCount), "balancing owners") {
		return
	}
	loadMoves := model.BalanceLoad(handoverCount)
	for _, move := range loadMoves {
		p, _ := r.Partitions.Get(move.Partition)
		r.GetProgress(p).loadPinnedUntil = r.now + 2*r.policy.LoadWindow
	}
	r.startHandovers(loadMoves, "balancing load")
}

func (r *round) startMoves(moves []placement.Move, reason string) (hasMoves bool) {
	for _, move := range moves {
		r.startMove(move, reason, false)
	}
	return len(moves) > 0
}

// isStable reports whether n has worked for long enough that balancing may give something to it.
func (r *round) isStable(n *state.Node) bool {
	return r.CanReceive(n) && !r.health.GetHealth(n).IsSlow && r.now >= r.GetPlanning(n).balancingResumesAt &&
		r.hasPassed(max(r.health.GetHealth(n).LastUnhealthyAt, r.GetPlanning(n).failedAt)+r.policy.BalanceDelay<<r.GetPlanning(n).flapCount)
}

// isWhole reports whether p is idle and has all its members.
func (r *round) isWhole(p *state.Partition) bool {
	return r.isIdle(p) && p.Info.IsComplete && r.GetProgress(p).MissingMember == 0
}

// splitPartitions starts to split partitions that are too large or too busy, and returns false if there is none.
func (r *round) splitPartitions() bool {
	totalLoad := 0.0
	for _, p := range r.allPartitions {
		totalLoad += r.GetProgress(p).load
	}
	maxLoad := max(r.policy.BusyRequestRate, splitLoadRatio*totalLoad/float64(max(r.CountStayingNodes(nil), 1)))
	unfinishedByNode := map[uint32]bool{}
	hasUnfinishedSplit := func(id uint32) bool {
		if _, isKnown := unfinishedByNode[id]; !isKnown {
			unfinishedByNode[id] = r.hasUnfinishedSplit(r.GetNode(id))
		}
		return unfinishedByNode[id]
	}
	splitCount := 0
	for _, p := range r.allPartitions {
		if splitCount == maxSplits {
			break
		}
		report := r.health.FindServingReport(p)
		if report == nil || !r.isWhole(p) || !r.HasRoomToSplit(p) {
			continue
		}
		var reason string
		switch {
		case report.LiveBytes > uint64(r.policy.SplitBytes) && (report.IsDataSplittable || report.IsSplittable):
			reason = "split: too large"
		case r.GetProgress(p).load > maxLoad && report.IsSplittable:
			reason = "split: too busy"
		default:
			continue
		}
		// A plan that waits would keep p from a repair.
		if slices.ContainsFunc(p.Info.Active.Members, hasUnfinishedSplit) {
			r.schedulePlanning(r.now)
			continue
		}
		r.proposer.ProposePlan(p, &wire.Plan{IsSplit: true, Reason: reason})
		splitCount++
	}
	return splitCount > 0
}

func (c *planning) HasRoomToSplit(p *state.Partition) bool {
	return c.Partitions.Len() < MaxPartitions && c.Layout.Depth(p.GetID()) < routing.MaxDepth
}
