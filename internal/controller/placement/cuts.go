package placement

import "slices"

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
