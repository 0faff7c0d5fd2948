package node

import (
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

// reportSummary holds the facts about a copy whose change the controller must learn at once.
type reportSummary struct {
	promised           ids.Epoch
	hasCopy, isCurrent bool
	phase              wire.OwnerPhase
	inSyncCount        int
	confirmsExclusion  bool
	isSplitting        bool
	hasLeaseDelay      bool
	isDelaySuspended   bool

	awaitsHashComparison bool
	hashMismatchEpoch    ids.Epoch
}

// checkReport makes a report due if the copy has changed since the last one.
func (p *partition) checkReport(inSyncCount int) {
	state := p.copy.GetState()
	phase, _ := p.copy.GetPhase()
	summary := reportSummary{
		state.Promised, state.HasCopy, p.copy.IsCurrent(), phase, inSyncCount, p.copy.CanConfirmExclusion(), p.store.IsSplitting(),
		p.store.GetLeaseDelayMs(p.clock.elapsed) != 0, p.store.IsLeaseDelaySuspended(), p.awaitsHashComparison, p.getHashMismatchEpoch(),
	}
	if summary != p.reported {
		p.reported = summary
		p.shard.postToNode(p.shard.node.requestReport)
	}
}

// requestReport makes a report to the controller due.
func (n *Node) requestReport() { n.controller.isReportDue = true }

// requestProgressReport makes a report due, unless the last one is more recent than controllerTimeout.
func (n *Node) requestProgressReport(now time.Duration) {
	if now-n.controller.sentAt >= controllerTimeout {
		n.requestReport()
	}
}

func (n *Node) sendReport(now time.Duration) {
	l := &n.controller
	n.selectRelayPeer(now)
	n.keepStandbyLinks(now)
	if !l.isDue(now, n.partitions.countPartitions()) {
		return
	}
	l.sequence++
	l.hasReportedStopping = n.isStopping
	report := &wire.Report{
		Node: uint32(n.self), Incarnation: uint64(n.incarnation), Sequence: l.sequence,
		KnownRevision: l.knownRevision, UnreachablePeers: n.peers.detector.listUnreachable(), StalledPeers: n.peers.detector.listStalled(),
		IsDiskStalled: n.resources.isDiskStalled, IsStopping: n.isStopping, IsOverQuota: n.resources.isOverQuota,
		MaxClusterVersion: uint32(ids.MaxClusterVersion),
		MemoryBytes:       uint64(n.resources.memoryBytes), DiskBytes: uint64(n.resources.diskBytes),
		Responsiveness: n.peers.delays.buildReport(now), Restore: n.restore, WallTimeUs: new(uint64(n.readWallClock().UnixMicro())),
		ProbedRevision: new(n.resources.probe.revision), Zone: n.config.Zone,
		Quotas: n.buildQuotaReport(), CpuPermille: n.measureCPUUsage(now), WriteLatencyMs: uint32(n.getWriteLatency(now).Milliseconds()),
	}
	report.Links = n.peers.delays.listLinkReports(n.peers.detector.shared, l.drops.hasRecentDrops(n.config.CountDroppedDatagrams, now))
	report.CongestedPeers = n.peers.detector.listCongested()
	report.Copies, report.SplitPartitions = n.partitions.listCopyReports(), n.partitionMap.listLostSplits()
	report.Doubt, report.Placement = n.doubt, n.partitions.findPlacement()
	report.Authorities = n.mergeClusterKeys(nil)
	n.rotateOverdueKey(report.Authorities, now)
	n.sendKeysToPeers(now)
	report.ClusterKeys, report.OwnershipLimits = n.config.ClusterKeys.Export(now), l.ownershipLimits
	n.addRegistry(report)
	n.sendToController(&wire.Envelope{Report: report})
}

func (n *Node) getWriteLatency(now time.Duration) time.Duration {
	latency := time.Duration(n.log.speed.lastDuration.Load())
	if startedAt, isWriting := n.log.WriteStartedAt(); isWriting {
		return max(latency, now-startedAt)
	}
	return latency
}

// cpuUsage is the result of the last complete period of cpuUsagePeriod, and the start of the present one.
type cpuUsage struct {
	permille            *uint32
	startedAt, startCPU time.Duration
}

const cpuUsagePeriod = 3 * time.Second

// measureCPUUsage returns nil until a period has ended.
func (n *Node) measureCPUUsage(now time.Duration) *uint32 {
	usage := &n.controller.cpu
	if elapsed := now - usage.startedAt; n.config.ReadCPUTime != nil && (elapsed >= cpuUsagePeriod || usage.startCPU == 0) {
		cpuTime := n.config.ReadCPUTime()
		if usage.startCPU != 0 {
			usage.permille = new(uint32(1000 * (cpuTime - usage.startCPU) / elapsed))
		}
		usage.startedAt, usage.startCPU = now, cpuTime
	}
	return usage.permille
}

func (n *Node) buildQuotaReport() *wire.QuotaReport {
	memoryBytes, diskBytes := max(n.config.MemoryQuotaBytes, 0), max(n.config.DiskQuotaBytes, 0)
	return &wire.QuotaReport{
		MemoryBytes: uint64(memoryBytes), UsedMemoryBytes: uint64(n.resources.memoryQuotaUsage * float64(memoryBytes)),
		DiskBytes: uint64(diskBytes), UsedDiskBytes: uint64(n.resources.diskQuotaUsage * float64(diskBytes)),
	}
}

// listCopyReports returns reports that are valid until the next call.
func (s *partitionSet) listCopyReports() []*wire.CopyReport {
	reports := make([]*wire.CopyReport, 0, len(s.partitionList))
	for _, p := range s.partitionList {
		if p.copy.GetState().HasCopy || s.isParticipant(p.info) {
			p.updateReport()
			reports = append(reports, &p.report)
		}
	}
	return reports
}

// updateReport sets the fields on which an epoch change depends. It must be cheap: the change of one copy reports them all.
func (p *partition) updateReport() {
	r, state, log := &p.report, p.copy.GetState(), p.copy.Log()
	r.Partition, r.InfoRevision, r.PromisedEpoch = uint64(p.id), p.info.GetRevision(), uint64(state.Promised)
	r.HasCopy, r.IsCurrent, r.Records = state.HasCopy, p.copy.IsCurrent(), state.Records
	r.HasHashMismatch, r.HashMismatchEpoch = p.hasHashMismatch && p.comparedHashEpoch == state.Promised, uint64(p.getHashMismatchEpoch())
	r.AwaitsHashComparison = p.awaitsHashComparison || p.hasHashMismatch && !r.HasHashMismatch
	r.IsPartial, r.CopiedIndex, r.HashMatchedIndex = state.IsPartial, uint64(state.CopiedIndex), 0
	if r.CopySource, r.EarlierCopiedIndex = 0, 0; r.HasHashMismatch {
		r.CopySource, r.EarlierCopiedIndex = uint32(state.CopySource), uint64(state.EarlierCopiedIndex)
	}
	if p.matchedHashAt.Epoch == state.Promised {
		r.HashMatchedIndex = uint64(p.matchedHashAt.Index)
	}
	r.Last, r.LogBaseIndex = log.Last().Encode(), uint64(log.Base().Index)
	r.InSyncFollowers = p.copy.AppendInSyncFollowers(r.InSyncFollowers[:0])
	r.StuckFollowers = p.copy.AppendStuckFollowers(r.StuckFollowers[:0])
	r.ConfirmsExclusion = p.copy.CanConfirmExclusion()
	r.OwnerPhase, r.ProgressCount = p.copy.GetPhase()
	r.OwnerEpoch, r.MemoryBytes = 0, 0
	if r.OwnerPhase != replication.PhaseNone {
		r.OwnerEpoch, r.MemoryBytes = uint64(state.Promised), uint64(p.store.RecordMemoryBytes())
	}
	store := p.store
	r.LiveBytes, r.RecordCount = uint64(store.LiveBytes()), uint64(store.RecordCount())
	r.CommitVersion, r.IsSplitting = uint64(store.CommitVersion()), store.IsSplitting()
	r.LeaseDelayMs, r.IsLeaseDelaySuspended = store.GetLeaseDelayMs(p.clock.elapsed), store.IsLeaseDelaySuspended()
}

// measureLoad sets the fields of the report that only balancing reads. elapsed is the time since its last call.
func (p *partition) measureLoad(elapsed time.Duration) {
	r := &p.report
	r.RequestsPerSecond, p.requestCount = p.requestCount*uint64(time.Second)/uint64(elapsed), 0
	r.IsDataSplittable, r.IsSplittable = false, false
	if p.serving != nil {
		r.IsDataSplittable, r.IsSplittable = p.store.AssessSplit()
	}
}
