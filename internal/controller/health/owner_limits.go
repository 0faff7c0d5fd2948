package health

import (
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// Machines differ in their capacity, also over time. A node that is saturated beside peers with room gets a limit on
// the partitions that it owns. See journal/stragglers.md.

const (
	// saturatedDelayFactor is the multiple of Policy.SlowNodeDelay from which a delay counts like an overload.
	saturatedDelayFactor = 4
	// A limit grows by one limitGrowthDivisor, and by at least 1, after each limitStepFactor times Policy.BalanceDelay.
	limitGrowthDivisor, limitStepFactor = 8, 2
)

// ownerLimit is the number of partitions that a node was left at LimitedAt, or 0.
type ownerLimit struct {
	maxOwnerCount int
	LimitedAt     time.Duration
	// doublingCount doubles the time between two steps of the growth.
	doublingCount int
}

// IsSaturated reports whether n lacks CPU time, or has a delay like that of an overload.
func (h *View) IsSaturated(n *state.Node) bool {
	return h.IsOverloaded(n) || h.GetSustainedDelay(n) >= saturatedDelayFactor*h.policy.SlowNodeDelay
}

// AreMostNodesSaturated counts only the nodes with a recent report.
func (h *View) AreMostNodesSaturated() bool {
	saturatedCount := state.CountFunc(h.Nodes, func(n *state.Node) bool { return h.HasRecentReport(n) && h.IsSaturated(n) })
	return 2*saturatedCount > state.CountFunc(h.Nodes, h.HasRecentReport)
}

// SetOwnerLimit records that n has been saturated with more than count partitions.
func (h *View) SetOwnerLimit(n *state.Node, count int) {
	h.GetHealth(n).ownerLimit = ownerLimit{maxOwnerCount: count, LimitedAt: h.clock.Now()}
}

// GetOwnerLimit returns the number of partitions that n can be expected to bear, or 0 for any number.
// After a probation it is 1, and doubles with each BalanceDelay, because a node can be slow only under load.
func (h *View) GetOwnerLimit(n *state.Node) int {
	limit, health := h.getGrownLimit(n), h.GetHealth(n)
	stepCount := (h.clock.Now() - health.ClearedAt) / h.policy.BalanceDelay
	if health.ClearedAt != 0 && stepCount <= maxRampStepCount && (limit == 0 || 1<<stepCount < limit) {
		return 1 << stepCount
	}
	return limit
}

// getGrownLimit returns 0 once the limit has reached the number of copies of n.
func (h *View) getGrownLimit(n *state.Node) int {
	health := h.GetHealth(n)
	limit, stepCount := health.maxOwnerCount, (h.clock.Now()-health.LimitedAt)/(limitStepFactor*h.policy.BalanceDelay<<health.doublingCount)
	for ; limit != 0 && limit < len(n.Partitions); stepCount-- {
		if stepCount == 0 {
			return limit
		}
		limit += max(limit/limitGrowthDivisor, 1)
	}
	return 0
}

// DescribeOwnershipLimits returns nil if n has none.
func (h *View) DescribeOwnershipLimits(n *state.Node) *wire.OwnershipLimits {
	health, limit := h.GetHealth(n), h.GetOwnerLimit(n)
	switch {
	case health.IsSlow:
		probation := max(h.GetProbationEnd(n)-h.clock.Now(), time.Millisecond)
		return &wire.OwnershipLimits{ProbationMs: uint64(probation.Milliseconds()), RelapseCount: uint32(health.relapseCount)}
	case limit != 0 && limit < len(n.Partitions):
		return &wire.OwnershipLimits{MaxOwnerCount: uint32(limit)}
	default:
		return nil
	}
}

// adoptOwnershipLimits takes the judgment of an earlier leader, which can be nil. A zone can fail together with the
// leader, and the next one must know the slow nodes in its first decision.
func (h *View) adoptOwnershipLimits(n *state.Node, limits *wire.OwnershipLimits) {
	if limits.GetMaxOwnerCount() != 0 {
		h.SetOwnerLimit(n, int(limits.MaxOwnerCount))
	}
	if health := h.GetHealth(n); limits.GetProbationMs() != 0 && !health.IsSlow {
		h.noteSymptom(n, "an earlier leader has found it slow")
		health.relapseCount = int(min(limits.RelapseCount, MaxFlapCount))
		probation := h.GetProbationEnd(n) - h.clock.Now()
		health.symptomAt -= probation - time.Duration(min(limits.ProbationMs, uint64(probation.Milliseconds())))*time.Millisecond
	}
}
