package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
)

// A bad link does not show which end has the fault. The view blames a node or a zone if most of its links are bad,
// and the links that avoid it work. See journal/health-view.md.

const attributionInterval = 250 * time.Millisecond

// linkCount counts a set of links, and the bad ones among them.
type linkCount struct{ total, bad int }

func (c linkCount) add(isBad bool) linkCount {
	return linkCount{c.total + 1, c.bad + state.CountIf(isBad)}
}

func (c linkCount) isMostlyBad() bool { return 2*c.bad > c.total }

// attribution is one analysis of the links between the nodes that report.
type attribution struct {
	*View
	meanRate float64
	// zonePairs counts the links between two zones, under both orders of their names.
	zonePairs map[[2]string]linkCount
	// isOutlierInZone holds the nodes whose bad links are no evidence against another node, or against a zone.
	isOutlierInZone map[*state.Node]bool
}

// AttributeLinkFaults marks the nodes as slow to which bad links have pointed for SilenceTimeout. It returns the newly marked ones.
func (h *View) AttributeLinkFaults() (marked []*state.Node) {
	now := h.clock.Now()
	if now < h.attributedAt+attributionInterval || h.policy.DisablesBalancing {
		return nil
	}
	h.attributedAt = now
	symptoms := map[*state.Node]string{}
	if suspects := h.listEndsOfBadLinks(); len(suspects) == 0 {
		h.BadLinks.Stop()
	} else {
		h.BadLinks.Start(now)
		a := &attribution{View: h, meanRate: h.getMeanRequestRate(), zonePairs: map[[2]string]linkCount{}}
		a.findOutliersInZones(suspects)
		for _, n := range suspects {
			if a.isNodeAtFault(n) {
				symptoms[n] = "its links are slow or lose packets"
			}
		}
		if zone := a.findZoneAtFault(); zone != "" {
			clear(symptoms) // The zone's links explain those of the other nodes.
			for _, n := range h.ListZone(zone) {
				symptoms[n] = "the links of its zone " + zone + " are slow, cut or lose packets"
			}
		} else if 3*len(symptoms) > h.CountNodesInService() {
			clear(symptoms)
		}
	}
	for _, n := range h.Nodes {
		health := h.GetHealth(n)
		switch {
		case symptoms[n] == "":
			health.blame.Stop()
		case health.IsSlow:
			h.noteSymptom(n, symptoms[n])
		case h.isAmidCongestion(n):
			health.blame.Stop()
		case now-health.blame.Start(now) >= h.policy.SilenceTimeout:
			h.noteSymptom(n, symptoms[n])
			marked = append(marked, n)
		}
	}
	if len(marked) > 0 {
		h.endProbationOfOtherZones(marked[0].Info.Zone)
	}
	h.endProbationsAfterZoneLoss()
	return marked
}

// listEndsOfBadLinks returns the reporting nodes with a link to another such node that is down, slow or lossy.
func (h *View) listEndsOfBadLinks() (ends []*state.Node) {
	isListed := map[*state.Node]bool{}
	addLink := func(n *state.Node, peerID uint32) {
		if peer := h.FindNode(peerID); peer != nil && h.HasRecentReport(n) && h.HasRecentReport(peer) {
			for _, end := range [...]*state.Node{n, peer} {
				if !isListed[end] {
					isListed[end], ends = true, append(ends, end)
				}
			}
		}
	}
	for _, n := range h.Nodes {
		for _, id := range h.GetReport(n).GetUnreachablePeers() {
			addLink(n, id)
		}
		for _, link := range h.GetReport(n).GetLinks() {
			if h.isSlow(link) || isLossy(link) {
				addLink(n, link.Peer)
			}
		}
	}
	return ends
}

// isExplainedByLoad reports whether the load of either end can have degraded their link.
// Once an end is slow, the load that it has shed is no explanation.
func (a *attribution) isExplainedByLoad(n, peer *state.Node) bool {
	isLoaded := func(end *state.Node) bool { return a.IsOverloaded(end) || a.hasUnprovenLoad(end, a.meanRate) }
	return !a.GetHealth(n).IsSlow && !a.GetHealth(peer).IsSlow && (isLoaded(n) || isLoaded(peer))
}

func (a *attribution) isLinkBad(n, peer *state.Node) bool {
	link := a.GetLink(n, peer)
	return link == LinkDown || link == LinkDegraded && !a.isExplainedByLoad(n, peer)
}

func (a *attribution) countLinks(n *state.Node) (links linkCount) {
	for _, peer := range a.listReportingPeers(n) {
		links = links.add(a.isLinkBad(n, peer))
	}
	return links
}

// findOutliersInZones selects the suspects whose links are all bad, while at least half of their zone's nodes have mostly good ones.
func (a *attribution) findOutliersInZones(suspects []*state.Node) {
	a.isOutlierInZone = map[*state.Node]bool{}
	isSoundByZone := map[string]bool{}
	for _, n := range suspects {
		zone := n.Info.Zone
		if links := a.countLinks(n); zone == "" || links.total < 2 || links.bad < links.total {
			continue
		}
		if _, isKnown := isSoundByZone[zone]; !isKnown {
			isSoundByZone[zone] = !a.holdsForMostOf(zone, func(other *state.Node) bool {
				links := a.countLinks(other)
				return !a.HasRecentReport(other) || 2*links.bad >= links.total
			})
		}
		a.isOutlierInZone[n] = isSoundByZone[zone]
	}
}

// isNodeAtFault reports whether most links of n are degraded or lose its packets, while
// two thirds of the other links of those peers are up.
// A link that is down needs no attribution: it concerns only the partitions that use it.
func (a *attribution) isNodeAtFault(n *state.Node) bool {
	var own, others linkCount
	for _, peer := range a.listReportingPeers(n) {
		isBad := (a.GetLink(n, peer) == LinkDegraded || isLossy(a.findLinkReport(peer, n))) && !a.isExplainedByLoad(n, peer)
		if own = own.add(isBad); !isBad {
			continue
		}
		for _, other := range a.listReportingPeers(peer) {
			if other != n && !a.isOutlierInZone[other] && !a.isOutlierInZone[peer] {
				others = others.add(a.GetLink(peer, other) != LinkUp || isLossy(a.findLinkReport(peer, other)))
			}
		}
	}
	return own.isMostlyBad() && own.total > 1 && others.total > 0 && 3*others.bad <= others.total
}

// findZoneAtFault returns the zone that is an end of every bad pair of zones, or "". Both ends qualify if only one pair
// is bad. It then prefers a zone that is slow already, so that owners move once, and next the one with fewer nodes.
func (a *attribution) findZoneAtFault() string {
	nodeCounts, nodeCount := map[string]int{}, 0
	for _, n := range a.Nodes {
		if n.Info.Zone == "" || !a.HasRecentReport(n) {
			continue
		}
		nodeCounts[n.Info.Zone]++
		nodeCount++
		for _, peer := range a.listReportingPeers(n) {
			if pair := [2]string{n.Info.Zone, peer.Info.Zone}; pair[1] != pair[0] && pair[1] != "" &&
				!a.isOutlierInZone[n] && !a.isOutlierInZone[peer] {
				a.zonePairs[pair] = a.zonePairs[pair].add(a.isLinkBad(n, peer))
			}
		}
	}
	zones := slices.DeleteFunc(slices.Sorted(maps.Keys(nodeCounts)), func(zone string) bool {
		return 2*nodeCounts[zone] >= nodeCount || !a.coversBadPairs(zone)
	})
	if len(zones) == 0 {
		return ""
	}
	return slices.MinFunc(zones, func(x, y string) int {
		return cmp.Or(state.CountIf(a.IsZoneSlow(y))-state.CountIf(a.IsZoneSlow(x)), a.countBadLinks(y)-a.countBadLinks(x),
			nodeCounts[x]-nodeCounts[y])
	})
}

// countBadLinks counts those of zone outside its bad pairs. They show early that a second pair is about to be bad.
func (a *attribution) countBadLinks(zone string) (count int) {
	for pair, links := range a.zonePairs {
		if pair[0] == zone && !links.isMostlyBad() && 4*links.bad > links.total {
			count += links.bad
		}
	}
	return count
}

// coversBadPairs reports whether zone is in a bad pair, and the other zones have pairs, none of which is bad.
func (a *attribution) coversBadPairs(zone string) bool {
	var own, others linkCount
	for pair, links := range a.zonePairs {
		if slices.Contains(pair[:], zone) {
			own = own.add(links.isMostlyBad())
		} else {
			others = others.add(links.isMostlyBad())
		}
	}
	return own.bad > 0 && others.total > 0 && others.bad == 0
}
