package health

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// LinkState is an element of the link matrix, which the reports of a link's two ends determine.
type LinkState uint8

const (
	// LinkUnknown is the state of a link between two silent nodes.
	LinkUnknown LinkState = iota
	// LinkUp is the state of a link against which there is no evidence.
	LinkUp
	// LinkDegraded is the state of a link that works, but is slower than its baseline or loses packets.
	LinkDegraded
	// LinkDown is the state of a link that an end reports as unreachable, or that leads to a removed node.
	LinkDown
)

// A direction of a link is lossy from minLostCount lost heartbeats, if they are minLossPercent of those sent.
const minLostCount, minLossPercent = 2, 2

// GetLink returns the state of the link between two different nodes.
func (h *View) GetLink(a, b *state.Node) LinkState {
	switch {
	case a.Info.IsRemoved || b.Info.IsRemoved || h.ReportsUnreachable(a, b) || h.ReportsUnreachable(b, a):
		return LinkDown
	case h.isDegraded(h.findLinkReport(a, b), h.findLinkReport(b, a)):
		return LinkDegraded
	case h.IsSilent(a) && h.IsSilent(b):
		return LinkUnknown
	default:
		return LinkUp
	}
}

// IsCut reports whether there is evidence against the link between two different nodes, or none can come.
func (h *View) IsCut(a, b *state.Node) bool {
	link := h.GetLink(a, b)
	return link == LinkDown || link == LinkUnknown
}

// ReportsUnreachable reports whether n currently says that it cannot reach peer.
func (h *View) ReportsUnreachable(n, peer *state.Node) bool {
	return h.GetReport(n) != nil && listsUnreachable(h.GetReport(n), peer.Info.Node) && !h.IsSilent(n)
}

// findLinkReport returns what n currently says of the packets from peer, or nil.
func (h *View) findLinkReport(n, peer *state.Node) *wire.LinkReport {
	for _, link := range h.GetReport(n).GetLinks() {
		if link.Peer == peer.Info.Node && !h.IsSilent(n) {
			return link
		}
	}
	return nil
}

// isDegraded takes the reports of a link's two ends.
func (h *View) isDegraded(a, b *wire.LinkReport) bool {
	return h.isSlow(a) || h.isSlow(b) || hasNetworkLoss(a, b) || hasNetworkLoss(b, a)
}

// hasNetworkLoss reports whether link is lossy, and a busy receiver does not explain that.
func hasNetworkLoss(link, reverse *wire.LinkReport) bool {
	return isLossy(link) && (link.IsNetworkLoss || reverse.GetLostCount() > 0)
}

func (h *View) isSlow(link *wire.LinkReport) bool {
	return time.Duration(link.GetExcessDelayUs())*time.Microsecond >= h.policy.SlowNodeDelay
}

func isLossy(link *wire.LinkReport) bool {
	return link.GetLostCount() >= minLostCount && 100*link.LostCount >= minLossPercent*link.ExpectedCount
}

// listReportingPeers returns the nodes that share a partition with n and have a recent report.
func (h *View) listReportingPeers(n *state.Node) (peers []*state.Node) {
	for _, p := range n.Partitions {
		for _, id := range p.GetLatestEpoch().Members {
			if peer := h.GetNode(id); peer != n && !slices.Contains(peers, peer) && h.HasRecentReport(peer) {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}
