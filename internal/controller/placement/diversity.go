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
	return countPairs(c.rackCount) + zoneConflict*countPairs(c.zoneCount) + machineConflict*countPairs(c.machineCount)
}

// vacancy describes the search for a member that joins kept.
type vacancy struct {
	kept []*node
	// replaced is nil for a new copyset, which prefers nodes that are not peers yet.
	replaced *node
	// requiredPeers must reach the member, unless no other is eligible.
	requiredPeers []*node
	size          Size
	// excludedZone, unless it is empty, has no candidate.
	excludedZone string
}

// findMember returns the best eligible node with space for v, or nil. It minimizes, in this order: the cuts to
// requiredPeers, the conflict, the cuts to kept, the copies beyond an even share, the cost in peers, and the copy count.
func (c *Cluster) findMember(v vacancy) *node {
	kept := v.kept
	var best *node
	var bestScore [6]float64
	consider := func(n *node) {
		if !n.IsEligible || n == v.replaced || slices.Contains(kept, n) || !n.hasSpace(v.size) ||
			v.excludedZone != "" && n.Zone == v.excludedZone {
			return
		}
		excessCount, peerCost := max(n.copyCount+1-c.getEvenCopyCount(n), 0), getJoinCost(n, kept, 1)
		if v.replaced == nil {
			excessCount, peerCost = n.copyCount, -peerCost
		}
		score := [...]float64{
			float64(countCuts(n, v.requiredPeers...)), float64(getConflict(n, kept)), float64(countCuts(n, kept...)),
			float64(excessCount), peerCost, float64(n.copyCount),
		}
		if best == nil || slices.Compare(score[:], bestScore[:]) < 0 {
			best, bestScore = n, score
		}
	}
	minConflict := max(c.getMinConflict(len(kept)+1)-getTotalConflict(kept), 0)
	scannedCount := 0
	c.eligible.Scan(func(n *node) bool {
		consider(n)
		scannedCount++
		return best == nil || slices.Compare(bestScore[:3], []float64{0, float64(minConflict), 0}) > 0 || scannedCount < candidateCount
	})
	if v.replaced != nil {
		for _, peer := range slices.Concat(kept[0].listPeers(), kept[1].listPeers()) {
			consider(peer.node)
		}
	}
	return best
}

// getEvenCopyCount returns the copies that the eligible node n holds at least once the cluster is balanced.
func (c *Cluster) getEvenCopyCount(n *node) int {
	if c.zoneCount == CopyCount {
		return len(c.partitions) / c.eligibleCountsByZone[n.zone]
	}
	return CopyCount * len(c.partitions) / c.eligible.Len()
}

// Replace moves the copy of a partition off the member from, to a node outside excludedZone unless that is empty.
// It returns false if no node can take it. A node that the owner does not reach is the last candidate.
func (c *Cluster) Replace(id routing.Partition, from ids.Node, excludedZone string) (Move, bool) {
	p, source := c.partitionByID[id], c.nodesByID[from]
	kept := p.getOtherMembers(source)
	destination := c.findMember(vacancy{kept[:], source, p.members[:1], p.Size, excludedZone})
	if destination == nil {
		return Move{}, false
	}
	return c.moveCopy(p, source, destination), true
}

// FindReplacement returns the node that should take the place of from among members, or 0. It leaves the model unchanged.
func (c *Cluster) FindReplacement(members [CopyCount]ids.Node, from ids.Node) ids.Node {
	source := c.nodesByID[from]
	kept := c.newPartition(Partition{Members: members}).getOtherMembers(source)
	if destination := c.findMember(vacancy{kept: kept[:], replaced: source}); destination != nil {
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
