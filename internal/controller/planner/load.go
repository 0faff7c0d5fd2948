package planner

import (
	"time"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/policy"
)

// A handover costs less than a split and can be undone, so it follows a lower and more recent load.
// See journal/hot-keys.md.
const (
	// recentWindowDivisor and handoverRateDivisor divide Policy.LoadWindow and Policy.BusyRequestRate for handovers.
	recentWindowDivisor = 3
	handoverRateDivisor = 50
)

// nodeLoad is the leader's record of the requests that a node serves.
type nodeLoad struct {
	// reportedLoad is the rate of all its copies in the last reports.
	reportedLoad float64
	// replicaLoad is the recent rate of its reads as a replica.
	replicaLoad float64
	// busyTime runs while reportedLoad is above placement.BusyRatio times the mean.
	busyTime policy.Stopwatch
	// isBusy is set once it has run for Policy.BalanceDelay.
	isBusy bool
}

func (c *planning) getMinHandoverLoad() float64 {
	return c.policy.BusyRequestRate / handoverRateDivisor
}

// smoothLoads moves the loads of the partitions and nodes toward the reported request rates.
func (r *round) smoothLoads(elapsed time.Duration) {
	weight := min(float64(elapsed)/float64(r.policy.LoadWindow), 1)
	recentWeight := min(recentWindowDivisor*weight, 1)
	for _, n := range r.Nodes {
		r.GetPlanning(n).reportedLoad, r.GetPlanning(n).replicaLoad = 0, (1-recentWeight)*r.GetPlanning(n).replicaLoad
	}
	for _, p := range r.allPartitions {
		if r.health.FindServingReport(p) == nil {
			continue
		}
		r.GetProgress(p).hasReplicaReads = false
		for _, id := range p.Info.Active.Members {
			member := r.GetNode(id)
			rate := float64(r.health.GetHealth(member).Copies[p.GetID()].GetRequestsPerSecond())
			switch {
			case id == p.Info.Active.Owner:
				r.GetProgress(p).load += weight * (rate - r.GetProgress(p).load)
				r.GetProgress(p).recentLoad += recentWeight * (rate - r.GetProgress(p).recentLoad)
			case rate == 0 || r.health.IsSilent(member):
				continue
			default:
				r.GetProgress(p).hasReplicaReads = true
				r.GetPlanning(member).replicaLoad += recentWeight * rate
			}
			r.GetPlanning(member).reportedLoad += rate
		}
	}
}

// markBusyNodes sets isBusy. A burst ends before it counts. While most nodes are saturated none is busy, since their
// rates then show what they admit, and a handover would only add redirects.
func (r *round) markBusyNodes() {
	totalLoad, heardCount, areMostSaturated := 0.0, 0, r.health.AreMostNodesSaturated()
	for _, n := range r.Nodes {
		if r.health.HasRecentReport(n) {
			totalLoad, heardCount = totalLoad+r.GetPlanning(n).reportedLoad, heardCount+1
		}
	}
	busyLoad := max(placement.BusyRatio*totalLoad/float64(max(heardCount, 1)), r.getMinHandoverLoad())
	for _, n := range r.Nodes {
		if r.GetPlanning(n).reportedLoad > busyLoad && !areMostSaturated {
			r.GetPlanning(n).isBusy = r.hasPassed(r.GetPlanning(n).busyTime.Start(r.now) + r.policy.BalanceDelay)
		} else {
			r.GetPlanning(n).isBusy = false
			r.GetPlanning(n).busyTime.Stop()
		}
	}
}
