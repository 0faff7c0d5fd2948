package health

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// Congestion that all nodes share changes no owner: the successor would have it too, and the change adds to the load.
// See journal/congestion-and-owners.md.

// SharesCongestion reports whether the owner of epoch answers another member, and is amid congestion.
func (h *View) SharesCongestion(epoch *wire.EpochInfo) bool {
	owner := h.GetNode(epoch.Owner)
	return slices.ContainsFunc(epoch.Members, func(id uint32) bool {
		return id != epoch.Owner && h.HasRecentReport(h.GetNode(id)) && h.getsAnswers(h.GetNode(id), owner)
	}) && h.isAmidCongestion(owner)
}

// isAmidCongestion reports whether most links between the peers of n and other nodes are congested.
func (h *View) isAmidCongestion(n *state.Node) bool {
	// A fault of the zone or rack of n can affect most links, so those count only if no other is left.
	var distant, near congestionSample
	for _, peer := range h.listReportingPeers(n) {
		for _, other := range h.listReportingPeers(peer) {
			switch {
			case other == n || !h.getsAnswers(peer, other):
			case sharesFailureDomain(n, peer) || sharesFailureDomain(n, other):
				near.addLink(peer, other, h.isCongested(peer, other))
			default:
				distant.addLink(peer, other, h.isCongested(peer, other))
			}
		}
	}
	return distant.isShared() || distant.total == 0 && near.isShared()
}

// congestionSample counts congested links.
type congestionSample struct {
	linkCount
	// commonEnds holds the nodes that are an end of every congested link.
	commonEnds []*state.Node
}

func (s *congestionSample) addLink(a, b *state.Node, isCongested bool) {
	if isCongested && s.bad == 0 {
		s.commonEnds = []*state.Node{a, b}
	} else if isCongested {
		s.commonEnds = slices.DeleteFunc(s.commonEnds, func(end *state.Node) bool { return end != a && end != b })
	}
	s.linkCount = s.add(isCongested)
}

// isShared is false if the fault of one node explains the sample. In a small cluster, that node is an end of most links.
func (s *congestionSample) isShared() bool {
	return s.isMostlyBad() && (len(s.commonEnds) == 0 || s.bad == s.total)
}

// isCongested reports whether the link has stalled recently, or both of its ends have the delay of a saturated node.
func (h *View) isCongested(a, b *state.Node) bool {
	return h.reportsCongested(a, b) || h.reportsCongested(b, a) ||
		min(h.GetSustainedDelay(a), h.GetSustainedDelay(b)) >= saturatedDelayFactor*h.policy.SlowNodeDelay
}

// getsAnswers reports whether n has no evidence that peer has failed or is cut off.
func (h *View) getsAnswers(n, peer *state.Node) bool {
	return !h.ReportsUnreachable(n, peer) || h.reportsCongested(n, peer)
}

func (h *View) reportsCongested(n, peer *state.Node) bool {
	return slices.Contains(h.GetReport(n).GetCongestedPeers(), peer.Info.Node)
}

func sharesFailureDomain(a, b *state.Node) bool {
	return a.Info.Zone == b.Info.Zone && (a.Info.Zone != "" || a.Rack != "" && a.Rack == b.Rack)
}
