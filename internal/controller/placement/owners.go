package placement

import "cmp"

// BalanceOwners returns handovers that even out the owner counts, and stops once it has limit of them.
// Where no replica of a node's partitions owns too few, it passes ownership along a chain of nodes.
// It makes no node busy in the sense of BalanceLoad.
func (c *Cluster) BalanceOwners(limit int) []Move {
	if c.eligible.Len() == 0 {
		return nil
	}
	fairCount := (len(c.partitions) + c.eligible.Len() - 1) / c.eligible.Len()
	sources := newTree(func(a, b *node) bool { return cmp.Or(cmp.Compare(a.ownerCount, b.ownerCount), compareIDs(a, b)) < 0 })
	for _, n := range c.nodes {
		sources.Set(n)
	}
	var moves []Move
	isDeadEnd, limits := map[*node]bool{}, c.getLoadLimits()
	for len(moves) < limit && sources.Len() > 0 {
		source, _ := sources.PopMax()
		sink, arrivals := findOwnerChain(source, min(source.ownerCount-2, fairCount-1), limits, isDeadEnd)
		if sink == nil {
			continue
		}
		sources.Delete(sink)
		for receiver := sink; receiver != source; {
			p := arrivals[receiver]
			giver := p.members[0]
			moves = append(moves, p.handOver(receiver))
			receiver = giver
		}
		sources.Set(source)
	}
	return moves
}

// findOwnerChain searches breadth-first for an eligible node that owns at most maxCount partitions. arrivals maps each
// visited node to the partition that it would receive. After a failure, the visited nodes are dead ends for every later
// search, because maxCount never rises.
func findOwnerChain(
	source *node, maxCount int, limits loadLimits, isDeadEnd map[*node]bool,
) (sink *node, arrivals map[*node]*partition) {
	if isDeadEnd[source] || maxCount < 0 {
		return nil, nil
	}
	arrivals = map[*node]*partition{source: nil}
	queue := []*node{source}
	for index := 0; index < len(queue) && sink == nil; index++ {
		for _, p := range queue[index].partitions {
			if !p.canBalance() || p.members[0] != queue[index] {
				continue
			}
			for _, replica := range p.members[1:] {
				_, isVisited := arrivals[replica]
				if isVisited || !p.canBalanceTo(replica) || isDeadEnd[replica] || !limits.hasRoom(replica, p) {
					continue
				}
				arrivals[replica] = p
				queue = append(queue, replica)
				if replica.ownerCount <= maxCount && replica.mayOwnMore() && (sink == nil || replica.ownerCount < sink.ownerCount) {
					sink = replica
				}
			}
		}
	}
	if sink == nil {
		for _, n := range queue {
			isDeadEnd[n] = true
		}
	}
	return sink, arrivals
}
