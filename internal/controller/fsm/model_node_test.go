package fsm

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	phaseSealing     = wire.OwnerPhase_OWNER_PHASE_SEALING
	phaseReplicating = wire.OwnerPhase_OWNER_PHASE_REPLICATING
	phasePrepared    = wire.OwnerPhase_OWNER_PHASE_PREPARED
	phaseServing     = wire.OwnerPhase_OWNER_PHASE_SERVING
	phaseStalled     = wire.OwnerPhase_OWNER_PHASE_STALLED

	reachabilityTimeout = 500 * time.Millisecond
	transferTime        = 300 * time.Millisecond
)

// modelNode imitates a storage node toward the controller. It reads and writes its peers' copies directly.
type modelNode struct {
	ownershipLimits *wire.OwnershipLimits

	// authorities are those that the node trusts.
	authorities [][]byte

	// clockError is the lead of the node's wall clock.
	clockError time.Duration

	cluster     *modelCluster
	name, rack  string
	zone        string
	id          uint32
	incarnation uint64
	register    *wire.Register
	rejection   string
	maxVersion  uint32

	isRunning, isPaused, isStalled, isStopping bool
	// dropsInbound drops the controller's messages, and dropsOutbound the node's own.
	dropsInbound, dropsOutbound bool
	responsiveness              *wire.Responsiveness
	restore                     *wire.RestoreState
	links                       []*wire.LinkReport
	// congestedPeers answer datagrams while they run, even across a cut.
	congestedPeers []*modelNode
	// memoryQuotaBytes is 0 for none. A copy takes as much memory as it has live bytes.
	memoryQuotaBytes uint64

	// stored is the node's own record on its disk, from cluster version 4 on.
	stored              *wire.NodeInfo
	storedVersion       uint32
	storedOthers        map[uint32]*wire.NodeInfo
	isRegistryRequested bool

	doubt         uint64
	knownRevision uint64
	sequence      uint64
	reportedAt    time.Duration
	lastReport    *wire.Report
	knownNodes    map[uint32]*wire.NodeInfo
	copies        []*modelCopy
	brokenAt      map[uint32]time.Duration
	// splitsEndAt is the time at which the node has divided the records of every fork so far.
	splitsEndAt time.Duration
}

type modelCopy struct {
	wire.CopyReport
	info            *wire.PartitionInfo
	epoch, previous *wire.EpochInfo
	// begunEpoch is the latest epoch that this incarnation began, and inSyncAt the time at which a follower is in sync.
	begunEpoch uint64
	begunAt    time.Duration
	inSyncAt   map[uint32]time.Duration
	// splitEndsAt is the time at which the node has divided the records of the parent.
	splitEndsAt time.Duration
}

func (n *modelNode) start() {
	n.cluster.nonce++
	*n = modelNode{
		cluster: n.cluster, name: n.name, rack: n.rack, id: n.id, copies: n.copies, isRunning: true, reportedAt: -time.Hour,
		register: &wire.Register{Name: n.name, Zone: n.zone, Rack: n.rack,
			Nonce: n.cluster.nonce, MaxClusterVersion: n.maxVersion, Stored: n.stored},
		stored:     n.stored,
		maxVersion: n.maxVersion, zone: n.zone, memoryQuotaBytes: n.memoryQuotaBytes,
		storedOthers: n.listStoredOthers(), knownNodes: map[uint32]*wire.NodeInfo{}, brokenAt: map[uint32]time.Duration{},
	}
	for _, c := range n.copies {
		c.resign()
		c.info, c.InfoRevision, c.begunEpoch = nil, 0, 0
	}
}

func (n *modelNode) kill() {
	n.isRunning = false
	n.cluster.leader.HandleLinkFailure(n.name)
}

// restartAfterPowerLoss keeps the copies, but not the proof that they are current.
func (n *modelNode) restartAfterPowerLoss() {
	for _, c := range n.copies {
		c.IsCurrent = false
	}
	n.start()
}

func (n *modelNode) restartEmpty() {
	n.copies, n.stored, n.storedOthers, n.knownNodes = nil, nil, nil, nil
	n.start()
}

func (c *modelCopy) resign() { c.OwnerPhase, c.OwnerEpoch, c.InSyncFollowers = 0, 0, nil }

func (c *modelCopy) promise(epoch uint64) bool {
	if epoch > c.PromisedEpoch {
		// A node reports only a mismatch with the owner of the epoch that it has promised.
		c.PromisedEpoch, c.HasHashMismatch = epoch, false
		c.resign()
	}
	return epoch == c.PromisedEpoch
}

func (n *modelNode) isActive() bool { return n.isRunning && !n.isPaused }

// FindCopy returns the copy of partition, forking an ancestor's first, or nil.
func (n *modelNode) findCopy(partition uint64) *modelCopy {
	index := slices.IndexFunc(n.copies, func(c *modelCopy) bool {
		return routing.Partition(c.Partition).Covers(routing.Partition(partition))
	})
	if index < 0 {
		return nil
	}
	parent := n.copies[index]
	if parent.Partition == partition {
		return parent
	}
	n.copies = slices.Delete(n.copies, index, index+1)
	n.splitsEndAt = max(n.splitsEndAt, n.cluster.now) + n.cluster.splitDuration
	for _, id := range routing.Partition(parent.Partition).Children() {
		n.copies = append(n.copies, &modelCopy{
			CopyReport: wire.CopyReport{
				Partition: uint64(id), PromisedEpoch: parent.PromisedEpoch, HasCopy: parent.HasCopy, IsCurrent: parent.IsCurrent,
				Last: parent.Last, Records: parent.Records, OwnerPhase: parent.OwnerPhase, OwnerEpoch: parent.OwnerEpoch,
			},
			epoch: parent.epoch, begunEpoch: parent.begunEpoch, inSyncAt: map[uint32]time.Duration{}, splitEndsAt: n.splitsEndAt,
		})
	}
	return n.findCopy(partition)
}

func (n *modelNode) receive(envelope *wire.Envelope) {
	switch reply := envelope.RegisterReply; {
	case envelope.AsksForRegistry:
		n.isRegistryRequested, n.reportedAt = true, -time.Hour
	case envelope.LeaderHint != nil:
		n.reportedAt = -time.Hour
	case reply != nil && reply.Nonce == n.register.Nonce && n.incarnation == 0:
		n.register.SupersededIncarnation, n.reportedAt = max(n.register.SupersededIncarnation, reply.Challenge), -time.Hour
		n.register.Doubt, n.doubt = reply.Doubt, reply.Doubt
		n.id, n.incarnation = cmp.Or(reply.Node, n.id), reply.Incarnation
		n.rejection, n.isRunning = reply.Error, reply.Error == ""
		n.cluster.nodesByID[n.id] = n
	case envelope.MapUpdate != nil && n.incarnation != 0:
		n.applyUpdate(envelope.MapUpdate)
	}
}

func (n *modelNode) applyUpdate(update *wire.MapUpdate) {
	if update.Revision < n.incarnation {
		return
	}
	if change := update.DoubtChange; change != nil && change.ReportedDoubt == n.doubt {
		n.doubt, n.reportedAt = change.Doubt, -time.Hour
	}
	if !update.IsQueryReply && !update.IsUnsolicited {
		n.ownershipLimits = update.OwnershipLimits
	}
	if !update.IsQueryReply && update.FromRevision <= n.knownRevision {
		n.knownRevision = max(n.knownRevision, update.Revision)
	}
	for _, info := range update.Nodes {
		if known := n.knownNodes[info.Node]; known == nil || !known.IsRemoved && info.Address != "" {
			n.knownNodes[info.Node] = info
		}
		if info.Node == n.id && (info.IsRemoved || info.Incarnation > n.incarnation) {
			n.isRunning = false
		}
	}
	if update.ClusterVersion >= uint32(ids.ClusterVersion4) && n.knownNodes[n.id].GetIncarnation() == n.incarnation &&
		n.knownNodes[n.id].DrainRevision >= n.stored.GetDrainRevision() {
		n.stored, n.storedVersion = n.knownNodes[n.id], update.ClusterVersion
	}
	for _, info := range update.Partitions {
		n.applyInfo(info)
	}
}

func (n *modelNode) applyInfo(info *wire.PartitionInfo) {
	isParticipant := slices.Contains(replication.ListParticipants(info), n.id)
	c := n.findCopy(info.Partition)
	if c == nil && isParticipant {
		c = &modelCopy{CopyReport: wire.CopyReport{Partition: info.Partition}}
		n.copies = append(n.copies, c)
	}
	if c == nil || info.Revision <= c.InfoRevision || replication.HasLaterActivation(c.Records, info.Active) {
		return
	}
	if !isParticipant && (info.IsComplete && info.Target == nil || !c.HasCopy) {
		n.copies = slices.DeleteFunc(n.copies, func(other *modelCopy) bool { return other == c })
		return
	}
	active, target := info.Active, info.Target
	if c.InfoRevision == 0 {
		c.promise(target.GetNumber())
	}
	c.info, c.InfoRevision = info, info.Revision
	c.promise(active.GetNumber())
	if active.GetNumber() > c.Records.GetActive().GetNumber() {
		c.Records = &wire.EpochRecords{Active: active, Pending: c.Records.GetPending()}
	}
	if c.OwnerPhase == phasePrepared && c.OwnerEpoch == active.GetNumber() {
		c.OwnerPhase = phaseServing
	} else if c.OwnerPhase != phaseServing && c.OwnerEpoch < target.GetNumber() {
		c.resign()
	}
	if target.GetOwner() == n.id && target.OwnerIncarnation == n.incarnation && target.Number > c.begunEpoch && c.promise(target.Number) {
		c.OwnerPhase, c.OwnerEpoch, c.begunEpoch = phaseSealing, target.Number, target.Number
		c.begunAt = n.cluster.now
		c.epoch, c.previous, c.inSyncAt = target, active, map[uint32]time.Duration{}
	}
}

// reach returns the copy of c's partition on node id if that node answers n, and has promised c's epoch.
func (n *modelNode) reach(c *modelCopy, id uint32) *modelCopy {
	peer := n.cluster.nodesByID[id]
	if peer.isStalled || !n.cluster.isLinked(n, peer) || n.knownNodes[id].IsRemoved || n.knownNodes[id].Incarnation != peer.incarnation {
		return nil
	}
	if other := peer.findCopy(c.Partition); other != nil && other.InfoRevision != 0 && other.promise(c.OwnerEpoch) {
		return other
	}
	return nil
}

func (n *modelNode) seal(c *modelCopy) {
	replyCount, lostCount, copyCount, currentCount, hasOwner := 0, 0, 0, 0, false
	var best *wire.Position
	for _, id := range c.previous.GetMembers() {
		if slices.Contains(c.epoch.LostNodes, id) {
			lostCount++
		} else if other := n.reach(c, id); other != nil {
			if replication.HasLaterActivation(other.Records, c.previous) {
				c.OwnerPhase = phaseStalled
				return
			}
			if !slices.Contains(other.Records.GetPending(), c.epoch) {
				other.Records = &wire.EpochRecords{Active: c.previous, Pending: append(slices.Clone(other.Records.GetPending()), c.epoch)}
			}
			replyCount, copyCount, currentCount = replyCount+1, copyCount+state.CountIf(other.HasCopy), currentCount+state.CountIf(other.IsCurrent)
			hasOwner = hasOwner || id == c.previous.Owner && n.cluster.nodesByID[id].incarnation == c.previous.OwnerIncarnation
			if replication.DecodePosition(other.Last).IsAfter(replication.DecodePosition(best)) {
				best = other.Last
			}
		}
	}
	switch {
	case c.previous != nil && replyCount < 2 && replyCount+lostCount < 3:
	case c.previous != nil && !hasOwner && currentCount < 2 && (replyCount+lostCount < 3 || copyCount < 2 && !c.epoch.AcceptsLoss):
	case n.cluster.failsFetches && replication.DecodePosition(best).IsAfter(replication.DecodePosition(c.Last)):
		c.OwnerPhase = phaseStalled
	default:
		c.OwnerPhase, c.HasCopy, c.IsCurrent = phaseReplicating, true, true
		c.Last = &wire.Position{Epoch: c.OwnerEpoch, Index: best.GetIndex() + 1}
	}
}

// replicate brings the followers in sync, which takes transferTime for one that has no copy.
func (n *modelNode) replicate(c *modelCopy) {
	now := n.cluster.now
	c.InSyncFollowers = nil
	for _, id := range slices.Concat(c.epoch.Members, c.info.GetLearners()) {
		other := n.reach(c, id)
		if other == nil || id == n.id || slices.Contains(c.InSyncFollowers, id) {
			continue
		}
		if !other.HasCopy && c.previous != nil || !other.HasCopy && c.OwnerPhase == phaseServing {
			if c.inSyncAt[id] = cmp.Or(c.inSyncAt[id], now+cmp.Or(n.cluster.transferTime, transferTime)); now < c.inSyncAt[id] {
				continue
			}
			delete(c.inSyncAt, id)
			n.cluster.transferCount++
		}
		other.HasCopy, other.IsCurrent, other.Last = true, true, c.Last
		c.InSyncFollowers = append(c.InSyncFollowers, id)
	}
	if c.OwnerPhase != phaseReplicating || now < c.begunAt+n.cluster.activationDelay {
		return
	}
	isDurable := func(id uint32) bool { return id == n.id && !n.isStalled || slices.Contains(c.InSyncFollowers, id) }
	if state.CountFunc(c.epoch.Members, isDurable) >= 2 && !slices.ContainsFunc(c.epoch.Members, func(id uint32) bool {
		return !isDurable(id) && !slices.Contains(c.previous.GetMembers(), id)
	}) {
		c.OwnerPhase = phasePrepared
	}
}

// step advances the node's epochs, and sends a Register or Report if one is due.
func (n *modelNode) step() {
	isDue := n.cluster.now-n.reportedAt >= time.Second
	if n.incarnation == 0 {
		if isDue {
			n.send(&wire.Envelope{Register: n.register})
		}
		return
	}
	for _, c := range n.copies {
		if c.OwnerPhase == phaseSealing {
			n.seal(c)
		}
		if c.OwnerPhase >= phaseReplicating && c.OwnerPhase <= phaseServing && c.info != nil {
			n.replicate(c)
		}
	}
	if report := n.buildReport(); isDue || hasUrgentChange(n.lastReport, report) {
		n.sequence++
		n.addRegistry(report)
		report.Sequence, n.lastReport = n.sequence, report.CloneVT()
		n.send(&wire.Envelope{ClusterId: testClusterID, Report: report})
	}
}

func (n *modelNode) send(envelope *wire.Envelope) {
	n.reportedAt, envelope.ReplyAddress = n.cluster.now, n.name
	if n.stored != nil {
		envelope.Summary = &wire.ClusterSummary{ClusterVersion: n.storedVersion}
	}
	if !n.dropsOutbound {
		n.cluster.deliver(envelope)
	}
}

func (n *modelNode) buildReport() *wire.Report {
	report := &wire.Report{
		MaxClusterVersion: n.maxVersion, Responsiveness: n.responsiveness, Restore: n.restore, Zone: n.zone, Links: n.links,
		WallTimeUs: new(uint64(n.cluster.getWallTime().Add(n.clockError).UnixMicro())),
		Node:       n.id, Incarnation: n.incarnation, KnownRevision: n.knownRevision, IsDiskStalled: n.isStalled, IsStopping: n.isStopping,
	}
	report.Authorities, report.WriteLatencyMs = n.authorities, uint32(n.cluster.writeLatency.Milliseconds())
	report.OwnershipLimits, report.Doubt = n.ownershipLimits, n.doubt
	for _, peer := range n.congestedPeers {
		if peer.isActive() || !n.isUnreachable(peer.id) {
			report.CongestedPeers = append(report.CongestedPeers, peer.id)
		}
	}
	if n.memoryQuotaBytes != 0 {
		report.Quotas = &wire.QuotaReport{MemoryBytes: n.memoryQuotaBytes}
	}
	for _, c := range n.copies {
		load := n.cluster.loads[c.Partition]
		c.IsSplitting = n.cluster.now < c.splitEndsAt
		c.LiveBytes, c.RequestsPerSecond, c.IsSplittable = load.liveBytes, load.requestsPerSecond, !load.hasOneKey
		if c.OwnerPhase != wire.OwnerPhase_OWNER_PHASE_SERVING {
			c.RequestsPerSecond = 0
		}
		if c.MemoryBytes = c.LiveBytes; c.HasCopy && report.Quotas != nil {
			report.Quotas.UsedMemoryBytes += c.MemoryBytes
		}
		report.Copies = append(report.Copies, &c.CopyReport)
		for _, id := range replication.ListParticipants(c.info) {
			if n.isUnreachable(id) && !slices.Contains(report.UnreachablePeers, id) {
				report.UnreachablePeers = append(report.UnreachablePeers, id)
			}
		}
	}
	return report
}

func (n *modelNode) isUnreachable(id uint32) bool {
	peer := n.cluster.nodesByID[id]
	if peer == nil || n.cluster.isLinked(n, peer) {
		delete(n.brokenAt, id)
		return false
	}
	n.brokenAt[id] = cmp.Or(n.brokenAt[id], n.cluster.now)
	return !peer.isRunning || n.cluster.now-n.brokenAt[id] >= reachabilityTimeout
}

func hasUrgentChange(previous, report *wire.Report) bool {
	return previous == nil || previous.IsDiskStalled != report.IsDiskStalled || previous.IsStopping != report.IsStopping ||
		!slices.Equal(previous.UnreachablePeers, report.UnreachablePeers) || !slices.Equal(previous.CongestedPeers, report.CongestedPeers) ||
		!slices.EqualFunc(previous.Copies, report.Copies, func(a, b *wire.CopyReport) bool {
			return a.PromisedEpoch == b.PromisedEpoch && a.IsCurrent == b.IsCurrent && a.OwnerPhase == b.OwnerPhase && a.IsSplitting == b.IsSplitting &&
				(a.InfoRevision == 0) == (b.InfoRevision == 0) && slices.Equal(a.InSyncFollowers, b.InSyncFollowers)
		})
}

func (n *modelNode) addRegistry(report *wire.Report) {
	registry := &wire.StoredRegistry{Own: n.stored}
	others := n.listStoredOthers()
	for _, id := range slices.Sorted(maps.Keys(others)) {
		if registry.Others = append(registry.Others, others[id]); others[id].IsRemoved {
			report.RemovedDigest += ids.Node(id).Hash()
		}
	}
	if report.DrainRevision = n.stored.GetDrainRevision(); n.isRegistryRequested {
		n.isRegistryRequested, report.Registry, report.Register = false, registry, n.register
	}
}

// listStoredOthers returns the records of other nodes on the node's disk. A removal is final.
func (n *modelNode) listStoredOthers() map[uint32]*wire.NodeInfo {
	others := map[uint32]*wire.NodeInfo{}
	maps.Copy(others, n.storedOthers)
	for id, info := range n.knownNodes {
		if id != n.id && info.Address != "" && !others[id].GetIsRemoved() {
			others[id] = info
		}
	}
	return others
}
