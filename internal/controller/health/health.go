// Package health is the leader's view of the nodes' reports. It reads the replicated state, and makes no decision.
package health

import (
	"log/slog"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// MaxFlapCount bounds the doublings of a node's BalanceDelay.
	MaxFlapCount = 4
	// QuorumSize is the number of copies that acknowledge a write.
	QuorumSize = 2
)

// View stores the nodes' reports on the leader, and derives the condition of nodes and partitions from them.
// It makes no decision.
type View struct {
	*state.State
	clock  state.Clock
	policy *policy.Policy
	logger *slog.Logger

	nodeHealths state.NodeTable[Node]
	// ListeningSince is the start of the leadership, or the end of this process's last pause.
	// No timeout counts earlier time.
	ListeningSince time.Duration
	// BadLinks runs while a link between two reporting nodes is not up.
	BadLinks     policy.Stopwatch
	attributedAt time.Duration
	// zoneOutage runs while a zone that holds copies is down.
	zoneOutage policy.Stopwatch
	meanDelays meanDelayComparison
}

// Node is what the leader knows of a node beyond the registry.
type Node struct {
	contact
	Slowness
	ownerLimit
	loadHistory
	// blame runs while bad links point to the node or its zone.
	blame policy.Stopwatch
	// excessMeanDelay runs while HasExcessMeanDelay holds.
	excessMeanDelay policy.Stopwatch
	// LastUnhealthyAt is the last time at which the node was known not to work.
	LastUnhealthyAt time.Duration
}

// contact is the leader's knowledge of one incarnation.
type contact struct {
	// report is nil until the incarnation has reported to this leader.
	report  *wire.Report
	Copies  map[routing.Partition]*wire.CopyReport
	HeardAt time.Duration
	// registerAt is the time of the last Register, which a node repeats until it receives the reply.
	registerAt time.Duration
	// HasHashMismatch is set if one of copies has.
	HasHashMismatch bool
	// hasLinkFailed is set from a failure of the connection to the node until its next report.
	hasLinkFailed bool
	retainedCuts  retainedCuts
	// Recovery starts at each report in which a peer or the disk works again.
	Recovery policy.Stopwatch
	// StalledAt is the time of the first of the latest consecutive reports of a stalled disk.
	StalledAt time.Duration
	// peerStallExpiresAt is the time until which a peer's report of that stall counts.
	peerStallExpiresAt time.Duration
	// The node was sent awaitedRevision at awaitedAt. It is lagging if its reports show that it does not receive it.
	awaitedRevision uint64
	awaitedAt       time.Duration
	isLagging       bool
}

// NewView returns the view of a leader that has received no report.
func NewView(replicated *state.State, clock state.Clock, policy *policy.Policy, logger *slog.Logger) *View {
	h := &View{
		State: replicated, clock: clock, policy: policy, logger: logger,
		ListeningSince: clock.Now(),
	}
	for _, n := range h.Nodes {
		h.GetHealth(n).LastUnhealthyAt = h.ListeningSince
	}
	return h
}

// GetHealth returns what the leader knows of n. Other packages only read it.
func (h *View) GetHealth(n *state.Node) *Node { return h.nodeHealths.Get(n) }

// GetReport returns the last report of the present incarnation of n, or nil.
func (h *View) GetReport(n *state.Node) *wire.Report { return h.GetHealth(n).report }

// RestartTimeouts is called after a pause of this process.
func (h *View) RestartTimeouts() { h.ListeningSince = h.clock.Now() }

// StoreRegister records that a process of n has sent a Register.
func (h *View) StoreRegister(n *state.Node) { h.GetHealth(n).registerAt = h.clock.Now() }

// ResetContact discards what the previous process of n has reported.
func (h *View) ResetContact(n *state.Node) {
	h.GetHealth(n).contact = contact{HeardAt: h.clock.Now()}
	h.GetHealth(n).LastUnhealthyAt = h.clock.Now()
}

// StoreLinkFailure makes n silent until its next report, and returns false if its link had already failed.
func (h *View) StoreLinkFailure(n *state.Node) bool {
	isNew := !h.GetHealth(n).hasLinkFailed
	h.GetHealth(n).hasLinkFailed = true
	return isNew
}

// StoreReport replaces the report of n, and keeps report.
func (h *View) StoreReport(n *state.Node, report *wire.Report) {
	now := h.clock.Now()
	slices.Sort(report.UnreachablePeers)
	h.updateRetainedCuts(n, report)
	if h.IsSilent(n) || h.GetHealth(n).isLagging || h.IsStalled(n) || h.isIsolated(n) {
		h.GetHealth(n).LastUnhealthyAt = now
	}
	if h.GetReport(n) != nil && hasRecovered(h.GetReport(n), report) {
		h.GetHealth(n).Recovery = policy.Stopwatch{IsRunning: true, StartedAt: now}
	}
	if report.IsDiskStalled && !h.GetReport(n).GetIsDiskStalled() {
		h.GetHealth(n).StalledAt = now
	}
	for _, id := range report.StalledPeers {
		if peer := h.FindNode(id); peer != nil {
			h.GetHealth(peer).peerStallExpiresAt = now + h.policy.SilenceTimeout
		}
	}
	if h.GetReport(n) == nil || report.KnownRevision >= h.GetHealth(n).awaitedRevision {
		h.GetHealth(n).awaitedRevision, h.GetHealth(n).awaitedAt = h.Revision, now
	}
	h.GetHealth(n).isLagging = now-max(h.GetHealth(n).awaitedAt, h.ListeningSince) > h.policy.SilenceTimeout
	if h.GetReport(n) == nil {
		h.adoptOwnershipLimits(n, report.OwnershipLimits)
	}
	elapsed := now - h.GetHealth(n).HeardAt
	h.GetHealth(n).report, h.GetHealth(n).HeardAt, h.GetHealth(n).hasLinkFailed = report, now, false
	if h.GetHealth(n).Copies == nil {
		h.GetHealth(n).Copies = make(map[routing.Partition]*wire.CopyReport, len(report.Copies))
	}
	clear(h.GetHealth(n).Copies)
	h.GetHealth(n).HasHashMismatch = false
	for _, copyReport := range report.Copies {
		h.GetHealth(n).HasHashMismatch = h.GetHealth(n).HasHashMismatch || copyReport.HasHashMismatch || copyReport.HashMismatchEpoch != 0
		h.GetHealth(n).Copies[routing.Partition(copyReport.Partition)] = copyReport
	}
	h.assessSpeed(n, elapsed)
	h.recordLoad(n)
}

func hasRecovered(previous, report *wire.Report) bool {
	return previous.IsDiskStalled && !report.IsDiskStalled ||
		slices.ContainsFunc(previous.UnreachablePeers, func(peer uint32) bool { return !listsUnreachable(report, peer) })
}

func listsUnreachable(report *wire.Report, peer uint32) bool {
	_, exists := slices.BinarySearch(report.UnreachablePeers, peer)
	return exists
}

// IsSilent reports whether the leader has given up expecting a report from n. That alone does not make n dead.
func (h *View) IsSilent(n *state.Node) bool {
	return n.Info.IsRemoved || h.GetHealth(n).hasLinkFailed || h.HasReportTimedOut(n)
}

// HasReportTimedOut reports whether n has sent no report for SilenceTimeout.
func (h *View) HasReportTimedOut(n *state.Node) bool {
	return h.clock.Now()-max(h.GetHealth(n).HeardAt, h.ListeningSince) > h.policy.SilenceTimeout
}

// IsSending reports whether a process of n has sent a message within SilenceTimeout, even if it cannot be reached.
func (h *View) IsSending(n *state.Node) bool {
	sentAt := max(h.GetHealth(n).HeardAt, h.GetHealth(n).registerAt)
	return sentAt > 0 && h.clock.Now()-sentAt <= h.policy.SilenceTimeout
}

// HasRecentReport reports whether n has a report that counts.
func (h *View) HasRecentReport(n *state.Node) bool { return h.GetReport(n) != nil && !h.IsSilent(n) }

// IsAwaited reports whether the first report of n can still be expected.
func (h *View) IsAwaited(n *state.Node) bool { return h.GetReport(n) == nil && !h.IsSilent(n) }

// CanLead reports whether n can be told to own an epoch, and can report its progress.
func (h *View) CanLead(n *state.Node) bool {
	return h.HasRecentReport(n) && !h.GetHealth(n).isLagging && !h.GetReport(n).IsDiskStalled
}

// IsStalled reports whether the disk of n is stalled, according to n or, if it is silent, to a peer.
func (h *View) IsStalled(n *state.Node) bool {
	if h.IsSilent(n) {
		return h.clock.Now() < h.GetHealth(n).peerStallExpiresAt
	}
	return h.GetReport(n).GetIsDiskStalled()
}

// CanAcknowledge reports whether member is expected to make durable what owner sends it.
func (h *View) CanAcknowledge(owner, member *state.Node) bool {
	return !h.IsStalled(member) && (member == owner || !h.IsCut(owner, member))
}

// IsCutFromAll reports whether n reaches no other of members.
func (h *View) IsCutFromAll(n *state.Node, members []uint32) bool {
	return !slices.ContainsFunc(members, func(id uint32) bool { return id != n.Info.Node && !h.IsCut(n, h.GetNode(id)) })
}

// isIsolated reports whether n reaches no other member in most of its partitions.
// If n reports, a partition whose other members are all silent or removed is no evidence against it.
func (h *View) isIsolated(n *state.Node) bool {
	if !h.IsSilent(n) && len(h.GetReport(n).GetUnreachablePeers()) < placement.CopyCount-1 {
		return false
	}
	isolatedCount, partitionCount := 0, 0
	for _, p := range n.Partitions {
		members := p.GetLatestEpoch().Members
		if h.IsSilent(n) ||
			slices.ContainsFunc(members, func(id uint32) bool { return id != n.Info.Node && !h.IsSilent(h.GetNode(id)) }) {
			isolatedCount, partitionCount = isolatedCount+state.CountIf(h.IsCutFromAll(n, members)), partitionCount+1
		}
	}
	return 2*isolatedCount > partitionCount
}

// IsReportedUnreachable reports whether n has peers that are heard, and all of them say that they cannot reach it.
func (h *View) IsReportedUnreachable(n *state.Node) bool {
	hasReportingPeer := false
	for _, p := range n.Partitions {
		for _, id := range p.GetServingEpoch().Members {
			if peer := h.GetNode(id); peer != n && h.HasRecentReport(peer) {
				if !h.ReportsUnreachable(peer, n) {
					return false
				}
				hasReportingPeer = true
			}
		}
	}
	return hasReportingPeer
}

// IsInService reports whether n belongs in a majority or a share of the nodes. A silent node without a copy does not:
// it can have failed long ago.
func (h *View) IsInService(n *state.Node) bool {
	return !n.Info.IsRemoved && (len(n.Partitions) > 0 || !h.IsSilent(n))
}

// CountNodesInService counts the nodes for which IsInService holds.
func (h *View) CountNodesInService() int { return state.CountFunc(h.Nodes, h.IsInService) }

// HasMassFailure reports whether so many nodes are silent that a network fault is the likelier cause.
func (h *View) HasMassFailure() bool {
	return 3*state.CountFunc(h.Nodes, func(n *state.Node) bool { return h.IsInService(n) && h.IsSilent(n) }) > h.CountNodesInService()
}

// GetRepairDelay returns the time for which a member may be missing before it is replaced.
func (h *View) GetRepairDelay() time.Duration {
	if h.HasMassFailure() {
		return policy.MassFailureFactor * h.policy.RepairDelay
	}
	return h.policy.RepairDelay
}

// DescribeNodeState returns the value of NodeStatus.State.
func (h *View) DescribeNodeState(n *state.Node) string {
	switch {
	case n.IsLost:
		return "lost"
	case n.Info.IsRemoved:
		return "removed"
	case h.IsReportedUnreachable(n) || h.IsSilent(n) && (!n.IsMember() || h.isIsolated(n)):
		return "down"
	case h.IsSilent(n):
		return "silent"
	case h.GetReport(n) == nil:
		return "unknown"
	case h.GetReport(n).IsDiskStalled:
		return "stalled"
	case h.GetReport(n).IsStopping:
		return "stopping"
	default:
		return "up"
	}
}

// DescribeIneligibility returns the state that keeps n from taking a copy or ownership, or "".
func (h *View) DescribeIneligibility(n *state.Node) string {
	fault := h.DescribeFault(n)
	if fault == "" && n.IsDraining {
		return "draining"
	}
	return fault
}

// DescribeFault returns the state that keeps n from taking even a repair's copy, or "".
func (h *View) DescribeFault(n *state.Node) string {
	switch {
	case !h.HasRecentReport(n) || h.GetReport(n).IsDiskStalled || h.GetReport(n).IsStopping:
		return h.DescribeNodeState(n)
	case h.GetHealth(n).isLagging:
		return "not receiving the controller's messages"
	default:
		return ""
	}
}

// CanHoldCopy reports whether n works, reaches its peers and is within its quota.
func (h *View) CanHoldCopy(n *state.Node) bool {
	return h.DescribeFault(n) == "" && !h.GetReport(n).IsOverQuota && !h.isIsolated(n)
}

// HasAwaitedReports reports whether each node that runs and reaches the controller has had the time to report.
func (h *View) HasAwaitedReports() bool {
	return h.clock.Now()-h.ListeningSince >= h.policy.SilenceTimeout
}
