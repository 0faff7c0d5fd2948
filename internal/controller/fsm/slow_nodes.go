package fsm

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// A slow node keeps its copies, which delay no quorum, but hands over what it owns. See journal/slow-node.md.

const (
	// slowDelayRatio is the least ratio of a slow node's sustained delay to the peak delay of a fast one.
	slowDelayRatio = 3
	// unprovenLoadRatio is the request rate, relative to one that was served without delay, above which load explains a delay.
	unprovenLoadRatio = 1.25
	// starvedLoadRatio is the request rate, relative to that of the fast nodes, below which load explains no overload.
	starvedLoadRatio = 0.75
	// probationFactor is the multiple of BalanceDelay for which a slow node must have no delay.
	probationFactor = 6
	// relapseMemory is the time after a probation within which another detection doubles the next one.
	relapseMemory = time.Hour
	// maxRampStepCount is the number of doublings after which a returning node may own any number of partitions.
	maxRampStepCount = 16
)

// slowness is the leader's judgment of a node's speed. It outlasts a restart of the node, as most causes do.
type slowness struct {
	// isSlow is set from detectedAt until the end of the probation, at clearedAt.
	isSlow                bool
	detectedAt, clearedAt time.Duration
	// delay is the sustained delay at delayedAt, from which the probation runs.
	delay, delayedAt time.Duration
	relapseCount     int
	// provenRate is the highest request rate in a report without a delay. It decays over Policy.LoadWindow.
	provenRate float64
}

// assessSpeed updates the slowness of n from its new report, which has come elapsed after the previous one.
func (h *healthTracker) assessSpeed(n *node, elapsed time.Duration) {
	now, delay := h.clock.Now(), getSustainedDelay(n).Round(time.Millisecond)
	switch {
	case n.isSlow && h.isDelayed(n):
		n.delay, n.delayedAt = delay, now
	case n.isSlow && now >= h.getProbationEnd(n):
		n.isSlow, n.clearedAt = false, now
		h.logger.Info("node is no longer slow", "node", n.Info.Name)
	case h.isDelayed(n) && !h.policy.DisablesBalancing && h.isOutlier(n):
		relapseCount := 0
		if n.clearedAt != 0 && now-n.clearedAt < relapseMemory {
			relapseCount = min(n.relapseCount+1, maxFlapCount)
		}
		n.slowness = slowness{isSlow: true, detectedAt: now, delay: delay, delayedAt: now, relapseCount: relapseCount}
		h.logger.Warn("node is slow", "node", n.Info.Name, "delay", delay, "requests_per_second", getRequestRate(n))
	case h.isFasterThan(n, h.policy.SlowNodeDelay):
		n.provenRate = max(getRequestRate(n), n.provenRate*(1-float64(elapsed)/float64(h.policy.LoadWindow)))
	}
}

func getRequestRate(n *node) float64 {
	return float64(n.report.GetResponsiveness().GetRequestsPerSecond())
}

func getSustainedDelay(n *node) time.Duration {
	return time.Duration(n.report.GetResponsiveness().GetSustainedDelayUs()) * time.Microsecond
}

func (h *healthTracker) isDelayed(n *node) bool {
	return getSustainedDelay(n) >= h.policy.SlowNodeDelay
}

// isFasterThan reports whether n has spare CPU time, and no recent round trip has taken as long as delay.
func (h *healthTracker) isFasterThan(n *node, delay time.Duration) bool {
	measured := n.report.GetResponsiveness()
	return measured != nil && h.isHeard(n) && !n.isSlow && !measured.IsOverloaded &&
		time.Duration(measured.PeakDelayUs)*time.Microsecond < delay
}

// isOutlier reports whether two thirds of the nodes lack the delay of n, and its load does not explain that.
func (h *healthTracker) isOutlier(n *node) bool {
	fastDelay := max(getSustainedDelay(n), h.policy.SlowNodeDelay) / slowDelayRatio
	isOverloaded := n.report.Responsiveness.IsOverloaded
	fastCount, totalRate := 0, 0.0
	for _, other := range h.nodes {
		// An overload has a queue delay so long that a saturated peer, which can take no more load, is within fastDelay.
		mayBeSaturated := isOverloaded && h.isDelayed(other)
		if h.isFasterThan(other, fastDelay) && !mayBeSaturated {
			fastCount, totalRate = fastCount+1, totalRate+getRequestRate(other)
		}
	}
	if 3*fastCount < 2*(len(h.nodes)-h.removedCount) {
		return false
	}
	meanRate := totalRate / float64(fastCount)
	if isOverloaded {
		return getRequestRate(n) < starvedLoadRatio*meanRate
	}
	return getRequestRate(n) <= unprovenLoadRatio*max(meanRate, n.provenRate)
}

func (h *healthTracker) getProbationEnd(n *node) time.Duration {
	return n.delayedAt + probationFactor*h.policy.BalanceDelay<<n.relapseCount
}

// getOwnerLimit returns the number of partitions up to which balancing may give n ownership, or 0 for any number.
// An overloaded node gets no more. After a probation the limit is 1, and doubles with each BalanceDelay,
// because a node can be slow only under load.
func (c *core) getOwnerLimit(n *node) int {
	if n.report.GetResponsiveness().GetIsOverloaded() {
		return max(n.ownerCount, 1)
	}
	stepCount := (c.clock.Now() - n.clearedAt) / c.policy.BalanceDelay
	if n.clearedAt == 0 || stepCount > maxRampStepCount {
		return 0
	}
	return 1 << stepCount
}

// handOverFromSlow begins an epoch at a fast replica, and returns true, if the owner is slow.
// A partition stays where an operator has moved it since the detection.
func (r *reconciler) handOverFromSlow(p *partition) bool {
	active := p.Info.Active
	owner := r.getNode(active.Owner)
	if !owner.isSlow || p.pinnedUntil-r.policy.PinDuration >= owner.detectedAt || !r.queue.hasReached(p, r.postponedUntil) {
		return false
	}
	learner := r.findNode(p.Plan.GetLearner())
	// Such an owner was the last resort. The expiry of a retained cut must not interrupt its transfer.
	wasSlowAtActivation := p.epochProgress.changedAt > owner.detectedAt
	// The owner's own delay can make it report every follower as out of sync, so the copies' positions decide.
	successor := r.successors.chooseOwner(p, newEpoch(owner, active.Members), owner, func(n *node) bool {
		if n != owner && learner != nil && r.isRepair(p) && r.health.isCut(n, learner) && !r.health.isCut(owner, learner) &&
			(wasSlowAtActivation || !r.health.hasOtherCandidate(p, n)) {
			return false // handOverToReachLearner would reverse the handover.
		}
		return n == owner || !n.isSlow && r.health.describeIneligibility(n) == "" &&
			r.health.canAcknowledge(owner, n) && r.health.findCopy(n, p).GetIsCurrent() && !r.health.hasUndividedRecords(p, n)
	})
	if successor == nil || successor == owner {
		return false
	}
	r.proposer.proposeBegin(p, &wire.PartitionChange{
		Begin: newEpoch(successor, active.Members), Reason: fmt.Sprintf("handover: %s is slow", owner.Info.Name),
	})
	return true
}

func (s *statusReporter) addSlowNodeProblem(list *problemList, n *node) {
	name := n.Info.Name
	remedy := fmt.Sprintf("check its network, CPU limit and swapping; run `epochkv node drain %s` if that lasts", name)
	if !s.health.isDelayed(n) {
		remedy = fmt.Sprintf("it has recovered, and gets partitions again in %v",
			max(s.health.getProbationEnd(n)-s.clock.Now(), 0).Round(time.Second))
	}
	list.add(nil, "node_slow", fmt.Sprintf("node %s is slower than its peers, with delays of %v", name, n.delay), remedy)
}
