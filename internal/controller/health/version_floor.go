package health

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
)

// GetHighestCommitVersion returns the highest version of p that a member has reported.
func (h *View) GetHighestCommitVersion(p *state.Partition) (version uint64) {
	for _, id := range p.Info.Active.Members {
		version = max(version, h.FindCopy(h.GetNode(id), p).GetCommitVersion())
	}
	return version
}

// MaxNodeClockError is the distance from the median up to which a node's wall clock counts as agreeing.
const MaxNodeClockError = 5 * time.Second

// EstimateWallTime returns the latest of the reporting nodes' wall clocks that agree. It is no earlier than the true time,
// apart from a report's transit, if any of those is right. isAgreed is false unless they are a majority.
func (h *View) EstimateWallTime() (wallTime time.Time, isAgreed bool) {
	var clocks []time.Time
	for _, n := range h.Nodes {
		if report := h.GetReport(n); h.HasRecentReport(n) && report.WallTimeUs != nil {
			clocks = append(clocks, time.UnixMicro(int64(*report.WallTimeUs)).Add(h.clock.Now()-h.GetHealth(n).HeardAt))
		}
	}
	if len(clocks) == 0 {
		return time.Time{}, false
	}
	slices.SortFunc(clocks, time.Time.Compare)
	median, clockCount := clocks[len(clocks)/2], len(clocks)
	clocks = slices.DeleteFunc(clocks, func(other time.Time) bool { return other.Sub(median).Abs() > MaxNodeClockError })
	return clocks[len(clocks)-1], 2*len(clocks) > clockCount
}
