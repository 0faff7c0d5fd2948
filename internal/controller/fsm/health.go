package fsm

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxFlapCount bounds the doublings of a node's BalanceDelay.
	maxFlapCount = 4
	// flapMemory is the multiple of BalanceDelay after which an undisturbed node's flaps are forgotten.
	flapMemory = 4 << maxFlapCount
)

// healthTracker stores the nodes' reports on the leader, and derives the condition of nodes and partitions from them.
// It makes no decision.
type healthTracker struct {
	*core
	// listeningSince is the start of the leadership, or the end of this process's last pause.
	// No timeout counts earlier time.
	listeningSince time.Duration
	// reportedRevision is the highest revision that any node has sent. After a rollback it can exceed the controller's.
	reportedRevision uint64
	// unregisteredAt has the time of the last report, by address, of each process whose node ID the registry lacks.
	unregisteredAt map[string]time.Duration
}

// nodeHealth is what the leader knows of a node beyond the registry.
type nodeHealth struct {
	contact
	slowness
	nodeLoad
	// sentRevision is the revision of the last MapUpdate sent to the node.
	sentRevision uint64
	isOutdated   bool
	isProposed   bool
	// ownerCount counts the partitions whose latest epoch, proposed ones included, the node owns.
	ownerCount int
	// disturbedAt is the last time at which the node was known not to work.
	disturbedAt time.Duration
	// failedAt is the time of the last failover away from the node, and flapCount counts the recent earlier ones.
	hasFailed bool
	failedAt  time.Duration
	flapCount int
	// avoidedUntil ends the time after a failed transfer in which the node is given no copy.
	avoidedUntil time.Duration
}

// contact is the leader's knowledge of one incarnation.
type contact struct {
	// report is nil until the incarnation has reported to this leader.
	report  *wire.Report
	copies  map[routing.Partition]*wire.CopyReport
	heardAt time.Duration
	// registerAt is the time of the last Register, which a node repeats until it receives the reply.
	registerAt time.Duration
	// hasHashMismatch is set if one of copies has.
	hasHashMismatch bool
	// hasLinkFailed is set from a failure of the connection to the node until its next report.
	hasLinkFailed bool
	// hasLostRegistration is set if a process of the node reports a later incarnation than the registry has.
	// Its last report came at discardedReportAt.
	hasLostRegistration bool
	discardedReportAt   time.Duration
	retainedCuts        retainedCuts
	// recovery starts at each report in which a peer or the disk works again.
	recovery stopwatch
	// stalledAt is the time of the first of the latest consecutive reports of a stalled disk.
	stalledAt time.Duration
	// peerStallExpiresAt is the time until which a peer's report of that stall counts.
	peerStallExpiresAt time.Duration
	// The node was sent awaitedRevision at awaitedAt. It is lagging if its reports show that it does not receive it.
	awaitedRevision uint64
	awaitedAt       time.Duration
	isLagging       bool
}

func (h *healthTracker) storeReport(n *node, report *wire.Report) {
	now := h.clock.Now()
	slices.Sort(report.UnreachablePeers)
	h.updateRetainedCuts(n, report)
	if h.isSilent(n) || n.isLagging || h.isStalled(n) || h.isIsolated(n) {
		n.disturbedAt = now
	}
	if n.report != nil && hasRecovered(n.report, report) {
		n.recovery = stopwatch{isRunning: true, startedAt: now}
	}
	if report.IsDiskStalled && !n.report.GetIsDiskStalled() {
		n.stalledAt = now
	}
	for _, id := range report.StalledPeers {
		if peer := h.findNode(id); peer != nil {
			peer.peerStallExpiresAt = now + h.policy.SilenceTimeout
		}
	}
	if n.report == nil || report.KnownRevision >= n.awaitedRevision {
		n.awaitedRevision, n.awaitedAt = h.revision, now
	}
	n.isLagging = now-max(n.awaitedAt, h.listeningSince) > h.policy.SilenceTimeout
	elapsed := now - n.heardAt
	n.report, n.heardAt, n.hasLinkFailed = report, now, false
	if n.copies == nil {
		n.copies = make(map[routing.Partition]*wire.CopyReport, len(report.Copies))
	}
	clear(n.copies)
	n.hasHashMismatch = false
	for _, copyReport := range report.Copies {
		n.hasHashMismatch = n.hasHashMismatch || copyReport.HasHashMismatch
		n.copies[routing.Partition(copyReport.Partition)] = copyReport
	}
	h.assessSpeed(n, elapsed)
}

func hasRecovered(previous, report *wire.Report) bool {
	return previous.IsDiskStalled && !report.IsDiskStalled ||
		slices.ContainsFunc(previous.UnreachablePeers, func(peer uint32) bool { return !listsUnreachable(report, peer) })
}

func listsUnreachable(report *wire.Report, peer uint32) bool {
	_, exists := slices.BinarySearch(report.UnreachablePeers, peer)
	return exists
}

// isSilent reports whether the leader has given up expecting a report from n. That alone does not make n dead.
func (h *healthTracker) isSilent(n *node) bool {
	return n.Info.IsRemoved || n.hasLinkFailed || h.hasReportTimedOut(n)
}

func (h *healthTracker) hasReportTimedOut(n *node) bool {
	return h.clock.Now()-max(n.heardAt, h.listeningSince) > h.policy.SilenceTimeout
}

// isSending reports whether a process of n has sent a message within SilenceTimeout, even if it cannot be reached.
func (h *healthTracker) isSending(n *node) bool {
	sentAt := max(n.heardAt, n.registerAt, n.discardedReportAt)
	return sentAt > 0 && h.clock.Now()-sentAt <= h.policy.SilenceTimeout
}

// isHeard reports whether n has a report that counts.
func (h *healthTracker) isHeard(n *node) bool { return n.report != nil && !h.isSilent(n) }

// isAwaited reports whether the first report of n can still be expected.
func (h *healthTracker) isAwaited(n *node) bool { return n.report == nil && !h.isSilent(n) }

// canLead reports whether n can be told to own an epoch, and can report its progress.
func (h *healthTracker) canLead(n *node) bool {
	return h.isHeard(n) && !n.isLagging && !n.report.IsDiskStalled
}

// isStalled reports whether the disk of n is stalled, according to n or, if it is silent, to a peer.
func (h *healthTracker) isStalled(n *node) bool {
	if h.isSilent(n) {
		return h.clock.Now() < n.peerStallExpiresAt
	}
	return n.report.GetIsDiskStalled()
}

// reportsUnreachable reports whether n currently says that it cannot reach peer.
func (h *healthTracker) reportsUnreachable(n, peer *node) bool {
	return n.report != nil && listsUnreachable(n.report, peer.Info.Node) && !h.isSilent(n)
}

// isCut reports whether there is evidence against the link between two different nodes, or none can come.
func (h *healthTracker) isCut(a, b *node) bool {
	return a.Info.IsRemoved || b.Info.IsRemoved || h.reportsUnreachable(a, b) || h.reportsUnreachable(b, a) ||
		h.isSilent(a) && h.isSilent(b)
}

// canAcknowledge reports whether member is expected to make durable what owner sends it.
func (h *healthTracker) canAcknowledge(owner, member *node) bool {
	return !h.isStalled(member) && (member == owner || !h.isCut(owner, member))
}

// isCutFromAll reports whether n reaches no other of members.
func (h *healthTracker) isCutFromAll(n *node, members []uint32) bool {
	return !slices.ContainsFunc(members, func(id uint32) bool { return id != n.Info.Node && !h.isCut(n, h.getNode(id)) })
}

// isIsolated reports whether n reaches no other member in most of its partitions.
// If n reports, a partition whose other members are all silent or removed is no evidence against it.
func (h *healthTracker) isIsolated(n *node) bool {
	if !h.isSilent(n) && len(n.report.GetUnreachablePeers()) < placement.CopyCount-1 {
		return false
	}
	isolatedCount, partitionCount := 0, 0
	for _, p := range n.partitions {
		members := p.getLatestEpoch().Members
		if h.isSilent(n) || slices.ContainsFunc(members, func(id uint32) bool { return id != n.Info.Node && !h.isSilent(h.getNode(id)) }) {
			isolatedCount, partitionCount = isolatedCount+countIf(h.isCutFromAll(n, members)), partitionCount+1
		}
	}
	return 2*isolatedCount > partitionCount
}

// noteFailure delays the return of ownership to n, for twice as long each time that it fails again.
func (h *healthTracker) noteFailure(n *node) {
	now := h.clock.Now()
	switch quietTime := now - n.failedAt; {
	case !n.hasFailed || quietTime > flapMemory*h.policy.BalanceDelay:
		n.flapCount = 0
	case quietTime > h.policy.BalanceDelay:
		n.flapCount = min(n.flapCount+1, maxFlapCount)
	}
	n.hasFailed, n.failedAt, n.disturbedAt = true, now, now
}

// isReportedUnreachable reports whether n has peers that are heard, and all of them say that they cannot reach it.
func (h *healthTracker) isReportedUnreachable(n *node) bool {
	hasWitness := false
	for _, p := range n.partitions {
		for _, id := range p.getServingEpoch().Members {
			if peer := h.getNode(id); peer != n && h.isHeard(peer) {
				if !h.reportsUnreachable(peer, n) {
					return false
				}
				hasWitness = true
			}
		}
	}
	return hasWitness
}

// hasMassFailure reports whether so many nodes are silent that a network fault is the likelier cause.
// A silent node without a copy does not count: it can have failed long ago.
func (h *healthTracker) hasMassFailure() bool {
	silentCount := countFunc(h.nodes, func(n *node) bool { return !n.Info.IsRemoved && len(n.partitions) > 0 && h.isSilent(n) })
	return 3*silentCount > len(h.nodes)-countFunc(h.nodes, h.isSilent)+silentCount
}

// getRepairDelay returns the time for which a member may be missing before it is replaced.
func (h *healthTracker) getRepairDelay() time.Duration {
	if h.hasMassFailure() {
		return massFailureFactor * h.policy.RepairDelay
	}
	return h.policy.RepairDelay
}

// isMember reports whether n is more than a learner in any partition. Only then must a peer be monitoring it.
func (n *node) isMember() bool {
	return slices.ContainsFunc(n.partitions, func(p *partition) bool { return slices.Contains(p.getServingEpoch().Members, n.Info.Node) })
}

// describeNodeState returns the value of NodeStatus.State.
func (h *healthTracker) describeNodeState(n *node) string {
	switch {
	case n.IsLost:
		return "lost"
	case n.Info.IsRemoved:
		return "removed"
	case h.isReportedUnreachable(n) || h.isSilent(n) && (!n.isMember() || h.isIsolated(n)):
		return "down"
	case h.isSilent(n):
		return "silent"
	case n.report == nil:
		return "unknown"
	case n.report.IsDiskStalled:
		return "stalled"
	case n.report.IsStopping:
		return "stopping"
	default:
		return "up"
	}
}

// describeIneligibility returns the state that keeps n from taking a copy or ownership, or "".
func (h *healthTracker) describeIneligibility(n *node) string {
	fault := h.describeFault(n)
	if fault == "" && n.IsDraining {
		return "draining"
	}
	return fault
}

// describeFault returns the state that keeps n from taking even a repair's copy, or "".
func (h *healthTracker) describeFault(n *node) string {
	switch {
	case !h.isHeard(n) || n.report.IsDiskStalled || n.report.IsStopping:
		return h.describeNodeState(n)
	case n.isLagging:
		return "not receiving the controller's messages"
	default:
		return ""
	}
}

// canReceive reports whether n may be given a copy.
func (h *healthTracker) canReceive(n *node) bool { return !n.IsDraining && h.canReceiveRepair(n) }

// canReceiveRepair reports whether n may be given a copy that no other node can take.
func (h *healthTracker) canReceiveRepair(n *node) bool {
	return n.avoidedUntil <= h.clock.Now() && h.canHoldCopy(n)
}

func (h *healthTracker) canHoldCopy(n *node) bool {
	return h.describeFault(n) == "" && !n.report.IsOverQuota && !h.isIsolated(n)
}
