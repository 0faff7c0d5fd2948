package fsm

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

// A node monitors only the peers with which it shares a partition, so the end of a plan can end the evidence of a cut.
// The leader retains that evidence for placement. No failover uses it.

// cutRetentionFactor is the multiple of BalanceDelay after which placement tries a node's unmonitored links again.
const cutRetentionFactor = 12

// retainedCuts lists the running peers that a node did not reach when it stopped monitoring them.
// They expire together, so that a repair tries every candidate before it repeats one.
type retainedCuts struct {
	peers     []uint32
	expiresAt time.Duration
}

// updateRetainedCuts compares report, whose UnreachablePeers are sorted, with the previous one of n.
func (h *healthTracker) updateRetainedCuts(n *node, report *wire.Report) {
	now, cuts := h.clock.Now(), &n.retainedCuts
	if now >= cuts.expiresAt {
		cuts.peers = nil
	}
	for _, id := range n.report.GetUnreachablePeers() {
		switch peer := h.findNode(id); {
		case peer == nil || listsUnreachable(report, id) || !h.isHeard(peer):
		case slices.ContainsFunc(n.partitions, func(p *partition) bool { return slices.Contains(replication.ListParticipants(p.Info), id) }):
			cuts.peers = slices.DeleteFunc(cuts.peers, func(other uint32) bool { return other == id })
		case !slices.Contains(cuts.peers, id):
			cuts.peers, cuts.expiresAt = append(cuts.peers, id), now+cutRetentionFactor*h.policy.BalanceDelay
		}
	}
}

// listCutPeers returns, in ascending order, the running peers that n is known not to reach.
func (h *healthTracker) listCutPeers(n *node) (peers []ids.Node) {
	for _, id := range slices.Concat(n.report.GetUnreachablePeers(), n.retainedCuts.peers) {
		if peer := h.findNode(id); peer != nil && h.isHeard(n) && h.isHeard(peer) {
			peers = append(peers, ids.Node(id))
		}
	}
	slices.Sort(peers)
	return peers
}

// hasKnownCut is isCut with the retained evidence.
func (h *healthTracker) hasKnownCut(a, b *node) bool {
	return h.isCut(a, b) || slices.Contains(a.retainedCuts.peers, b.Info.Node) || slices.Contains(b.retainedCuts.peers, a.Info.Node)
}

// hasOtherCandidate reports whether another node can be the learner of the plan of p. It needs links to sender and
// to a member that stays. A node that is only avoided after a failed transfer counts.
func (h *healthTracker) hasOtherCandidate(p *partition, sender *node) bool {
	participants := replication.ListParticipants(p.Info)
	return slices.ContainsFunc(h.nodes, func(n *node) bool {
		return !slices.Contains(participants, n.Info.Node) && !n.IsDraining && h.canHoldCopy(n) && !h.hasKnownCut(sender, n) &&
			slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool { return id != p.Plan.Replaced && !h.hasKnownCut(h.getNode(id), n) })
	})
}
