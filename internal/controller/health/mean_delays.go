package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
)

// A node that loses its processor in short bursts has a high mean delay, although its longest delay is below
// Policy.SlowNodeDelay, or like that of its busy peers. It first hands over half of its partitions, which ends a delay
// that its load has caused. It is marked as slow if the delay remains. See journal/bursts-of-steal-time.md.

const (
	// meanDelayRatio is the least ratio of an excess mean delay to the usual one.
	meanDelayRatio = 1.5
	// A ratio of symptomDelayRatio restarts the probation of a slow node.
	symptomDelayRatio = 1.25
	// meanDelayDivisor divides Policy.SlowNodeDelay for the least difference between an excess mean delay and the usual one.
	meanDelayDivisor = 20
	// reliefTimeout is the time after which reports show the effect of the first handovers.
	reliefTimeout = 2250 * time.Millisecond
	// An excess mean delay relieves at most one in relievedNodeDivisor nodes, which adds a fifth to the load of the others.
	relievedNodeDivisor = 6
	// minRateDivisor divides Policy.BusyRequestRate for the request rate below which a node has too few messages for a mean.
	minRateDivisor = 50
)

// meanDelayComparison is the result of the last call of CompareMeanDelays.
type meanDelayComparison struct {
	comparedAt time.Duration
	// usualDelay is the mean delay that two thirds of the nodes have not exceeded, or 0 if fewer can serve as a reference,
	// or most nodes are saturated.
	usualDelay time.Duration
}

// CompareMeanDelays updates HasExcessMeanDelay, and marks the nodes as slow for which it has held for reliefTimeout.
// It returns the newly marked ones.
func (h *View) CompareMeanDelays() (marked []*state.Node) {
	now := h.clock.Now()
	if now < h.meanDelays.comparedAt+attributionInterval || h.policy.DisablesBalancing {
		return nil
	}
	h.meanDelays = meanDelayComparison{now, h.findUsualMeanDelay()}
	outliers := h.listMeanDelayOutliers()
	for _, n := range h.Nodes {
		health, delay := h.GetHealth(n), h.GetLowestMeanDelay(n)
		isDue := slices.Contains(outliers, n) && now-health.excessMeanDelay.Start(now) >= reliefTimeout
		if isDue {
			marked = append(marked, n)
		}
		if isDue || !slices.Contains(outliers, n) {
			health.excessMeanDelay.Stop()
		}
		if isDue || health.IsSlow && h.HasRecentReport(n) && h.exceedsUsualMeanDelay(delay, symptomDelayRatio) {
			h.noteOwnSymptom(n, fmt.Sprintf("its mean delay is %v, and that of most nodes at most %v",
				delay.Round(100*time.Microsecond), h.meanDelays.usualDelay.Round(100*time.Microsecond)))
		}
	}
	return marked
}

// HasExcessMeanDelay reports whether n should hand over partitions for its mean delay, and is not marked as slow yet.
func (h *View) HasExcessMeanDelay(n *state.Node) bool {
	return h.GetHealth(n).excessMeanDelay.IsRunning
}

// findUsualMeanDelay uses each node's highest mean, which rises sooner and falls later than its lowest.
// A delay that all nodes have therefore makes none an outlier, although their reports differ in age.
func (h *View) findUsualMeanDelay() time.Duration {
	var delays []time.Duration
	meanRate := h.getMeanRequestRate()
	for _, n := range h.Nodes {
		// A node with little load, as after its zone's return, would make every busy one an outlier.
		if h.isReference(n) && 2*h.getRequestRate(n) >= meanRate {
			delays = append(delays, h.getHighestMeanDelay(n))
		}
	}
	count := (2*h.CountNodesInService() + 2) / 3
	if count == 0 || len(delays) < count || h.AreMostNodesSaturated() {
		return 0
	}
	slices.Sort(delays)
	return delays[count-1]
}

// listMeanDelayOutliers returns the worst nodes whose mean delay has no other explanation, as far as the others can bear their load.
func (h *View) listMeanDelayOutliers() (outliers []*state.Node) {
	meanRate, maxCount := h.getMeanRequestRate(), float64(h.CountNodesInService())/relievedNodeDivisor
	for _, n := range h.Nodes {
		health := h.GetHealth(n)
		switch {
		case !h.IsInService(n):
		case health.IsSlow || !h.HasRecentReport(n):
			maxCount--
		case h.exceedsUsualMeanDelay(h.GetLowestMeanDelay(n), meanDelayRatio) && meanRate >= h.policy.BusyRequestRate/minRateDivisor &&
			!h.hasUnprovenLoad(n, meanRate) && !slices.ContainsFunc(n.Partitions, h.isBeingCopied) && !h.isAmidCongestion(n):
			outliers = append(outliers, n)
		case health.LimitedAt != 0 && h.clock.Now() < health.LimitedAt+probationFactor*h.policy.BalanceDelay:
			maxCount -= 0.5 // The others carry up to half of its load.
		}
	}
	slices.SortStableFunc(outliers, func(a, b *state.Node) int {
		// A relief that has begun continues.
		return cmp.Or(state.CountIf(h.HasExcessMeanDelay(b))-state.CountIf(h.HasExcessMeanDelay(a)),
			cmp.Compare(h.GetLowestMeanDelay(b), h.GetLowestMeanDelay(a)))
	})
	return outliers[:min(len(outliers), max(int(maxCount), 0))]
}

// isBeingCopied reports whether p has a learner, or a member that is catching up. A transfer may delay both of its ends.
func (h *View) isBeingCopied(p *state.Partition) bool {
	return p.Plan.GetLearner() != 0 || slices.ContainsFunc(p.Info.Active.GetMembers(), func(id uint32) bool {
		return h.HasRecentReport(h.GetNode(id)) && !h.FindCopy(h.GetNode(id), p).GetIsCurrent()
	})
}

func (h *View) exceedsUsualMeanDelay(delay time.Duration, ratio float64) bool {
	usual := h.meanDelays.usualDelay
	return usual > 0 && float64(delay) >= ratio*float64(usual) && delay-usual >= h.policy.SlowNodeDelay/meanDelayDivisor
}

// isReference reports whether n measures its mean delay, and is not marked as slow.
func (h *View) isReference(n *state.Node) bool {
	return h.HasRecentReport(n) && h.getHighestMeanDelay(n) > 0 && !h.GetHealth(n).IsSlow
}

// GetLowestMeanDelay returns the mean delay that n has had in each of the last three seconds.
func (h *View) GetLowestMeanDelay(n *state.Node) time.Duration {
	return time.Duration(h.GetReport(n).GetResponsiveness().GetLowestMeanDelayUs()) * time.Microsecond
}

func (h *View) getHighestMeanDelay(n *state.Node) time.Duration {
	return time.Duration(h.GetReport(n).GetResponsiveness().GetHighestMeanDelayUs()) * time.Microsecond
}
