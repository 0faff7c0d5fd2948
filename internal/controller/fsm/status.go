package fsm

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/internal/wire"
)

// Counters counts events since the process started. Registrations, Activations and Splits count on every member,
// and the others on the leader.
type Counters struct {
	Registrations, Activations, Splits              uint64
	Reports, MapUpdates                             uint64
	Failovers, Supersessions, Plans, AbandonedPlans uint64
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
}

// getReplicatedStats returns the fields that every member knows.
func (c *core) getReplicatedStats() Stats {
	return Stats{
		Counters: c.counters, Revision: c.revision,
		NodeCount: len(c.nodes) - c.removedCount, PartitionCount: c.partitions.Len(),
	}
}

// statusReporter describes the cluster to operators and to metrics.
type statusReporter struct {
	*core
	health     *healthTracker
	successors *successorSelector
	messenger  *messenger
}

// surveyPartitions also returns the partitions that have a problem.
func (s *statusReporter) surveyPartitions() (stats Stats, unhealthy []partitionHealth) {
	stats = s.getReplicatedStats()
	stats.IsLeader = true
	stats.UpNodeCount = countFunc(s.nodes, s.health.isHeard)
	stats.SlowNodeCount = countFunc(s.nodes, func(n *node) bool { return s.health.isHeard(n) && n.isSlow })
	for _, p := range s.partitions.List() {
		health, hasMismatch := s.health.assessHealth(p), len(s.health.listMismatchedMembers(p)) > 0
		if !health.isServing || health.isDegraded() || hasMismatch {
			unhealthy = append(unhealthy, health)
		}
		stats.ServingPartitionCount += countIf(health.isServing)
		stats.WaitingPartitionCount += countIf(!health.isServing && len(s.health.listAbsentMembers(p)) > 0)
		stats.DegradedPartitionCount += countIf(health.isDegraded())
		stats.ChangingPartitionCount += countIf(p.Plan != nil || p.Info.Target != nil)
		stats.HashMismatchCount += countIf(hasMismatch)
		stats.LiveBytes += health.report.GetLiveBytes()
		stats.RecordCount += health.report.GetRecordCount()
		stats.RequestsPerSecond += s.health.sumRequestRates(p)
	}
	return stats, unhealthy
}

func (s *statusReporter) getClusterStatus() *wire.ClusterStatus {
	stats, unhealthy := s.surveyPartitions()
	status := &wire.ClusterStatus{
		ClusterId: s.identity.ClusterID, Revision: s.revision, ClusterVersion: uint32(s.clusterVersion),
		IsHealthy:  stats.PartitionCount > 0 && len(unhealthy) == 0,
		LeaderName: s.messenger.memberName, LeaderAddress: s.messenger.leaderAddress,
		ControllerAddresses: s.messenger.controllerAddresses,
		NodeCount:           uint32(stats.NodeCount), UpNodeCount: uint32(stats.UpNodeCount),
		PartitionCount: uint32(stats.PartitionCount), ServingPartitionCount: uint32(stats.ServingPartitionCount),
		DegradedPartitionCount: uint32(stats.DegradedPartitionCount), ChangingPartitionCount: uint32(stats.ChangingPartitionCount),
		LiveBytes: stats.LiveBytes, RecordCount: stats.RecordCount, RequestsPerSecond: stats.RequestsPerSecond,
		Problems: s.listProblems(unhealthy), Restore: s.restore,
	}
	for _, change := range slices.Backward(s.recentChanges) {
		change.AgeMs = uint64((s.clock.Now() - change.appliedAt).Milliseconds())
		status.RecentChanges = append(status.RecentChanges, change.EpochChange)
	}
	return status
}

func (s *statusReporter) newNodesReply(nodes ...*node) *wire.AdminReply {
	reply := &wire.AdminReply{}
	for _, n := range nodes {
		status := &wire.NodeStatus{
			Name: n.Info.Name, Rack: n.Rack, Machine: n.Machine, Address: n.Info.Address, HttpAddress: n.HttpAddress,
			Incarnation: n.Info.Incarnation, State: s.health.describeNodeState(n),
			IsDraining: n.IsDraining, IsRetiring: n.IsRetiring, IsRemoved: n.Info.IsRemoved,
			OwnerCount:  uint32(countFunc(n.partitions, func(p *partition) bool { return p.Info.Active.GetOwner() == n.Info.Node })),
			CopyCount:   uint32(len(n.partitions)),
			MemoryBytes: n.report.GetMemoryBytes(), DiskBytes: n.report.GetDiskBytes(), IsOverQuota: n.report.GetIsOverQuota(),
		}
		if n.report != nil {
			status.ReportAgeMs = uint64((s.clock.Now() - n.heardAt).Milliseconds())
			status.ProbedRevision = n.report.ProbedRevision
		}
		if s.health.isHeard(n) {
			status.UnreachablePeers, status.IsSlow = s.listNames(n.report.UnreachablePeers), n.isSlow
		}
		reply.Nodes = append(reply.Nodes, status)
	}
	return reply
}

func (s *state) listNames(ids []uint32) []string {
	var names []string
	for _, id := range ids {
		if n := s.findNode(id); n != nil {
			names = append(names, n.Info.Name)
		}
	}
	return names
}

func (s *statusReporter) newPartitionsReply(partitions ...*partition) *wire.AdminReply {
	reply := &wire.AdminReply{}
	for _, p := range partitions {
		hashes, report := s.layout.Range(p.getID()), s.health.findServingReport(p)
		status := &wire.PartitionStatus{
			Partition: p.Info.Partition, Epoch: p.Info.Active.GetNumber(), FirstHash: hashes.First, LastHash: hashes.Last,
			IsServing: s.health.assessHealth(p).isServing, Change: s.describeChange(p), AbortReason: p.AbortReason,
			LiveBytes: report.GetLiveBytes(), RecordCount: report.GetRecordCount(), RequestsPerSecond: s.health.sumRequestRates(p),
		}
		if p.Info.Active != nil {
			status.Owner = s.getNode(p.Info.Active.Owner).Info.Name
		}
		if exclusion := p.Info.Exclusion; exclusion.GetIsConfirmed() {
			status.ExcludedMember = s.getNode(exclusion.Member).Info.Name
		}
		epoch, lastIndex := p.getServingEpoch(), report.GetLast().GetIndex()
		for _, id := range toPlacementMembers(epoch.Owner, epoch.Members) {
			member := s.getNode(uint32(id))
			memberStatus := &wire.MemberStatus{Name: member.Info.Name, IsCurrent: s.health.isUpToDate(p, report, member)}
			if report != nil && !s.health.isInSync(p, report, member) {
				memberStatus.LagEntries = lastIndex - min(lastIndex, s.health.findCopy(member, p).GetLast().GetIndex())
			}
			status.Members = append(status.Members, memberStatus)
		}
		reply.Partitions = append(reply.Partitions, status)
	}
	return reply
}

// describeChange returns the progress of the target or plan of p, or "".
func (s *statusReporter) describeChange(p *partition) string {
	if target := p.Info.Target; target != nil {
		phase := "starting"
		if report := s.health.findOwnerReport(p, target); report != nil {
			phase = strings.ToLower(strings.TrimPrefix(report.OwnerPhase.String(), "OWNER_PHASE_"))
		}
		return fmt.Sprintf("%s: epoch %d on %s is %s", p.Reason, target.Number, s.getNode(target.Owner).Info.Name, phase)
	}
	switch {
	case p.Plan == nil:
		return ""
	case p.Plan.Learner != 0:
		return fmt.Sprintf("%s: copying %.1f MB to %s",
			p.Plan.Reason, float64(s.health.findServingReport(p).GetLiveBytes())/1e6, s.getNode(p.Plan.Learner).Info.Name)
	default:
		return p.Plan.Reason + ": waiting for in-sync copies"
	}
}
