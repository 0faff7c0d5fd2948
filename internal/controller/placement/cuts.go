package placement

import (
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
)

// countCuts returns the number of others whose link to n is known not to work.
func countCuts(n *node, others ...*node) int {
	cutCount := 0
	for _, other := range others {
		if n.listsCutPeer(other) || other.listsCutPeer(n) {
			cutCount++
		}
	}
	return cutCount
}

func (n *node) listsCutPeer(peer *node) bool {
	_, exists := slices.BinarySearch(n.CutPeers, peer.ID)
	return exists
}

// canBalanceTo reports whether balancing may give n a copy of p, or its ownership.
func (p *partition) canBalanceTo(n *node) bool {
	return n.IsEligible && countCuts(n, p.members[:]...) == 0
}

// IgnoreCutsOf lets balancing choose an owner that does not reach a member in one of zones.
func (c *Cluster) IgnoreCutsOf(zones []string) {
	isIgnored := func(id ids.Node) bool { return slices.Contains(zones, c.nodesByID[id].Zone) }
	for _, n := range c.nodes {
		if n.CutPeers = slices.DeleteFunc(n.CutPeers, isIgnored); isIgnored(n.ID) {
			n.CutPeers = nil
		}
	}
}
