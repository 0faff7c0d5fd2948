package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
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

// Slowness is the leader's judgment of a node's speed. It outlasts a restart of the node, as most causes do.
type Slowness struct {
	// IsSlow is set from DetectedAt until the end of the probation, at ClearedAt.
	IsSlow                bool
	DetectedAt, ClearedAt time.Duration
	// Symptom is the evidence at symptomAt, from which the probation runs.
	Symptom      string
	symptomAt    time.Duration
	relapseCount int
	// relapseOwnerCount is the number of partitions with which its own delay has returned after a probation, or 0.
	relapseOwnerCount int
	// provenRate is the highest request rate in a report without a delay. It decays over Policy.LoadWindow.
	provenRate float64
}

// assessSpeed updates the slowness of n from its new report, which has come elapsed after the previous one.
func (h *View) assessSpeed(n *state.Node, elapsed time.Duration) {
	switch isSlow := h.GetHealth(n).IsSlow; {
	case h.IsDelayed(n) && (isSlow && !h.isDelayShared(n) || !isSlow && !h.policy.DisablesBalancing && h.isOutlier(n)):
		h.noteOwnSymptom(n, fmt.Sprintf("it has delays of %v", h.GetSustainedDelay(n).Round(time.Millisecond)))
	case isSlow && h.clock.Now() >= h.GetProbationEnd(n):
		h.endProbation(n)
	case h.isFasterThan(n, h.policy.SlowNodeDelay) && !h.exceedsUsualMeanDelay(h.getHighestMeanDelay(n), meanDelayRatio):
		h.GetHealth(n).provenRate = max(h.getRequestRate(n), h.GetHealth(n).provenRate*(1-float64(elapsed)/float64(h.policy.LoadWindow)))
	}
}

// noteSymptom marks n as slow, or restarts its probation.
func (h *View) noteSymptom(n *state.Node, symptom string) {
	now, slowness := h.clock.Now(), &h.GetHealth(n).Slowness
	if !slowness.IsSlow {
		relapseCount := 0
		if slowness.ClearedAt != 0 && now-slowness.ClearedAt < relapseMemory {
			relapseCount = min(slowness.relapseCount+1, MaxFlapCount)
		}
		*slowness = Slowness{IsSlow: true, DetectedAt: now, relapseCount: relapseCount}
		h.logger.Warn("node is slow", "node", n.Info.Name, "symptom", symptom, "requests_per_second", h.getRequestRate(n))
	}
	slowness.Symptom, slowness.symptomAt = symptom, now
}

// noteOwnSymptom is noteSymptom for a delay of n itself, which can depend on what n owns.
func (h *View) noteOwnSymptom(n *state.Node, symptom string) {
	health := h.GetHealth(n)
	wasSlow := health.IsSlow
	if h.noteSymptom(n, symptom); !wasSlow && health.relapseCount > 0 {
		health.relapseOwnerCount = state.CountFunc(n.Partitions, func(p *state.Partition) bool { return p.Info.Active.GetOwner() == n.Info.Node })
	}
}

func (h *View) endProbation(n *state.Node) {
	if health := h.GetHealth(n); health.relapseOwnerCount > 0 {
		health.ownerLimit = ownerLimit{max(health.relapseOwnerCount/2, 1), h.clock.Now(), health.relapseCount}
	}
	h.GetHealth(n).IsSlow, h.GetHealth(n).ClearedAt = false, h.clock.Now()
	h.logger.Info("node is no longer slow", "node", n.Info.Name)
}

// HasSymptom reports whether the slow node n has not recovered yet.
func (h *View) HasSymptom(n *state.Node) bool {
	return h.clock.Now()-h.GetHealth(n).symptomAt <= h.policy.SilenceTimeout
}

// IsOverloaded reports whether n has recently lacked CPU time for its requests.
func (h *View) IsOverloaded(n *state.Node) bool {
	return h.GetReport(n).GetResponsiveness().GetIsOverloaded()
}

// hasUnprovenLoad reports whether n receives more requests than meanRate, and than it has recently served without delay.
func (h *View) hasUnprovenLoad(n *state.Node, meanRate float64) bool {
	return h.getRequestRate(n) > unprovenLoadRatio*max(meanRate, h.GetHealth(n).provenRate)
}

func (h *View) getMeanRequestRate() float64 {
	totalRate, count := 0.0, 0
	for _, n := range h.Nodes {
		if h.HasRecentReport(n) {
			totalRate, count = totalRate+h.getRequestRate(n), count+1
		}
	}
	return totalRate / float64(max(count, 1))
}

func (h *View) getRequestRate(n *state.Node) float64 {
	return float64(h.GetReport(n).GetResponsiveness().GetRequestsPerSecond())
}

// GetSustainedDelay returns the round-trip time that n last reported.
func (h *View) GetSustainedDelay(n *state.Node) time.Duration {
	return time.Duration(h.GetReport(n).GetResponsiveness().GetSustainedDelayUs()) * time.Microsecond
}

// IsDelayed reports whether the sustained delay of n is at least Policy.SlowNodeDelay.
func (h *View) IsDelayed(n *state.Node) bool {
	return h.GetSustainedDelay(n) >= h.policy.SlowNodeDelay
}

// isFasterThan reports whether n has spare CPU time, and no recent round trip has taken as long as delay.
func (h *View) isFasterThan(n *state.Node, delay time.Duration) bool {
	measured := h.GetReport(n).GetResponsiveness()
	return measured != nil && h.HasRecentReport(n) && !h.GetHealth(n).IsSlow && !measured.IsOverloaded &&
		time.Duration(measured.PeakDelayUs)*time.Microsecond < delay
}

// HasRoomBeside reports whether n has spare CPU time, and far less delay than the saturated node other.
// A slow node can have that too.
func (h *View) HasRoomBeside(n, other *state.Node) bool {
	if h.HasExcessMeanDelay(other) {
		return h.isReference(n) && !h.IsOverloaded(n) && meanDelayRatio*h.getHighestMeanDelay(n).Seconds() <= h.GetLowestMeanDelay(other).Seconds()
	}
	measured := h.GetReport(n).GetResponsiveness()
	return measured != nil && h.HasRecentReport(n) && !measured.IsOverloaded && !h.IsDelayed(n) &&
		time.Duration(measured.PeakDelayUs)*time.Microsecond < h.GetSustainedDelay(other)/slowDelayRatio
}

// IsStraggler reports whether n has been saturated for seconds, while most other nodes have room.
// Unless includesBusy is set, it must not have far more load than their median. The replicas of its hot keys would raise a mean.
func (h *View) IsStraggler(n *state.Node, includesBusy bool) bool {
	if !h.HasRecentReport(n) || !h.IsSaturated(n) || !h.IsDelayed(n) {
		return false
	}
	var roomyRates []float64
	for _, other := range h.Nodes {
		if h.HasRoomBeside(other, n) {
			roomyRates = append(roomyRates, h.getRequestRate(other))
		}
	}
	slices.Sort(roomyRates)
	return 2*len(roomyRates) > state.CountFunc(h.Nodes, h.HasRecentReport) &&
		(includesBusy || h.getRequestRate(n) <= unprovenLoadRatio*roomyRates[len(roomyRates)/2])
}

// isOutlier reports whether two thirds of the nodes lack the delay of n, and its load does not explain that.
func (h *View) isOutlier(n *state.Node) bool {
	fastDelay := max(h.GetSustainedDelay(n), h.policy.SlowNodeDelay) / slowDelayRatio
	isOverloaded := h.GetReport(n).Responsiveness.IsOverloaded
	fastCount, totalRate := 0, 0.0
	for _, other := range h.Nodes {
		// An overload has a queue delay so long that a saturated peer, which can take no more load, is within fastDelay.
		mayBeSaturated := isOverloaded && h.IsDelayed(other)
		if h.isFasterThan(other, fastDelay) && !mayBeSaturated {
			fastCount, totalRate = fastCount+1, totalRate+h.getRequestRate(other)
		}
	}
	if 3*fastCount < 2*h.CountNodesInService() {
		return false
	}
	meanRate := totalRate / float64(fastCount)
	if isOverloaded {
		return h.getRequestRate(n) < starvedLoadRatio*meanRate
	}
	return !h.hasUnprovenLoad(n, meanRate)
}

// isDelayShared reports whether most nodes that are not marked have about the sustained delay of n, or a longer one.
func (h *View) isDelayShared(n *state.Node) bool {
	isUnmarked := func(other *state.Node) bool { return h.HasRecentReport(other) && !h.GetHealth(other).IsSlow }
	delayedCount := state.CountFunc(h.Nodes, func(other *state.Node) bool {
		return isUnmarked(other) && symptomDelayRatio*h.GetSustainedDelay(other).Seconds() >= h.GetSustainedDelay(n).Seconds()
	})
	return 2*delayedCount > state.CountFunc(h.Nodes, isUnmarked)
}

// GetProbationEnd returns the time at which the slow node n stops counting as slow, unless it is delayed again.
func (h *View) GetProbationEnd(n *state.Node) time.Duration {
	return h.GetHealth(n).symptomAt + probationFactor*h.policy.BalanceDelay<<h.GetHealth(n).relapseCount
}
