package placement

import (
	"cmp"
	"slices"
)

// The ratios are relative to the mean load of the eligible nodes. See journal/hot-keys.md.
const (
	// BusyRatio is the load above which a node starts to shed partitions.
	BusyRatio = 1.25
	// targetRatio is the load at which it stops, and up to which BalanceOwners adds partitions.
	// It is below BusyRatio, so neither rule undoes the other.
	targetRatio = 1.1
	// maxReceiverShare bounds the receiver's load after a handover, relative to the busy node's before it.
	maxReceiverShare = 0.9
	// idleRatio is the load, relative to the mean of the partitions, up to which only owner counts place a partition.
	idleRatio = 0.1
)

// loadLimits holds the loads that the ratios stand for in one cluster.
type loadLimits struct{ busy, target, idle float64 }

func (c *Cluster) getLoadLimits() loadLimits {
	totalLoad := 0.0
	for _, n := range c.nodes {
		totalLoad += n.load
	}
	meanLoad := max(totalLoad/float64(max(c.eligible.Len(), 1)), c.MinLoad/targetRatio)
	return loadLimits{BusyRatio * meanLoad, targetRatio * meanLoad, idleRatio * totalLoad / float64(max(len(c.partitions), 1))}
}

// hasRoom reports whether the load of receiver allows it to own p for the sake of even owner counts.
func (l loadLimits) hasRoom(receiver *node, p *partition) bool {
	return p.Load <= l.idle || receiver.load+p.Load <= l.target
}

// BalanceLoad returns up to limit handovers that relieve the nodes which have IsBusy, and whose load confirms that.
func (c *Cluster) BalanceLoad(limit int) []Move {
	limits := c.getLoadLimits()
	busyNodes := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.IsBusy || n.load <= limits.busy })
	slices.SortStableFunc(busyNodes, func(a, b *node) int { return cmp.Compare(b.load, a.load) })
	var moves []Move
	for _, busy := range busyNodes {
		for len(moves) < limit && busy.load > limits.target {
			p, receiver := findBestHandover(busy, limits)
			if p == nil {
				break
			}
			moves = append(moves, p.handOver(receiver))
		}
	}
	return moves
}

// findBestHandover returns the handover from busy that lowers the sum of the squared loads most, or nil.
func findBestHandover(busy *node, limits loadLimits) (best *partition, receiver *node) {
	bestGain := 0.0
	for _, p := range busy.partitions {
		if !p.canBalance() || p.members[0] != busy || p.Load <= limits.idle {
			continue
		}
		for _, replica := range p.members[1:] {
			newLoad := replica.load + p.Load
			gain := p.Load * (busy.load - newLoad)
			if p.canBalanceTo(replica) && replica.mayOwnMore() && newLoad <= maxReceiverShare*busy.load && gain > bestGain {
				best, receiver, bestGain = p, replica, gain
			}
		}
	}
	return best, receiver
}
