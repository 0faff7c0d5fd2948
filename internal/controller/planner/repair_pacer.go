package planner

import (
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
)

// maxRepairInterval is the longest time between the starts of two repairs, so that a small backlog ends promptly.
const maxRepairInterval = 100 * time.Millisecond

// repairPacer spreads the starts of a backlog of repairs over a quarter of RepairDelay. Each repair costs fsyncs and an epoch
// change however small the copy is, so limits on bytes and concurrency allow a burst. See journal/balancing.md.
type repairPacer struct {
	// peakCount is the largest backlog since it was last empty.
	peakCount int
	// readyAt is the earliest start of the next repair.
	readyAt time.Duration
}

func (p *repairPacer) setBacklog(count int) {
	if p.peakCount = max(p.peakCount, count); count == 0 {
		p.peakCount = 0
	}
}

// countStart advances readyAt. Unused time is kept for two planning intervals, since a round can be late.
func (p *repairPacer) countStart(now time.Duration, policy *policy.Policy) {
	interval := min(policy.RepairDelay/4/time.Duration(p.peakCount), maxRepairInterval)
	p.readyAt = max(p.readyAt, now-2*policy.PlanningInterval) + interval
}
