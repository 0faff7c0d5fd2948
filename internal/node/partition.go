package node

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// partition joins a node's copy of one partition with its key-value state and its clients.
type partition struct {
	shard *shard
	// set is for Node's calls. The shard's may only read it.
	set    *partitionSet
	id     routing.Partition
	hashes routing.Range
	copy   *replication.Copy
	// store holds the applied entries. It is empty if the node has no copy.
	store *kv.Store
	files partitionFiles
	clock leaseClock
	// logMarks is in ascending order of offset.
	logMarks []logMark
	// prefetchedIndex is the last entry whose record was loaded into the cache.
	prefetchedIndex ids.LogIndex
	// needsApply makes the next Flush apply a replica's entries.
	needsApply bool
	// onDurable is handleDurable, bound once.
	onDurable func()

	// info is nil until the controller has described exactly this partition.
	info *wire.PartitionInfo
	// hasRestoredPromise is set once the promise covers every epoch begun before this incarnation.
	// Until then the node takes no part in the partition.
	hasRestoredPromise bool
	// hasCaughtUp is set once this process has served, or has reached an owner's commit index.
	hasCaughtUp bool
	// serving is nil unless the node serves the partition.
	serving *ownerState
	// replicaReads is nil unless the node has recently accepted a read as a replica.
	replicaReads *replicaReadQueue

	// expectedHash is the state hash at expectedHashIndex, according to the owner of expectedHashEpoch.
	expectedHashEpoch ids.Epoch
	expectedHashIndex ids.LogIndex
	expectedHash      uint64
	// hasHashMismatch is the result of the last comparison, which was with the owner of comparedHashEpoch.
	hasHashMismatch   bool
	comparedHashEpoch ids.Epoch
	// matchedHashAt has the owner's epoch and the index of the last comparison that found equal hashes.
	matchedHashAt replication.Position
	// awaitsHashComparison is set while the state is as loaded from the disk, and no other copy has confirmed it.
	awaitsHashComparison bool

	reported     reportSummary
	requestCount uint64

	// commitIndexAtShutdown is what the other members should hold before the node exits.
	commitIndexAtShutdown ids.LogIndex

	isDirty bool
	// isRetired is set once a split has replaced the partition.
	isRetired bool

	report wire.CopyReport
}

func (s *partitionSet) newPartition(id routing.Partition) *partition {
	p := &partition{shard: s.node.getShard(id), set: s, id: id, hashes: s.layout.Range(id)}
	p.onDurable = p.handleDurable
	return p
}

// resetCopy makes p an empty copy with state.
func (p *partition) resetCopy(state replication.State) {
	p.store = kv.New(p.hashes)
	p.copy = replication.NewCopy(&p.shard.replication, p, p.stopServing, p.id, state, replication.Position{})
	p.files = partitionFiles{replayOffset: p.shard.log.End(), pinnedOffset: unpinned}
}

func (s *partitionSet) addPartition(p *partition) {
	s.table.Set(p.id, p)
	s.partitionList = append(s.partitionList, p)
}

func (p *partition) markDirty() {
	if !p.isDirty {
		p.isDirty = true
		p.shard.dirty = append(p.shard.dirty, p)
	}
}

func (p *partition) flush(now time.Duration) {
	if p.isApplyDue() {
		p.applyCommitted(now)
	}
	p.needsApply = false
	p.copy.SetAwaitsHashConfirmation(p.awaitsHashComparison && p.shard.clusterVersion >= ids.ClusterVersion5)
	if p.serving != nil {
		p.serving.advance(now)
		p.hasCaughtUp = true
	} else if p.awaitsHashConfirmation() {
		p.applyCommitted(now)
		p.copy.RequestHashConfirmation(p.store.AppliedIndex(), p.store.StateHash())
	}
	if p.replicaReads != nil {
		p.replicaReads.flush(now)
	}
	p.copy.Flush()
	p.copy.ReleaseLog(p.store.AppliedIndex())
	p.checkReport(p.reported.inSyncCount)
}

func (p *partition) tick(now time.Duration) {
	if p.startServingIfDue() {
		p.set.releaseHeld(now, true)
	}
	if p.replicaReads != nil {
		p.replicaReads.tick(now)
	}
	if p.serving == nil && p.copy.CommitIndex() > p.store.AppliedIndex() {
		p.needsApply = true
		p.markDirty()
	}
	if routed := p.set.partitionMap.getRoutedEpoch(p.info); ids.Epoch(routed.GetNumber()) < p.copy.GetState().Promised &&
		p.shard.peers.IsReachable(ids.Node(routed.GetOwner())) {
		// An idle owner sends nothing that this copy could reject, and its lease clock would run on.
		p.copy.ReportPromise(ids.Node(routed.GetOwner()), ids.Epoch(routed.GetNumber()))
	}
	if p.isInService() {
		if p.set.restore.GetPhase() != wire.RestorePhase_RESTORE_PHASE_AWAITED { // No client is served yet.
			p.clock.extend(now)
		}
	} else if s := p.set; ids.Node(s.partitionMap.getRoutedEpoch(p.info).GetOwner()) == s.self {
		s.unavailablePartitions = append(s.unavailablePartitions, uint64(p.id))
	}
	if phase, _ := p.copy.GetPhase(); phase != replication.PhaseNone {
		p.copy.Tick()
		var followers [4]uint32
		inSyncFollowers := p.copy.AppendInSyncFollowers(followers[:0])
		p.checkReport(len(inSyncFollowers))
		if p.serving != nil {
			p.serving.selectReadReplicas(inSyncFollowers)
			if p.serving.mustYieldQueues() {
				p.serving.redirectUnlogged()
			}
		}
		if phase < replication.PhasePrepared || phase == replication.PhaseStalled {
			// The controller supersedes an epoch change in which it sees no progress.
			p.shard.node.requestProgressReport(now)
		}
		p.markDirty()
	}
}

// trimLog shortens a log that exceeds shareBytes. If hasMemory is set, a log that a snapshot's receiver or a new owner needs may
// grow to the size of the data, since trimming it can restart that catch-up or epoch change, for ever if each takes as long.
func (p *partition) trimLog(shareBytes int, hasMemory bool) {
	if hasMemory && (p.copy.IsCatchingUpBySnapshot() || p.info.GetTarget() != nil) {
		shareBytes = max(shareBytes, int(p.store.MemoryBytes()))
	}
	if p.copy.Log().Bytes() > shareBytes {
		p.copy.TrimLog(p.store.AppliedIndex(), p.getMaxArchiveBytes())
	}
}

// getMaxArchiveBytes returns the size beyond which a snapshot is the shorter catch-up.
func (p *partition) getMaxArchiveBytes() int {
	return max(int(p.store.LiveBytes()), p.shard.tuning.MinArchiveBytes)
}

func (p *partition) getSpareBytes() int {
	byteCount := p.copy.GetSpareBytes()
	if o := p.serving; o != nil {
		byteCount += o.confirming.payloads.SpareCount() + o.committing.payloads.SpareCount()
	}
	return byteCount
}

func (p *partition) compactBuffers() {
	p.copy.CompactBuffers()
	if o := p.serving; o != nil {
		o.confirming.payloads.Compact()
		o.committing.payloads.Compact()
	}
}

// isInService reports whether holders can renew their leases, as far as this node can tell.
func (p *partition) isInService() bool {
	if p.serving != nil {
		return p.copy.HasQuorum() && !p.lacksDiskSpace()
	}
	owner := ids.Node(p.shard.partitionMap.getRoutedEpoch(p.info).GetOwner())
	return p.isOwnerReachable() && !p.shard.peers.isUnavailableAt(owner, p.id)
}

// isOwnerReachable reports whether the node reaches the process that owns the routed epoch, and has promised no later one.
func (p *partition) isOwnerReachable() bool {
	routed := p.shard.partitionMap.getRoutedEpoch(p.info)
	owner := ids.Node(routed.GetOwner())
	return routed != nil && ids.Epoch(routed.Number) == p.copy.GetState().Promised &&
		p.shard.peers.IsReachable(owner) &&
		p.shard.peers.GetIncarnation(owner) == ids.Incarnation(routed.OwnerIncarnation)
}

// setHistoryLimit gives the store its share of the node's history.
func (p *partition) setHistoryLimit() {
	p.store.SetHistoryLimit(p.shard.tuning.HistoryBytes / max(len(p.set.partitionList), 1))
}

func (p *partition) runHousekeeping(elapsed time.Duration) {
	p.measureLoad(elapsed)
	p.setHistoryLimit()
	if info, isKnown := p.shard.partitionMap.Get(p.id); isKnown && p.copy.MustDelete(info) {
		// A delayed append or snapshot has created the copy since the order arrived.
		p.deleteCopy()
		p.markDirty()
	}
	p.copy.ShrinkBuffers()
	if p.replicaReads != nil && p.replicaReads.reads.Len() == 0 {
		p.replicaReads = nil
	}
	if p.serving != nil {
		p.serving.measureReadLoad(elapsed)
		p.serving.shrinkBuffers()
		p.set.router.queryExcludedMember(p.info)
	}
}

// isDesignatedOwner reports whether the node owns the active or the latest begun epoch.
func (p *partition) isDesignatedOwner() bool {
	self := uint32(p.shard.self)
	return p.info.GetActive().GetOwner() == self || p.info.GetTarget().GetOwner() == self
}

// hasSuccessor reports whether another member could take the partition over.
func (p *partition) hasSuccessor() bool {
	return slices.ContainsFunc(p.info.GetActive().GetMembers(), p.shard.peers.isStayingPeer)
}

// hasLaggingMember reports whether writes would wait for another member's catch-up if this one exited now.
func (p *partition) hasLaggingMember() bool {
	members, self := p.info.GetActive().GetMembers(), uint32(p.shard.self)
	return p.copy.ReleaseIndex() < p.commitIndexAtShutdown && slices.Contains(members, self) &&
		!slices.ContainsFunc(members, func(member uint32) bool { return member != self && !p.shard.peers.isStayingPeer(member) })
}

// isChanging reports whether an epoch change is under way, or is to be expected because the owner is unreachable.
func (p *partition) isChanging() bool {
	return p.serving == nil &&
		(p.info.GetTarget() != nil && !p.shard.partitionMap.isTargetServing(p.info) || !p.isOwnerReachable())
}
