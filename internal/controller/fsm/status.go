package fsm

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// Counters counts events since the process started. Registrations, Activations, Splits and Adoptions count on every member,
// and the others on the leader.
type Counters struct {
	state.ApplyCounters
	planner.Counters
	Reports, MapUpdates uint64
}

// Stats is a summary for metrics. Only the leader knows the fields after PartitionCount.
type Stats struct {
	Counters
	IsLeader                  bool
	Revision                  uint64
	NodeCount, PartitionCount int

	// SlowNodeCount counts the nodes that are up and slow.
	UpNodeCount, SlowNodeCount int
	// WaitingPartitionCount counts the partitions that do not serve, and have an absent member.
	WaitingPartitionCount int
	// DegradedPartitionCount counts the serving partitions with fewer than three copies in sync.
	ServingPartitionCount, DegradedPartitionCount, ChangingPartitionCount int
	HashMismatchCount                                                     int
	LiveBytes, RecordCount, RequestsPerSecond                             uint64
	Zones                                                                 []*wire.ZoneStatus
}

// getReplicatedStats returns the fields that every member knows.
func (c *core) getReplicatedStats() Stats {
	counters := c.counters
	counters.ApplyCounters = c.ApplyCounters
	return Stats{
		Counters: counters, Revision: c.GetIndex(),
		NodeCount: len(c.Nodes) - c.RemovedCount, PartitionCount: c.Partitions.Len(),
	}
}

// statusReporter describes the cluster to operators and to metrics.
type statusReporter struct {
	*core
	health    *health.View
	planner   *planner.Planner
	messenger *messenger
	// hasForeignPlacement is the result of admitPlacement for each node's last report.
	hasForeignPlacement state.NodeTable[bool]
}

// isUp reports whether n reports, and does not have the state "down".
func (s *statusReporter) isUp(n *state.Node) bool {
	return s.health.HasRecentReport(n) && !s.health.IsReportedUnreachable(n)
}

// assessService returns the health of p as its clients see it: an owner that awaits a hash comparison answers none.
// The planner takes that owner to serve, since its epoch is active and replicates.
func (s *statusReporter) assessService(p *state.Partition) health.Partition {
	assessment := s.planner.AssessHealth(p)
	assessment.IsServing = assessment.IsServing && !assessment.Report.GetAwaitsHashComparison()
	return assessment
}

// surveyPartitions also returns the partitions that have a problem.
func (s *statusReporter) surveyPartitions() (stats Stats, unhealthy []health.Partition) {
	stats = s.getReplicatedStats()
	stats.IsLeader, stats.Zones = true, s.describeZones()
	stats.UpNodeCount = state.CountFunc(s.Nodes, s.isUp)
	stats.SlowNodeCount = state.CountFunc(s.Nodes, func(n *state.Node) bool { return s.health.HasRecentReport(n) && s.health.GetHealth(n).IsSlow })
	for _, p := range s.Partitions.List() {
		health, hasMismatch := s.assessService(p), len(s.health.ListMismatchedMembers(p)) > 0
		if !health.IsServing || health.IsDegraded() || hasMismatch {
			unhealthy = append(unhealthy, health)
		}
		stats.ServingPartitionCount += state.CountIf(health.IsServing)
		stats.WaitingPartitionCount += state.CountIf(!health.IsServing && len(s.health.ListAbsentMembers(p)) > 0)
		stats.DegradedPartitionCount += state.CountIf(health.IsDegraded())
		stats.ChangingPartitionCount += state.CountIf(p.Plan != nil || p.Info.Target != nil)
		stats.HashMismatchCount += state.CountIf(hasMismatch)
		stats.LiveBytes += health.Report.GetLiveBytes()
		stats.RecordCount += health.Report.GetRecordCount()
		stats.RequestsPerSecond += s.health.SumRequestRates(p)
	}
	return stats, unhealthy
}

func (s *statusReporter) getClusterStatus() *wire.ClusterStatus {
	stats, unhealthy := s.surveyPartitions()
	status := &wire.ClusterStatus{
		ClusterId: s.Identity.ClusterID, Revision: s.GetIndex(), ClusterVersion: uint32(s.ClusterVersion),
		IsHealthy:  s.IsMapComplete() && len(unhealthy) == 0,
		LeaderName: s.messenger.memberName, LeaderAddress: s.messenger.leaderAddress,
		ControllerAddresses: s.messenger.controllerAddresses,
		NodeCount:           uint32(stats.NodeCount), UpNodeCount: uint32(stats.UpNodeCount),
		PartitionCount: uint32(stats.PartitionCount), ServingPartitionCount: uint32(stats.ServingPartitionCount),
		DegradedPartitionCount: uint32(stats.DegradedPartitionCount), ChangingPartitionCount: uint32(stats.ChangingPartitionCount),
		LiveBytes: stats.LiveBytes, RecordCount: stats.RecordCount, RequestsPerSecond: stats.RequestsPerSecond,
		Problems: s.listProblems(unhealthy, stats.Zones), Restore: s.Restore, Zones: stats.Zones,
	}
	for _, change := range slices.Backward(s.RecentChanges) {
		change.AgeMs = uint64((s.clock.Now() - change.AppliedAt).Milliseconds())
		status.RecentChanges = append(status.RecentChanges, change.EpochChange)
	}
	return status
}

func (s *statusReporter) newNodesReply(nodes ...*state.Node) *wire.AdminReply {
	reply := &wire.AdminReply{}
	for _, n := range nodes {
		status := &wire.NodeStatus{
			Name: n.Info.Name, Zone: n.Info.Zone, Rack: n.Rack, Machine: n.Machine, Address: n.Info.Address, HttpAddress: n.HttpAddress,
			Incarnation: n.Info.Incarnation, State: s.health.DescribeNodeState(n),
			IsDraining: n.IsDraining, IsRetiring: n.IsRetiring, IsRemoved: n.Info.IsRemoved,
			OwnerCount:  uint32(state.CountFunc(n.Partitions, func(p *state.Partition) bool { return p.Info.Active.GetOwner() == n.Info.Node })),
			CopyCount:   uint32(len(n.Partitions)),
			MemoryBytes: s.health.GetReport(n).GetMemoryBytes(), DiskBytes: s.health.GetReport(n).GetDiskBytes(), IsOverQuota: s.health.GetReport(n).GetIsOverQuota(),
		}
		if s.health.GetReport(n) != nil {
			status.ReportAgeMs = uint64((s.clock.Now() - s.health.GetHealth(n).HeardAt).Milliseconds())
			status.ProbedRevision = new(s.ToIndex(s.health.GetReport(n).GetProbedRevision()))
			status.IsAheadOfMap = s.health.IsAheadOfMap(n)
		}
		if s.health.HasRecentReport(n) {
			status.UnreachablePeers, status.IsSlow = s.ListNames(s.health.GetReport(n).UnreachablePeers), s.health.GetHealth(n).IsSlow
			status.RelayAddress = s.messenger.relayAddresses[n.Info.Address]
		}
		reply.Nodes = append(reply.Nodes, status)
	}
	return reply
}

func (s *statusReporter) newPartitionsReply(partitions ...*state.Partition) *wire.AdminReply {
	reply := &wire.AdminReply{}
	for _, p := range partitions {
		hashes, report := s.Layout.Range(p.GetID()), s.health.FindServingReport(p)
		status := &wire.PartitionStatus{
			Partition: p.Info.Partition, Epoch: p.Info.Active.GetNumber(), FirstHash: hashes.First, LastHash: hashes.Last,
			IsServing: s.assessService(p).IsServing, Change: s.describeChange(p), AbortReason: p.AbortReason,
			LiveBytes: report.GetLiveBytes(), RecordCount: report.GetRecordCount(), RequestsPerSecond: s.health.SumRequestRates(p),
		}
		if p.Info.Active != nil {
			status.Owner = s.GetNode(p.Info.Active.Owner).Info.Name
			status.IsLost = !status.IsServing && len(s.health.ListAbsentMembers(p)) == 0 && s.health.HasLostWrites(p) &&
				!s.planner.Successors.CanAnyMemberSeal(p)
		}
		if p.Info.Target != nil {
			status.NextMembers = s.ListNames(p.Info.Target.Members)
		} else if p.Plan != nil {
			status.NextMembers = s.ListNames(s.planner.GetPlannedEpoch(p).Members)
		}
		if exclusion := p.Info.Exclusion; exclusion.GetIsConfirmed() {
			status.ExcludedMember = s.GetNode(exclusion.Member).Info.Name
		}
		epoch, lastIndex := p.GetServingEpoch(), report.GetLast().GetIndex()
		for _, id := range planner.ToPlacementMembers(epoch.Owner, epoch.Members) {
			member := s.GetNode(uint32(id))
			memberStatus := &wire.MemberStatus{Name: member.Info.Name, IsCurrent: s.health.IsUpToDate(p, report, member)}
			if report != nil && !s.health.IsInSync(p, report, member) {
				memberStatus.LagEntries = lastIndex - min(lastIndex, s.health.FindCopy(member, p).GetLast().GetIndex())
			}
			status.Members = append(status.Members, memberStatus)
		}
		reply.Partitions = append(reply.Partitions, status)
	}
	return reply
}

// describeChange returns the progress of the target or plan of p, or "".
func (s *statusReporter) describeChange(p *state.Partition) string {
	if target := p.Info.Target; target != nil {
		phase := "starting"
		if report := s.health.FindOwnerReport(p, target); report != nil {
			phase = strings.ToLower(strings.TrimPrefix(report.OwnerPhase.String(), "OWNER_PHASE_"))
		}
		return fmt.Sprintf("%s: epoch %d on %s is %s", p.Reason, target.Number, s.GetNode(target.Owner).Info.Name, phase)
	}
	switch {
	case p.Plan == nil && p.Info.Active != nil && s.IsInDoubt(p):
		return "the controller may have lost changes, so the epoch and the members may be outdated"
	case p.Plan == nil:
		return ""
	case p.Plan.Learner != 0:
		return fmt.Sprintf("%s: copying %.1f MB to %s",
			p.Plan.Reason, float64(s.health.FindServingReport(p).GetLiveBytes())/1e6, s.GetNode(p.Plan.Learner).Info.Name)
	default:
		return p.Plan.Reason + ": waiting for in-sync copies"
	}
}
