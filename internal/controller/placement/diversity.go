package placement

import (
	"cmp"
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// zoneConflict outweighs all three pairs of members sharing a rack, and machineConflict all of them sharing both.
	zoneConflict, machineConflict = 4, 16
	// candidateCount is the number of least-loaded nodes that a search compares.
	candidateCount = 16
	// maxFailedSearches bounds RestoreDiversity where racks and machines cannot both be distinct.
	maxFailedSearches = 64
)

// getConflict returns the penalty for n sharing a partition with others: 1 a rack, and more a zone or a machine.
func getConflict(n *node, others []*node) int {
	conflict := 0
	for _, other := range others {
		if n.rack == other.rack {
			conflict++
		}
		if n.zone == other.zone {
			conflict += zoneConflict
		}
		if n.machine == other.machine {
			conflict += machineConflict
		}
	}
	return conflict
}

func getTotalConflict(members []*node) int {
	conflict := 0
	for index, member := range members {
		conflict += getConflict(member, members[:index])
	}
	return conflict
}

// getMinConflict returns a lower bound on the total conflict of memberCount eligible nodes.
func (c *Cluster) getMinConflict(memberCount int) int {
	countPairs := func(domainCount int) int {
		if domainCount <= 1 {
			return memberCount * (memberCount - 1) / 2
		}
		return max(memberCount-domainCount, 0)
	}
	return countPairs(len(c.eligibleCountsByRack)) + zoneConflict*countPairs(len(c.eligibleCountsByZone)) +
		machineConflict*countPairs(len(c.eligibleCountsByMachine))
}

// getMinAddedConflict returns a lower bound on the conflict of an eligible node with kept, which need not be eligible.
func (c *Cluster) getMinAddedConflict(kept []*node) int {
	countPairs := func(eligibleCounts map[int]int, getDomain func(*node) int) int {
		if len(eligibleCounts) > len(kept) {
			return 0
		}
		minCount := len(kept)
		for domain := range eligibleCounts {
			count := 0
			for _, member := range kept {
				if getDomain(member) == domain {
					count++
				}
			}
			minCount = min(minCount, count)
		}
		return minCount
	}
	return countPairs(c.eligibleCountsByRack, func(n *node) int { return n.rack }) +
		zoneConflict*countPairs(c.eligibleCountsByZone, func(n *node) int { return n.zone }) +
		machineConflict*countPairs(c.eligibleCountsByMachine, func(n *node) int { return n.machine })
}

// Constraints restricts the node that replaces a member.
type Constraints struct {
	// ExcludedZone, unless it is empty, has no candidate.
	ExcludedZone string
	// UnreachableZone, unless it is empty, has only nodes that count as cut from the owner.
	UnreachableZone string
	// IsRepair is set if the member does not work. Nodes with a FallbackRank are then candidates, and no node is waited for.
	IsRepair bool
}

// vacancy describes the search for a member that joins kept.
type vacancy struct {
	kept []*node
	// replaced is nil for a new copyset, which prefers nodes that are not peers yet.
	replaced *node
	// requiredPeers must reach the member, unless no other is eligible.
	requiredPeers []*node
	size          Size
	Constraints
}

// admits reports whether n could fill v if it were eligible.
func (v *vacancy) admits(n *node) bool {
	return n != v.replaced && !slices.Contains(v.kept, n) && n.hasSpace(v.size) && (v.ExcludedZone == "" || n.Zone != v.ExcludedZone)
}

// findMember returns the best eligible node with space for v, or nil. It minimizes, in this order: the cuts to requiredPeers,
// the FallbackRank, the conflict, the cuts to kept, the copies beyond an even share, the cost in peers, and the copy count.
func (c *Cluster) findMember(v vacancy) *node {
	kept := v.kept
	var best *node
	var bestScore [7]float64
	consider := func(n *node) {
		if !n.IsEligible && (!v.IsRepair || n.FallbackRank == 0) || !v.admits(n) {
			return
		}
		cutCount := countCuts(n, v.requiredPeers...)
		if v.UnreachableZone != "" && n.Zone == v.UnreachableZone {
			cutCount = max(cutCount, 1)
		}
		excessCount, peerCost := max(n.copyCount+1-c.getEvenCopyCount(n), 0), getJoinCost(n, kept, 1)
		if v.replaced == nil {
			excessCount, peerCost = n.copyCount, -peerCost
		}
		score := [...]float64{
			float64(cutCount), float64(n.FallbackRank), float64(getConflict(n, kept)), float64(countCuts(n, kept...)),
			float64(excessCount), peerCost, float64(n.copyCount),
		}
		if best == nil || slices.Compare(score[:], bestScore[:]) < 0 {
			best, bestScore = n, score
		}
	}
	minConflict := c.getMinAddedConflict(kept)
	scannedCount := 0
	c.eligible.Scan(func(n *node) bool {
		consider(n)
		scannedCount++
		return best == nil || slices.Compare(bestScore[:4], []float64{0, 0, float64(minConflict), 0}) > 0 || scannedCount < candidateCount
	})
	if v.replaced != nil {
		for _, peer := range slices.Concat(kept[0].listPeers(), kept[1].listPeers()) {
			consider(peer.node)
		}
	}
	for _, n := range c.fallbackNodes {
		consider(n)
	}
	return best
}

// getEvenCopyCount returns the copies that n holds at least once the cluster is balanced.
func (c *Cluster) getEvenCopyCount(n *node) int {
	switch {
	case !n.IsEligible:
		return 0
	case len(c.eligibleCountsByZone) == CopyCount:
		return len(c.partitions) / c.eligibleCountsByZone[n.zone]
	default:
		return CopyCount * len(c.partitions) / c.eligible.Len()
	}
}

// Replace moves the copy of a partition off the member from. A node that the owner does not reach is the last candidate.
// move.To is 0 if no node can take the copy, or if the move waits for expected, which would keep the copies further apart.
func (c *Cluster) Replace(id routing.Partition, from ids.Node, constraints Constraints) (move Move, expected ids.Node) {
	p, source := c.partitionByID[id], c.nodesByID[from]
	kept := p.getOtherMembers(source)
	v := vacancy{kept[:], source, p.members[:1], p.Size, constraints}
	destination := c.findMember(v)
	if destination == nil {
		return Move{}, 0
	}
	for _, n := range c.expectedNodes {
		if !v.IsRepair && getConflict(n, v.kept) < getConflict(destination, v.kept) && v.admits(n) {
			return Move{}, n.ID
		}
	}
	return c.moveCopy(p, source, destination), 0
}

// FindReplacement returns the node that should take the place of from among members, or 0. It leaves the model unchanged.
func (c *Cluster) FindReplacement(members [CopyCount]ids.Node, from ids.Node) ids.Node {
	source := c.nodesByID[from]
	kept := c.newPartition(Partition{Members: members}).getOtherMembers(source)
	if destination := c.findMember(vacancy{kept: kept[:], replaced: source, Constraints: Constraints{IsRepair: true}}); destination != nil {
		return destination.ID
	}
	return 0
}

// ChooseReplaced returns the first of members whose replacement by to leaves the least conflict.
func (c *Cluster) ChooseReplaced(members [CopyCount]ids.Node, to ids.Node) ids.Node {
	p, destination := c.newPartition(Partition{Members: members}), c.nodesByID[to]
	return slices.MinFunc(p.members[:], func(a, b *node) int {
		return cmp.Compare(p.getConflictAfter(a, destination), p.getConflictAfter(b, destination))
	}).ID
}

// getConflictAfter returns the total conflict of p if to replaced from.
func (p *partition) getConflictAfter(from, to *node) int {
	kept := p.getOtherMembers(from)
	return getTotalConflict(kept[:]) + getConflict(to, kept[:])
}

// RestoreDiversity returns up to limit moves that separate copies which needlessly share a rack or a machine.
func (c *Cluster) RestoreDiversity(limit int) []Move {
	var moves []Move
	minConflict, failedCount := c.getMinConflict(CopyCount), 0
	for _, p := range c.partitions {
		if len(moves) == limit || failedCount == maxFailedSearches {
			break
		}
		if !p.IsMovable || getTotalConflict(p.members[:]) <= minConflict {
			continue
		}
		if from, to := c.findDiverseReplacement(p); to != nil {
			moves = append(moves, c.moveCopy(p, from, to))
		} else {
			failedCount++
		}
	}
	return moves
}

// findDiverseReplacement returns the replacement that lowers the conflict of p most, or nils.
func (c *Cluster) findDiverseReplacement(p *partition) (from, to *node) {
	bestConflict := getTotalConflict(p.members[:])
	for _, member := range p.members {
		kept := p.getOtherMembers(member)
		if getConflict(member, kept[:]) == 0 || p.IsPinned && member == p.members[0] {
			continue
		}
		candidate := c.findMember(vacancy{kept: kept[:], replaced: member, requiredPeers: p.members[:], size: p.Size})
		if candidate == nil || !p.canBalanceTo(candidate) {
			continue
		}
		conflict := p.getConflictAfter(member, candidate)
		if conflict < bestConflict || conflict == bestConflict && from != nil && c.isBetterMove(p, member, candidate, from, to) {
			from, to, bestConflict = member, candidate, conflict
		}
	}
	return from, to
}

// isBetterMove compares two moves of p. It prefers one that leaves its source an even share, then the lower cost in peers,
// and then the fuller source.
func (c *Cluster) isBetterMove(p *partition, from, to, otherFrom, otherTo *node) bool {
	getDeficit := func(n *node) int { return max(CopyCount*len(c.partitions)/c.eligible.Len()+1-n.copyCount, 0) }
	return cmp.Or(getDeficit(from)-getDeficit(otherFrom), cmp.Compare(p.getMoveCost(from, to), p.getMoveCost(otherFrom, otherTo)),
		otherFrom.copyCount-from.copyCount) < 0
}
