package placement

import (
	"cmp"
	"math"
	"slices"
)

// Two nodes that share a partition exchange messages, and each further peer makes a node's batches smaller.
// Placement therefore lowers a cost that is concave in the number of partitions that each pair shares.
// See journal/zones.md.
const (
	// maxPeerCount is the number of peers above which ReducePeers exchanges a node's copies.
	maxPeerCount = 3 * copysetsPerNode
	// pairCost is the cost of a pair beside the square root of its count, and minExchangeGain what an exchange must save.
	pairCost, minExchangeGain = 2, 0.25
)

// peer is a node that shares sharedCount partitions with another.
type peer struct {
	*node
	sharedCount int
}

// listPeers returns the peers of n by ascending ID. The result is valid until the next change of the model.
func (n *node) listPeers() []peer {
	if n.peers == nil {
		for _, p := range n.partitions {
			for _, member := range p.getOtherMembers(n) {
				index, exists := n.findPeer(member)
				if !exists {
					n.peers = slices.Insert(n.peers, index, peer{node: member})
				}
				n.peers[index].sharedCount++
			}
		}
	}
	return n.peers
}

func (n *node) findPeer(other *node) (index int, exists bool) {
	return slices.BinarySearchFunc(n.peers, other, func(p peer, other *node) int { return compareIDs(p.node, other) })
}

// countShared returns the number of partitions of which both n and other are members.
func (n *node) countShared(other *node) int {
	n.listPeers()
	if index, exists := n.findPeer(other); exists {
		return n.peers[index].sharedCount
	}
	return 0
}

func (p *partition) invalidatePeers() {
	for _, member := range p.members {
		member.peers = nil
	}
}

func getPairCost(sharedCount int) float64 {
	return float64(min(sharedCount, 1))*pairCost + math.Sqrt(float64(sharedCount))
}

// getJoinCost returns the rise of the cost if n shares changeCount more partitions with each of kept.
func getJoinCost(n *node, kept []*node, changeCount int) (cost float64) {
	for _, member := range kept {
		sharedCount := member.countShared(n)
		cost += getPairCost(sharedCount+changeCount) - getPairCost(sharedCount)
	}
	return cost
}

// getMoveCost returns the rise of the cost if to replaces the member from.
func (p *partition) getMoveCost(from, to *node) float64 {
	kept := p.getOtherMembers(from)
	return getJoinCost(to, kept[:], 1) + getJoinCost(from, kept[:], -1)
}

// canMove reports whether balancing may replace the member from by to.
func (p *partition) canMove(from, to *node) bool {
	kept := p.getOtherMembers(from)
	return p.canBalance() && !p.hasMember(to) && p.canBalanceTo(to) && to.hasSpace(p.Size) &&
		getConflict(to, kept[:]) <= getConflict(from, kept[:])
}

// ReducePeers returns up to limit moves, in pairs. In each, a node with too many peers exchanges a copy with another node,
// so all copy counts stay. Each pair lowers the cost, so repeated calls converge. No node takes part in two pairs.
func (c *Cluster) ReducePeers(limit int) (moves []Move) {
	isBusy := map[*node]bool{}
	for _, n := range c.nodes {
		if len(moves)+2 > limit {
			break
		}
		if isBusy[n] || !n.IsEligible || len(n.listPeers()) <= maxPeerCount {
			continue
		}
		if best := findExchange(n, isBusy); best.given != nil {
			for _, member := range slices.Concat(best.given.members[:], best.taken.members[:]) {
				isBusy[member] = true
			}
			moves = append(moves, c.moveCopy(best.given, best.giver, best.partner), c.moveCopy(best.taken, best.partner, best.giver))
		}
	}
	return moves
}

// exchange moves given from giver to partner, and taken the other way.
type exchange struct {
	giver, partner *node
	given, taken   *partition
	cost           float64
}

// findExchange returns the best exchange that concerns a partition of n, or one without partitions.
func findExchange(n *node, isBusy map[*node]bool) exchange {
	best := exchange{cost: -minExchangeGain}
	isFree := func(p *partition) bool {
		return !slices.ContainsFunc(p.members[:], func(member *node) bool { return isBusy[member] })
	}
	for _, given := range listDistinctCopysets(n, isFree) {
		kept := given.getOtherMembers(n)
		for _, partner := range slices.Concat(kept[0].listPeers(), kept[1].listPeers()) {
			if !given.canMove(n, partner.node) || given.getMoveCost(n, partner.node) >= 0 {
				continue
			}
			for _, taken := range listDistinctCopysets(partner.node, isFree) {
				if !taken.canMove(partner.node, n) {
					continue
				}
				if cost := getExchangeCost(n, partner.node, given, taken); cost < best.cost {
					best = exchange{n, partner.node, given, taken, cost}
				}
			}
		}
	}
	return best
}

// getExchangeCost omits a member of both partitions, whose pairs stay as they are.
func getExchangeCost(giver, partner *node, given, taken *partition) float64 {
	getCost := func(p, other *partition, from, to *node) float64 {
		kept := p.getOtherMembers(from)
		changed := slices.DeleteFunc(kept[:], other.hasMember)
		return getJoinCost(to, changed, 1) + getJoinCost(from, changed, -1)
	}
	return getCost(given, taken, giver, partner) + getCost(taken, given, partner, giver)
}

// listDistinctCopysets returns one movable and accepted partition of n for each set of members.
func listDistinctCopysets(n *node, isAccepted func(*partition) bool) (partitions []*partition) {
	for _, p := range n.partitions {
		if p.canBalance() && isAccepted(p) && !slices.ContainsFunc(partitions, p.hasSameMembers) {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

func (p *partition) hasSameMembers(other *partition) bool {
	return p.hasMember(other.members[0]) && p.hasMember(other.members[1]) && p.hasMember(other.members[2])
}

func compareIDs(a, b *node) int { return cmp.Compare(a.ID, b.ID) }
