package health

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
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

// GetCutRetention returns the time for which the evidence of a cut is retained.
func (h *View) GetCutRetention() time.Duration { return cutRetentionFactor * h.policy.BalanceDelay }

// updateRetainedCuts compares report, whose UnreachablePeers are sorted, with the previous one of n.
func (h *View) updateRetainedCuts(n *state.Node, report *wire.Report) {
	now, cuts := h.clock.Now(), &h.GetHealth(n).retainedCuts
	if now >= cuts.expiresAt {
		cuts.peers = nil
	}
	// The failure of a peer explains the evidence.
	cuts.peers = slices.DeleteFunc(cuts.peers, func(id uint32) bool { return !h.HasRecentReport(h.GetNode(id)) })
	for _, id := range h.GetReport(n).GetUnreachablePeers() {
		switch peer := h.FindNode(id); {
		case peer == nil || listsUnreachable(report, id) || !h.HasRecentReport(peer):
		case slices.ContainsFunc(n.Partitions, func(p *state.Partition) bool { return slices.Contains(replication.ListParticipants(p.Info), id) }):
			cuts.peers = slices.DeleteFunc(cuts.peers, func(other uint32) bool { return other == id })
		case !slices.Contains(cuts.peers, id):
			cuts.peers, cuts.expiresAt = append(cuts.peers, id), now+h.GetCutRetention()
		}
	}
}

// ListCutPeers returns, in ascending order, the running peers that n is known not to reach.
func (h *View) ListCutPeers(n *state.Node) (peers []ids.Node) {
	for _, id := range slices.Concat(h.GetReport(n).GetUnreachablePeers(), h.GetHealth(n).retainedCuts.peers) {
		if peer := h.FindNode(id); peer != nil && h.HasRecentReport(n) && h.HasRecentReport(peer) {
			peers = append(peers, ids.Node(id))
		}
	}
	slices.Sort(peers)
	return peers
}

// HasKnownCut is IsCut with the retained evidence.
func (h *View) HasKnownCut(a, b *state.Node) bool {
	return h.IsCut(a, b) || slices.Contains(h.GetHealth(a).retainedCuts.peers, b.Info.Node) ||
		slices.Contains(h.GetHealth(b).retainedCuts.peers, a.Info.Node)
}

// IsCutFromZone reports whether n has known cuts to several running nodes of zone, and a working link to none.
// A repair then tries the other zones first, instead of each node of zone in turn.
func (h *View) IsCutFromZone(n *state.Node, zone string) bool {
	isInZone := func(id ids.Node) bool { return h.GetNode(uint32(id)).Info.Zone == zone }
	return zone != "" && state.CountFunc(slices.Compact(h.ListCutPeers(n)), isInZone) > 1 &&
		!slices.ContainsFunc(h.listReportingPeers(n), func(peer *state.Node) bool { return peer.Info.Zone == zone && !h.IsCut(n, peer) })
}

// ListReplicas returns the members of the active epoch of p other than its owner.
func (h *View) ListReplicas(p *state.Partition) (replicas []*state.Node) {
	for _, id := range p.Info.Active.GetMembers() {
		if id != p.Info.Active.Owner {
			replicas = append(replicas, h.GetNode(id))
		}
	}
	return replicas
}

// FindDispensableZone returns the owner's zone if member is cut from the owner of p, but could still form a quorum with
// the third member after that zone's loss. Replacing member within that zone would end this. Otherwise it returns "".
func (h *View) FindDispensableZone(p *state.Partition, member *state.Node) string {
	owner, replicas := h.GetNode(p.Info.Active.Owner), h.ListReplicas(p)
	if !h.IsCut(owner, member) || h.IsStalled(member) || h.IsCut(replicas[0], replicas[1]) ||
		slices.ContainsFunc(replicas, func(n *state.Node) bool { return n.Info.Zone == owner.Info.Zone }) {
		return ""
	}
	return owner.Info.Zone
}
