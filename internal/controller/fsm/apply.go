package fsm

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxRecentChanges bounds the epoch changes that status lists.
const maxRecentChanges = 128

type recentChange struct {
	*wire.EpochChange
	appliedAt time.Duration
}

// Apply applies the committed Raft entry at index. command is empty for Raft's own entries.
func (m *Machine) Apply(index uint64, command []byte) error {
	decoded := &wire.Command{}
	if err := decoded.UnmarshalVT(command); err != nil {
		return fmt.Errorf("decoding the command at index %d: %w", index, err)
	}
	if err := checkFormatVersion("command", index, decoded.FormatVersion); err != nil {
		return err
	}
	m.revision = index
	for _, registration := range decoded.Registrations {
		m.applyRegistration(registration)
	}
	for _, change := range decoded.NodeChanges {
		m.applyNodeChange(change)
	}
	for _, change := range decoded.PartitionChanges {
		m.applyPartitionChange(change)
	}
	if decoded.Restore != nil {
		m.applyRestore(decoded.Restore)
	}
	if decoded.VersionChange != nil {
		m.applyVersionChange(decoded.VersionChange)
	}
	if m.leader != nil && len(command) > 0 {
		m.leader.planner.schedulePlanning(m.clock.Now())
	}
	return nil
}

func (m *Machine) applyNodeChange(change *wire.NodeChange) {
	n := m.getNode(change.Node)
	n.isProposed = false
	startsDrain := change.IsDraining && !n.IsDraining
	switch {
	case n.Info.IsRemoved || n.Info.Incarnation != change.Incarnation:
		return
	case change.IsRemoved && !change.IsLost && len(n.partitions) > 0:
		return
	case change.IsLost && !change.IsForced && m.clusterVersion >= ids.ClusterVersion3 && m.hasRemovedPeer(n):
		return
	case startsDrain && m.countStayingNodes(n) < placement.CopyCount:
		return
	}
	n.IsDraining, n.IsRetiring, n.IsLost, n.Info.IsRemoved = change.IsDraining, change.IsRetiring, change.IsLost, change.IsRemoved
	if change.IsRemoved {
		m.removedCount++
		m.publishNode(n)
	}
}

// hasRemovedPeer reports whether a partition with n in its active epoch has another member that is removed.
func (s *state) hasRemovedPeer(n *node) bool {
	p, _ := s.findOtherMember(n, func(_ *partition, other *node) bool { return other.Info.IsRemoved })
	return p != nil
}

// publishNode gives the changed NodeInfo of n a new revision, and has it sent to the nodes that it concerns.
func (m *Machine) publishNode(n *node) {
	n.Info.Revision = m.revision
	m.logChange(change{node: n})
	if m.leader == nil {
		return
	}
	m.leader.queue.markDirty(n.partitions...)
	m.publisher.markOutdated(n)
	for _, p := range n.partitions {
		m.publisher.markParticipantsOutdated(p)
	}
}

func (m *Machine) applyPartitionChange(change *wire.PartitionChange) {
	id := routing.Partition(change.Partition)
	p, exists := m.partitions.Get(id)
	if !exists {
		if change.Revision != 0 || m.partitions.IsSplit(id) {
			return
		}
		p = m.addPartition(&wire.PartitionRecord{Info: &wire.PartitionInfo{Partition: change.Partition}})
	}
	if m.leader != nil {
		p.isProposed = false
		m.leader.queue.markDirty(p)
	}
	if !m.canApply(p, change) {
		return
	}
	if change.IsRolledBack {
		m.freezePartition(p)
		return
	}
	if m.leader != nil {
		m.publisher.markParticipantsOutdated(p)
	}
	m.setIndexed(p, false)
	if change.Plan != nil || change.AbortReason != "" {
		m.setPlan(p, change.Plan)
		p.AbortReason = change.AbortReason
	}
	p.KnownVersion = max(p.KnownVersion, change.KnownVersion)
	p.IsRolledBack = p.IsRolledBack && change.Begin == nil
	if change.MayLackEpoch {
		p.forgetOwners()
	}
	if change.SetsMismatchedMembers {
		p.MismatchedMembers = change.MismatchedMembers
	}
	switch {
	case change.Begin != nil:
		m.applyBegin(p, change)
	case change.ActivatedEpoch != 0:
		m.applyActivation(p)
	case change.IsComplete:
		p.Info.IsComplete = true
	case change.Exclusion != nil, change.EndsExclusion:
		p.Info.Exclusion = change.Exclusion
	case change.RecoversSplit:
		// The lost epochs have ended any exclusion.
		p.IsRolledBack, p.Info.Target, p.Info.Exclusion, p.Info.Active.IsSplit = false, nil, nil, true
	}
	if p.Info.Active.GetIsSplit() {
		m.replaceByChildren(p)
	} else {
		m.publishPartition(p)
	}
}

// freezePartition keeps the revision of p, so that an owner with a lost, later record ignores this one and serves on.
func (m *Machine) freezePartition(p *partition) {
	p.IsRolledBack = true
	if m.leader != nil {
		m.logger.Error("the map lacks a committed change; the partition is frozen", "partition", p.Info.Partition, "node_address", p.lostChangeWitness)
	}
}

// canApply checks the preconditions of change.
func (s *state) canApply(p *partition, change *wire.PartitionChange) bool {
	target := p.Info.Target
	switch {
	case change.Revision != p.Info.Revision:
		return false
	case p.IsRolledBack && !change.Begin.GetAcceptsLoss() && (change.Begin != nil || change.ActivatedEpoch != 0):
		return false
	case change.Begin != nil:
		return change.Begin.Number > p.getLatestEpoch().GetNumber() &&
			(!change.Begin.IsSplit || s.layout.Depth(p.getID()) < routing.MaxDepth)
	case change.ActivatedEpoch != 0:
		return change.ActivatedEpoch == target.GetNumber() && s.isOwnerRegistered(target)
	case change.IsComplete, change.Exclusion != nil, change.EndsExclusion:
		return target == nil
	default:
		return true
	}
}

// isOwnerRegistered reports whether the process that owns epoch is neither superseded nor removed.
func (s *state) isOwnerRegistered(epoch *wire.EpochInfo) bool {
	owner := s.getNode(epoch.Owner).Info
	return owner.Incarnation == epoch.OwnerIncarnation && !owner.IsRemoved
}

func (m *Machine) setPlan(p *partition, plan *wire.Plan) {
	p.Plan, p.Info.Learners = plan, nil
	if plan.GetLearner() != 0 {
		p.Info.Learners = []uint32{plan.Learner}
	}
	p.planProgress = progress{changedAt: m.clock.Now()}
	p.learnerCut.stop()
}

func (m *Machine) applyBegin(p *partition, change *wire.PartitionChange) {
	target := change.Begin
	for _, id := range slices.Concat(target.Members, p.Info.Active.GetMembers()) {
		if m.getNode(id).Info.IsRemoved && !slices.Contains(target.LostNodes, id) {
			target.LostNodes = append(target.LostNodes, id)
		}
	}
	if target.AcceptsLoss {
		p.Info.ResetEpoch, target.KnownVersion = target.Number, p.KnownVersion
	}
	p.Info.Target, p.Reason = target, change.Reason
	p.epochProgress = progress{changedAt: m.clock.Now()}
}

func (m *Machine) applyActivation(p *partition) {
	info, now := p.Info, m.clock.Now()
	entry := &wire.EpochChange{
		Partition: info.Partition, Epoch: info.Target.Number, Owner: m.getNode(info.Target.Owner).Info.Name, Reason: p.Reason,
	}
	if info.Active != nil {
		entry.PreviousOwner = m.getNode(info.Active.Owner).Info.Name
	}
	m.recentChanges = append(m.recentChanges[max(len(m.recentChanges)+1-maxRecentChanges, 0):], recentChange{entry, now})
	m.counters.Activations++
	if m.leader != nil {
		m.logger.Info("activated epoch", "partition", entry.Partition, "epoch", entry.Epoch, "owner", entry.Owner, "previous_owner", entry.PreviousOwner)
	}

	info.Active, info.Target, info.IsComplete, info.Exclusion = info.Target, nil, false, nil
	if p.Plan != nil && isPlanFulfilled(p.Plan, info.Active) {
		if p.Plan.IsRequested {
			p.pinnedUntil = now + m.policy.PinDuration
		}
		m.setPlan(p, nil)
	}
	if !slices.Contains(info.Active.Members, p.missingMember) {
		p.missingMember = 0
	}
	p.attempts = attempts{}
	p.epochProgress = progress{changedAt: now}
}

func isPlanFulfilled(plan *wire.Plan, epoch *wire.EpochInfo) bool {
	return plan.IsSplit == epoch.IsSplit && (plan.Owner == 0 || plan.Owner == epoch.Owner) &&
		(plan.Learner == 0 || slices.Contains(epoch.Members, plan.Learner))
}

func (m *Machine) replaceByChildren(parent *partition) {
	parent.isRetired, parent.Info.Active.IsSplit = true, false
	m.setPlan(parent, nil)
	m.countOwner(parent, 0)
	m.counters.Splits++
	for _, id := range parent.getID().Children() {
		record := parent.CloneVT()
		record.Info.Partition = uint64(id)
		child := m.addPartition(record)
		child.epochProgress = parent.epochProgress
		m.publishPartition(child)
	}
}

// publishPartition gives the changed p a new revision, and has it sent to the nodes that it concerns.
func (m *Machine) publishPartition(p *partition) {
	p.Info.Revision = m.revision
	m.logChange(change{partition: p})
	m.setIndexed(p, true)
	if m.leader != nil {
		m.publisher.markParticipantsOutdated(p)
		m.leader.queue.markDirty(p)
		m.countOwner(p, p.getLatestEpoch().Owner)
	}
}
