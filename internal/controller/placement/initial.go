package placement

import (
	"math"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

// copysetsPerNode gives a node about twice as many peers, over which its partitions fail over and are repaired.
const copysetsPerNode = 4

// PlaceInitial assigns partitions to nodes, of which at least CopyCount are eligible. The result is in the order of
// partitions, and balancing finds nothing to change in it.
func PlaceInitial(nodes []Node, partitions []routing.Partition) []Partition {
	c := NewCluster(nodes, nil)
	copysetCount := min(len(partitions), c.eligible.Len()*copysetsPerNode/CopyCount)
	for copyset := range copysetCount {
		members := c.chooseCopyset()
		// Striding puts neighboring hash ranges on different copysets.
		for index := copyset; index < len(partitions); index += copysetCount {
			c.addToCopyset(partitions[index], members)
		}
	}
	c.balanceFully()
	result := make([]Partition, len(partitions))
	for index, id := range partitions {
		result[index] = Partition{ID: id, Members: getIDs(c.partitionByID[id].members)}
	}
	return result
}

func (c *Cluster) chooseCopyset() (members [CopyCount]*node) {
	for index := range members {
		members[index] = c.findMember(vacancy{kept: members[:index]})
	}
	return members
}

func (c *Cluster) addToCopyset(id routing.Partition, members [CopyCount]*node) {
	owner := findLeastOwner(members)
	c.addPartition(Partition{ID: id, Members: getIDs(members)})
	c.partitionByID[id].handOver(owner)
	for _, member := range members {
		c.setCopyCount(member, member.copyCount+1)
	}
}

func getIDs(members [CopyCount]*node) (result [CopyCount]ids.Node) {
	for index, member := range members {
		result[index] = member.ID
	}
	return result
}

// balanceFully repeats each kind of balancing until it finds no move.
func (c *Cluster) balanceFully() {
	for _, balance := range []func(int) []Move{c.RestoreDiversity, c.BalanceCopies, c.BalanceOwners} {
		for hasMoved := true; hasMoved; hasMoved = len(balance(math.MaxInt)) > 0 {
			for _, p := range c.partitions {
				p.IsMovable = true
			}
		}
	}
}
