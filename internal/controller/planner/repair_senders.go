package planner

import (
	"cmp"
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// minBacklogGapBytes is the difference between two nodes' repair backlogs that justifies a handover.
// A node sends that much in about a second.
const minBacklogGapBytes = 64 << 20

// spreadRepairs hands partitions that await a repair over to members that have less to send, because only an owner
// sends a copy. It returns the other evictions. See journal/repair-time.md.
func (r *round) spreadRepairs(evictions []eviction) []eviction {
	if len(evictions) == 0 {
		return nil
	}
	backlogBytes := r.measureRepairBacklogs()
	return slices.DeleteFunc(evictions, func(e eviction) bool {
		p, report := e.partition, r.health.FindServingReport(e.partition)
		owner := p.Info.Active.Owner
		index := slices.IndexFunc(p.Info.Active.Members, func(id uint32) bool {
			member := r.GetNode(id)
			return backlogBytes[id]+max(report.LiveBytes, minBacklogGapBytes) < backlogBytes[owner] &&
				r.isStable(member) && r.health.IsInSync(p, report, member)
		})
		if r.GetProgress(p).MissingMember == 0 || index < 0 || r.IsDiverged(p) {
			return false
		}
		successor := p.Info.Active.Members[index]
		backlogBytes[owner] -= report.LiveBytes
		backlogBytes[successor] += report.LiveBytes
		r.proposer.ProposePlan(p, &wire.Plan{Owner: successor, Reason: "balancing repairs"})
		return true
	})
}

// measureRepairBacklogs returns, for each present or planned owner, the size of its partitions that lack a member.
func (r *round) measureRepairBacklogs() map[uint32]uint64 {
	backlogBytes := map[uint32]uint64{}
	for _, p := range r.allPartitions {
		if r.GetProgress(p).MissingMember == 0 {
			continue
		}
		owner := p.GetLatestEpoch().Owner
		if p.Plan.GetLearner() == 0 {
			owner = cmp.Or(p.Plan.GetOwner(), owner)
		}
		backlogBytes[owner] += r.health.FindCopy(r.GetNode(owner), p).GetLiveBytes()
	}
	return backlogBytes
}
