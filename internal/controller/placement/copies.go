package placement

import "math"

// BalanceCopies returns up to limit moves, each from the fullest node that can give a copy to the emptiest that can
// take it. A move needs a difference of two copies and adds no conflict, so repeated calls converge.
func (c *Cluster) BalanceCopies(limit int) []Move {
	sources := newTree(hasFewerCopies)
	for _, n := range c.nodes {
		sources.Set(n)
	}
	var moves []Move
	for len(moves) < limit && sources.Len() > 0 {
		source, _ := sources.PopMax()
		p, destination := c.findCopyMove(source)
		if p == nil {
			continue
		}
		sources.Delete(destination)
		moves = append(moves, c.moveCopy(p, source, destination))
		sources.Set(source)
	}
	return moves
}

// findCopyMove tries the emptiest nodes, and then the emptiest in the rack of source, which rarely add a conflict.
func (c *Cluster) findCopyMove(source *node) (p *partition, destination *node) {
	triedCount := 0
	try := func(n *node) bool {
		if n.copyCount > source.copyCount-2 {
			return false
		}
		p, destination = chooseCopy(source, n), n
		triedCount++
		return p == nil && triedCount%candidateCount != 0
	}
	c.eligible.Scan(try)
	if p == nil && triedCount == candidateCount {
		c.eligibleByRack.Ascend(&node{rack: source.rack, copyCount: -1}, func(n *node) bool {
			return n.rack == source.rack && try(n)
		})
	}
	return p, destination
}

// chooseCopy returns the partition of source whose move to destination costs least in peers, or nil if none can move.
// Among those, it prefers one whose move also evens out the owners.
func chooseCopy(source, destination *node) *partition {
	const ownerCost = 0.001
	shouldMoveOwner := source.ownerCount > destination.ownerCount+1
	var best *partition
	bestCost := math.Inf(1)
	for _, p := range source.partitions {
		if !p.canMove(source, destination) {
			continue
		}
		cost := p.getMoveCost(source, destination)
		if (p.members[0] == source) != shouldMoveOwner {
			cost += ownerCost
		}
		if cost < bestCost {
			best, bestCost = p, cost
		}
	}
	return best
}
