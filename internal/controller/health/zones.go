package health

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/state"
)

// ListZones returns the zones of the nodes that are not removed, in ascending order.
func (h *View) ListZones() (zones []string) {
	for _, n := range h.Nodes {
		if zone := n.Info.Zone; zone != "" && !n.Info.IsRemoved && !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	slices.Sort(zones)
	return zones
}

// ListZone returns the nodes of zone that are not removed.
func (h *View) ListZone(zone string) (nodes []*state.Node) {
	for _, n := range h.Nodes {
		if n.Info.Zone == zone && !n.Info.IsRemoved {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// holdsForMostOf ignores the nodes that are out of service or whose drain has ended, unless zone has no others.
func (h *View) holdsForMostOf(zone string, condition func(*state.Node) bool) bool {
	nodes := slices.DeleteFunc(h.ListZone(zone), func(n *state.Node) bool { return !h.IsInService(n) || n.IsDraining && len(n.Partitions) == 0 })
	if len(nodes) == 0 {
		nodes = h.ListZone(zone)
	}
	return 2*state.CountFunc(nodes, condition) > len(nodes)
}

// IsZoneSlow reports whether most nodes of zone are marked as slow.
func (h *View) IsZoneSlow(zone string) bool {
	return h.holdsForMostOf(zone, func(n *state.Node) bool { return h.GetHealth(n).IsSlow })
}

// IsZoneDown reports whether most nodes of zone do not work.
func (h *View) IsZoneDown(zone string) bool {
	return h.holdsForMostOf(zone, func(n *state.Node) bool { return h.IsSilent(n) || h.IsStalled(n) || h.IsReportedUnreachable(n) })
}

// ListImpairedZones returns the zones that are down or slow, and hold a copy.
func (h *View) ListImpairedZones() []string {
	return slices.DeleteFunc(h.ListZones(), func(zone string) bool {
		return !h.IsZoneDown(zone) && !h.IsZoneSlow(zone) ||
			!slices.ContainsFunc(h.ListZone(zone), func(n *state.Node) bool { return len(n.Partitions) > 0 })
	})
}

// endProbationOfOtherZones lets a zone that has recovered take owners again if slowZone is slow now.
// Otherwise one zone would get them all.
func (h *View) endProbationOfOtherZones(slowZone string) {
	if slowZone == "" || !h.IsZoneSlow(slowZone) {
		return
	}
	for _, n := range h.Nodes {
		if n.Info.Zone != slowZone && h.GetHealth(n).IsSlow && !h.HasSymptom(n) {
			h.endProbation(n)
		}
	}
}

// endProbationsAfterZoneLoss lets a zone that has recovered take owners again while another is down, which may have
// been the true end of a cut between the two. Later marks stay, because a node can be slow only under load.
func (h *View) endProbationsAfterZoneLoss() {
	if !slices.ContainsFunc(h.ListImpairedZones(), h.IsZoneDown) {
		h.zoneOutage.Stop()
		return
	}
	// A new leader learns of the earlier marks with the first reports.
	markDeadline := h.zoneOutage.Start(h.clock.Now()) + h.policy.SilenceTimeout
	for _, zone := range h.ListZones() {
		if !h.IsZoneSlow(zone) {
			continue
		}
		for _, n := range h.ListZone(zone) {
			if health := h.GetHealth(n); health.IsSlow && h.HasRecentReport(n) && !h.HasSymptom(n) && health.DetectedAt <= markDeadline {
				h.endProbation(n)
			}
		}
	}
}
