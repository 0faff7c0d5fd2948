// Package placement decides which nodes hold and own each partition. It is pure and deterministic: a Cluster is a
// model, and each method returns moves after applying them to that model.
package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tidwall/btree"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

// CopyCount is the number of members of a partition.
const CopyCount = 3

// Node describes a storage node.
type Node struct {
	ID                  ids.Node
	Zone, Rack, Machine string
	// IsEligible is set if the node may receive copies and ownership.
	IsEligible bool
	// FallbackRank, unless it is 0, lets a node that is not eligible take a repair that no eligible one can. The lowest goes first.
	FallbackRank int
	// IsExpected is set if the node is not eligible or has a cut, but probably not for long.
	IsExpected bool
	// OwnerLimit, unless it is 0, is the owner count up to which handovers may bring the node.
	OwnerLimit int
	// ReplicaLoad is the rate of the reads that the node serves as a replica.
	ReplicaLoad float64
	// IsBusy is set if the node has had too much load for long enough that it may shed some.
	IsBusy bool
	// CutPeers lists, in ascending order, the running nodes that this one is known not to reach.
	CutPeers []ids.Node
	// FreeSpace bounds the sum of the copies that the node may receive.
	FreeSpace Size
}

// Size is an amount of a node's quotas.
type Size struct{ MemoryBytes, DiskBytes int64 }

// Add returns the sum of s and other.
func (s Size) Add(other Size) Size {
	return Size{s.MemoryBytes + other.MemoryBytes, s.DiskBytes + other.DiskBytes}
}

// Subtract returns s less other.
func (s Size) Subtract(other Size) Size { return s.Add(Size{-other.MemoryBytes, -other.DiskBytes}) }

// FitsIn reports whether s is at most free, in which a negative number counts as 0.
func (s Size) FitsIn(free Size) bool {
	return s.MemoryBytes <= max(free.MemoryBytes, 0) && s.DiskBytes <= max(free.DiskBytes, 0)
}

func (n *node) hasSpace(size Size) bool { return size.FitsIn(n.FreeSpace) }

// Partition describes where a partition is, or will be once its current change is done.
type Partition struct {
	ID routing.Partition
	// Members starts with the owner.
	Members [CopyCount]ids.Node
	// IsMovable is set if balancing may change the partition.
	IsMovable bool
	// IsPinned restricts that to the replicas' moves of RestoreDiversity.
	IsPinned bool
	// Load is the rate of the requests that its owner serves.
	Load float64
	Size Size
}

// Move is a change of one partition.
type Move struct {
	Partition routing.Partition
	// To replaces the member From. Both are 0 if only the owner changes.
	From, To ids.Node
	// Owner is 0 if the owner stays.
	Owner ids.Node
}

type node struct {
	Node
	// zone, rack and machine number the failure domains. Racks of different zones differ, whatever their names.
	zone, rack, machine int
	copyCount           int
	// rank orders nodes with equal copy counts. It is a hash of the ID and that count, so that the same nodes do not
	// end up together again and again.
	rank       uint64
	partitions []*partition
	// peers caches listPeers.
	peers      []peer
	ownerCount int
	load       float64
}

type partition struct {
	Partition
	members [CopyCount]*node
}

// Cluster is a model of the nodes and their partitions.
type Cluster struct {
	// MinLoad is the load of a node up to which load affects no decision.
	MinLoad float64

	nodes         []*node
	nodesByID     map[ids.Node]*node
	partitions    []*partition
	partitionByID map[routing.Partition]*partition
	// eligible holds the eligible nodes by rising copy count, and eligibleByRack holds them by rack first.
	eligible, eligibleByRack *btree.BTreeG[*node]
	// These count the eligible nodes of each failure domain that has one.
	eligibleCountsByZone, eligibleCountsByRack, eligibleCountsByMachine map[int]int
	fallbackNodes, expectedNodes                                        []*node
}

// NewCluster returns a model. nodes must include every member of partitions.
func NewCluster(nodes []Node, partitions []Partition) *Cluster {
	c := &Cluster{
		nodesByID:     make(map[ids.Node]*node, len(nodes)),
		partitionByID: make(map[routing.Partition]*partition, len(partitions)),
		eligible:      newTree(hasFewerCopies),
		eligibleByRack: newTree(func(a, b *node) bool {
			return a.rack < b.rack || a.rack == b.rack && hasFewerCopies(a, b)
		}),
	}
	c.addNodes(nodes)
	for _, description := range partitions {
		c.addPartition(description)
	}
	for _, n := range c.nodes {
		c.setCopyCount(n, len(n.partitions))
	}
	return c
}

func newTree(less func(a, b *node) bool) *btree.BTreeG[*node] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

func hasFewerCopies(a, b *node) bool {
	return cmp.Or(cmp.Compare(a.copyCount, b.copyCount), cmp.Compare(a.rank, b.rank), compareIDs(a, b)) < 0
}

func (c *Cluster) addNodes(nodes []Node) {
	zones, racks, machines := map[string]int{}, map[[2]string]int{}, map[string]int{}
	c.eligibleCountsByZone, c.eligibleCountsByRack, c.eligibleCountsByMachine = map[int]int{}, map[int]int{}, map[int]int{}
	hasAllZones := !slices.ContainsFunc(nodes, func(n Node) bool { return n.IsEligible && n.Zone == "" })
	for index, description := range nodes {
		// A node without a zone shares none, so a rolling restart that adds the zones moves no copy needlessly.
		n := &node{Node: description, zone: -1 - index, machine: -1 - index}
		if n.Zone != "" {
			n.zone = internName(zones, n.Zone)
		}
		rackName := [2]string{n.Rack}
		if hasAllZones {
			rackName[1] = n.Zone
		}
		n.rack = internName(racks, rackName)
		n.load = n.ReplicaLoad
		if n.Machine != "" {
			n.machine = internName(machines, n.Machine)
		}
		if n.IsEligible {
			c.eligibleCountsByZone[n.zone]++
			c.eligibleCountsByRack[n.rack]++
			c.eligibleCountsByMachine[n.machine]++
		}
		if n.FallbackRank != 0 {
			c.fallbackNodes = append(c.fallbackNodes, n)
		}
		if n.IsExpected {
			c.expectedNodes = append(c.expectedNodes, n)
		}
		c.nodes = append(c.nodes, n)
		c.nodesByID[n.ID] = n
	}
}

func internName[Name comparable](numbers map[Name]int, name Name) int {
	number, exists := numbers[name]
	if !exists {
		number = len(numbers)
		numbers[name] = number
	}
	return number
}

func (c *Cluster) newPartition(description Partition) *partition {
	p := &partition{Partition: description}
	for index, id := range p.Members {
		p.members[index] = c.nodesByID[id]
	}
	return p
}

// addPartition leaves the members' copy counts to the caller.
func (c *Cluster) addPartition(description Partition) {
	p := c.newPartition(description)
	for _, member := range p.members {
		member.partitions = append(member.partitions, p)
	}
	p.invalidatePeers()
	p.countOwner(1)
	c.partitions = append(c.partitions, p)
	c.partitionByID[p.ID] = p
}

func (c *Cluster) setCopyCount(n *node, copyCount int) {
	c.eligible.Delete(n)
	c.eligibleByRack.Delete(n)
	n.copyCount, n.rank = copyCount, rand.NewPCG(uint64(n.ID), uint64(copyCount)).Uint64()
	if n.IsEligible {
		c.eligible.Set(n)
		c.eligibleByRack.Set(n)
	}
}

func (p *partition) countOwner(sign int) {
	p.members[0].ownerCount += sign
	p.members[0].load += float64(sign) * p.Load
}

func (p *partition) canBalance() bool { return p.IsMovable && !p.IsPinned }

func (p *partition) hasMember(n *node) bool { return slices.Contains(p.members[:], n) }

// getOtherMembers returns the members except n, which is one of them.
func (p *partition) getOtherMembers(n *node) [CopyCount - 1]*node {
	index := slices.Index(p.members[:], n)
	return [...]*node{p.members[(index+1)%CopyCount], p.members[(index+2)%CopyCount]}
}

// handOver makes the member owner the owner of p.
func (p *partition) handOver(owner *node) Move {
	p.countOwner(-1)
	index := slices.Index(p.members[:], owner)
	p.members[0], p.members[index] = owner, p.members[0]
	p.countOwner(1)
	p.IsMovable = false
	return Move{Partition: p.ID, Owner: owner.ID}
}

// moveCopy replaces the member from by to. If from was the owner, the eligible member that owns least succeeds it.
func (c *Cluster) moveCopy(p *partition, from, to *node) Move {
	index := slices.Index(p.members[:], from)
	p.countOwner(-1)
	p.members[index], from.peers = to, nil
	p.invalidatePeers()
	to.FreeSpace = to.FreeSpace.Subtract(p.Size)
	from.partitions = slices.DeleteFunc(from.partitions, func(other *partition) bool { return other == p })
	to.partitions = append(to.partitions, p)
	c.setCopyCount(from, from.copyCount-1)
	c.setCopyCount(to, to.copyCount+1)
	move := Move{Partition: p.ID, From: from.ID, To: to.ID}
	owner := p.members[0]
	if index == 0 {
		owner = findLeastOwner(p.members)
		move.Owner = owner.ID
	}
	p.countOwner(1)
	p.handOver(owner)
	return move
}

// findLeastOwner returns the eligible member that has the fewest cuts to the others, and then owns the fewest partitions.
// members[0] is eligible, and wins a tie.
func findLeastOwner(members [CopyCount]*node) *node {
	best := members[0]
	for _, member := range members[1:] {
		cutDifference := countCuts(member, members[:]...) - countCuts(best, members[:]...)
		if member.IsEligible && cmp.Or(cutDifference, member.ownerCount-best.ownerCount) < 0 {
			best = member
		}
	}
	return best
}

func (n *node) mayOwnMore() bool { return n.OwnerLimit == 0 || n.ownerCount < n.OwnerLimit }
