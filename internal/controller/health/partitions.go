package health

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// Partition is what the reports show of a partition.
type Partition struct {
	*state.Partition
	// Report is that of the serving owner, or nil.
	Report *wire.CopyReport
	// CurrentCount counts the copies that count toward quorums, and upToDateCount those of them that are in sync.
	CurrentCount, upToDateCount int
	// IsServing is set if the owner serves and has a current replica. An owner that only the controller cannot reach is
	// taken to serve.
	IsServing bool
}

// IsDegraded reports whether the partition serves with fewer than three copies in sync.
func (h *Partition) IsDegraded() bool {
	return h.IsServing && h.upToDateCount < placement.CopyCount
}

// AssessPartition takes hasServed, which is set once the owner of the active epoch of p has reported that it serves.
func (h *View) AssessPartition(p *state.Partition, hasServed bool) Partition {
	health, active := Partition{Partition: p, Report: h.FindServingReport(p)}, p.Info.Active
	if active == nil {
		return health
	}
	health.CurrentCount = state.CountFunc(active.Members, func(id uint32) bool { return h.isCurrent(p, health.Report, h.GetNode(id)) })
	health.upToDateCount = state.CountFunc(active.Members, func(id uint32) bool {
		return h.IsUpToDate(p, health.Report, h.GetNode(id))
	})
	isUnheardOwner := h.IsSilent(h.GetNode(active.Owner)) && p.Info.Target == nil && (hasServed || p.Info.IsComplete)
	health.IsServing = !p.IsRolledBack && h.IsOwnerRegistered(active) &&
		(isUnheardOwner || health.Report != nil) && health.CurrentCount >= QuorumSize
	return health
}

// FindCopy returns what n last reported about p or, if it has not learned of a split, about an ancestor.
func (h *View) FindCopy(n *state.Node, p *state.Partition) *wire.CopyReport {
	for id := p.GetID(); id >= routing.Partition(h.Layout); id = id.Parent() {
		if copyReport := h.GetHealth(n).Copies[id]; copyReport != nil {
			return copyReport
		}
	}
	return nil
}

// FindOwnerReport returns the last report of the owner of epoch about its role in that epoch, or nil.
func (h *View) FindOwnerReport(p *state.Partition, epoch *wire.EpochInfo) *wire.CopyReport {
	if epoch == nil || !h.IsOwnerRegistered(epoch) {
		return nil
	}
	report := h.GetHealth(h.GetNode(epoch.Owner)).Copies[p.GetID()]
	if report.GetOwnerEpoch() == epoch.Number && !replication.HasRival(report.Records, epoch) {
		return report
	}
	return nil
}

// FindServingReport returns the report of the active epoch's owner if it is heard and serves, and otherwise nil.
func (h *View) FindServingReport(p *state.Partition) *wire.CopyReport {
	report := h.FindOwnerReport(p, p.Info.Active)
	if report.GetOwnerPhase() != wire.OwnerPhase_OWNER_PHASE_SERVING || h.IsSilent(h.GetNode(p.Info.Active.Owner)) {
		return nil
	}
	return report
}

// GetQuorumLatency returns the time that a write takes on the owner of epoch, or on its fastest replica if that is longer.
func (h *View) GetQuorumLatency(epoch *wire.EpochInfo) time.Duration {
	getLatency := func(n *state.Node) time.Duration {
		return time.Duration(h.GetReport(n).GetWriteLatencyMs())*time.Millisecond + h.GetSustainedDelay(n)
	}
	owner, replicaLatency := h.GetNode(epoch.Owner), time.Duration(-1)
	for _, id := range epoch.Members {
		if member := h.GetNode(id); member != owner && !h.IsCut(owner, member) && (replicaLatency < 0 || getLatency(member) < replicaLatency) {
			replicaLatency = getLatency(member)
		}
	}
	return max(getLatency(owner), replicaLatency)
}

// GetHighestPromise returns the highest epoch that a participant of p has promised.
func (h *View) GetHighestPromise(p *state.Partition) uint64 {
	highest := uint64(0)
	for _, ids := range [...][]uint32{p.Info.Active.GetMembers(), p.Info.Target.GetMembers(), p.Info.Learners} {
		for _, id := range ids {
			highest = max(highest, h.FindCopy(h.GetNode(id), p).GetPromisedEpoch())
		}
	}
	return highest
}

// IsInSync reports whether n is the serving owner that sent report, or is in sync with it.
func (h *View) IsInSync(p *state.Partition, report *wire.CopyReport, n *state.Node) bool {
	owner := h.GetNode(p.Info.Active.Owner)
	return n == owner || slices.Contains(report.InSyncFollowers, n.Info.Node) && h.CanAcknowledge(owner, n) && !h.IsAwaited(n)
}

// IsStuck reports whether the serving owner of p has sent n several snapshots in vain, as to a disk that is too small.
func (h *View) IsStuck(p *state.Partition, n *state.Node) bool {
	return slices.Contains(h.FindServingReport(p).GetStuckFollowers(), n.Info.Node)
}

// isCurrent reports whether member holds a current copy of p that counts toward the owner's quorum.
// report is that of the serving owner, or nil.
func (h *View) isCurrent(p *state.Partition, report *wire.CopyReport, member *state.Node) bool {
	if p.Info.Active == nil {
		return false
	}
	owner := h.GetNode(p.Info.Active.Owner)
	if !h.CanAcknowledge(owner, member) {
		return false
	}
	if report != nil && h.IsInSync(p, report, member) {
		return true
	}
	if h.IsSilent(member) {
		return member == owner && !h.IsCutFromAll(owner, p.Info.Active.Members)
	}
	return h.FindCopy(member, p).GetIsCurrent()
}

// IsUpToDate reports whether p could do without another copy on account of that on member. A current copy can be
// any distance behind, and the report of either side can be the older one, so both must agree.
func (h *View) IsUpToDate(p *state.Partition, report *wire.CopyReport, member *state.Node) bool {
	return h.isCurrent(p, report, member) && p.Info.Exclusion.GetMember() != member.Info.Node &&
		(report == nil || h.IsInSync(p, report, member)) && (h.IsSilent(member) || h.FindCopy(member, p).GetIsCurrent())
}

// ListPendingMoves returns the epochs with other members that a seal of p must include, if it gets the replies of the nodes
// that mayReply accepts.
func (h *View) ListPendingMoves(p *state.Partition, mayReply func(*state.Node) bool) (moves []*wire.EpochInfo) {
	addMoves := func(epoch *wire.EpochInfo) {
		for _, id := range epoch.Members {
			if n := h.FindNode(id); n != nil && mayReply(n) {
				moves = replication.AppendPendingMoves(moves, h.FindCopy(n, p).GetRecords(), p.Info.Active)
			}
		}
	}
	addMoves(p.GetServingEpoch())
	for index := 0; index < len(moves); index++ {
		addMoves(moves[index])
	}
	return moves
}

// IsLossUnconfirmed reports whether HasUnconfirmedLoss holds for an epoch that a seal of p must include.
func (h *View) IsLossUnconfirmed(p *state.Partition) bool {
	return h.HasUnconfirmedLoss(p.Info.Active) ||
		slices.ContainsFunc(h.ListPendingMoves(p, func(n *state.Node) bool { return !n.Info.IsRemoved }), h.HasUnconfirmedLoss)
}

// ListSealedNodes returns the members of p, and then those of its pending moves.
func (h *View) ListSealedNodes(p *state.Partition) (nodes []*state.Node) {
	moves := h.ListPendingMoves(p, func(n *state.Node) bool { return !n.Info.IsRemoved })
	for _, epoch := range slices.Insert(moves, 0, p.GetServingEpoch()) {
		for _, id := range epoch.Members {
			if n := h.FindNode(id); n != nil && !slices.Contains(nodes, n) {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}

// ListAbsentMembers returns the nodes of ListSealedNodes that do not work, and are not declared lost.
func (h *View) ListAbsentMembers(p *state.Partition) []*state.Node {
	return slices.DeleteFunc(h.ListSealedNodes(p), func(n *state.Node) bool { return n.Info.IsRemoved || h.CanLead(n) })
}

// HasWholeCopy reports whether report, which can be nil, shows a copy that is not known to lack acknowledged entries.
func HasWholeCopy(report *wire.CopyReport) bool { return report.GetHasCopy() && !report.IsPartial }

// HasLostCopy reports whether member was removed, or has reported that it has no whole copy of p.
func (h *View) HasLostCopy(p *state.Partition, member *state.Node) bool {
	return member.Info.IsRemoved || h.GetReport(member) != nil && !HasWholeCopy(h.FindCopy(member, p))
}

// HasLostWrites reports whether fewer than two members of p have a copy, and its owner's process is gone or in doubt.
func (h *View) HasLostWrites(p *state.Partition) bool {
	return (!h.IsOwnerRegistered(p.Info.Active) || h.IsInDoubt(p)) && state.CountFunc(p.Info.Active.Members, func(id uint32) bool {
		member := h.GetNode(id)
		return !member.Info.IsRemoved && HasWholeCopy(h.FindCopy(member, p))
	}) < QuorumSize
}

// SumRequestRates returns the requests per second that all members serve for p, or 0 if it has no serving owner.
func (h *View) SumRequestRates(p *state.Partition) (rate uint64) {
	if h.FindServingReport(p) == nil {
		return 0
	}
	for _, id := range p.Info.Active.Members {
		if member := h.GetNode(id); !h.IsSilent(member) {
			rate += h.GetHealth(member).Copies[p.GetID()].GetRequestsPerSecond()
		}
	}
	return rate
}

// A node divides the records of one split partition at a time, and cannot serve the children before that.
// A split or a handover therefore waits while the partition still serves, and not in that node's queue.

// HasUndividedRecords reports whether n must divide the records of an ancestor before it can serve p.
func (h *View) HasUndividedRecords(p *state.Partition, n *state.Node) bool {
	report := h.FindCopy(n, p)
	return report != nil && (report.IsSplitting || report.Partition != p.Info.Partition)
}

// IsAheadOfMap reports whether the last report of n has a partition or entries of an epoch that the map lacks.
func (h *View) IsAheadOfMap(n *state.Node) bool {
	return slices.ContainsFunc(h.GetReport(n).GetCopies(), func(report *wire.CopyReport) bool {
		id := routing.Partition(report.Partition)
		p, exists := h.Partitions.Get(id)
		return report.HasCopy && !h.Partitions.IsSplit(id) && (!exists || report.GetLast().GetEpoch() > p.GetLatestEpoch().Number)
	})
}
