package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

// zonedCluster rebuilds its model for each step, as the planner does.
type zonedCluster struct {
	*Cluster
	descriptions []Node
	moveCount    int
}

func newZonedNodes(count int) []Node {
	nodes := newNodes(count, 1, 1)
	for index := range nodes {
		nodes[index].Zone = fmt.Sprint("z", index%3)
	}
	return nodes
}

func newZonedCluster(nodeCount, partitionCount int) *zonedCluster {
	nodes := newZonedNodes(nodeCount)
	return &zonedCluster{Cluster: newMovableCluster(nodes, PlaceInitial(nodes, routing.Layout(partitionCount).Roots())), descriptions: nodes}
}

func (c *zonedCluster) rebuild() {
	var partitions []Partition
	for _, p := range c.partitions {
		partitions = append(partitions, Partition{ID: p.ID, Members: getIDs(p.members)})
	}
	c.Cluster = newMovableCluster(c.descriptions, partitions)
}

// setNodes makes the first nodeCount nodes eligible, except those of lostZone. It evicts the others, and balances.
func (c *zonedCluster) setNodes(nodeCount int, lostZone string) {
	c.descriptions, c.moveCount = newZonedNodes(max(nodeCount, len(c.descriptions))), 0
	for index := range c.descriptions {
		c.descriptions[index].IsEligible = index < nodeCount && c.descriptions[index].Zone != lostZone
	}
	c.rebuild()
	for _, p := range c.partitions {
		for _, member := range p.members {
			if !member.IsEligible {
				c.Replace(p.ID, member.ID, Constraints{})
				c.moveCount++
			}
		}
	}
	for _, balance := range []func(*Cluster, int) []Move{
		(*Cluster).RestoreDiversity, (*Cluster).BalanceCopies, (*Cluster).ReducePeers, (*Cluster).BalanceOwners,
	} {
		for moves := []Move{{}}; len(moves) > 0; {
			c.rebuild()
			moves = balance(c.Cluster, math.MaxInt)
			c.moveCount += len(slices.DeleteFunc(slices.Clone(moves), func(move Move) bool { return move.To == 0 }))
		}
	}
}

func (c *zonedCluster) countPairs() (count int) {
	for _, n := range c.nodes {
		count += getPeerCount(n)
	}
	return count / 2
}

// getMostOwnedAfterLoss fails each partition of a zone over to the replica that owns least, and returns the worst result.
func (c *zonedCluster) getMostOwnedAfterLoss() (highest int) {
	for _, zone := range []string{"z0", "z1", "z2"} {
		counts := map[*node]int{}
		for _, p := range c.partitions {
			if owner := p.members[0]; owner.Zone == zone {
				counts[slices.MinFunc(p.members[1:], func(a, b *node) int { return a.ownerCount + counts[a] - b.ownerCount - counts[b] })]++
			}
		}
		for n, count := range counts {
			highest = max(highest, n.ownerCount+count)
		}
	}
	return highest
}

func TestPlacementReturnsToFewPeersAndEvenFailovers(t *testing.T) {
	for _, shape := range []struct{ nodeCount, partitionCount int }{{12, 128}, {48, 512}, {240, 2048}} {
		c := newZonedCluster(shape.nodeCount, shape.partitionCount)
		maxPairCount := c.countPairs() * 23 / 20
		maxOwnedCount := 1.25 * math.Ceil(1.5*float64(shape.partitionCount)/float64(shape.nodeCount))
		check := func(step string) {
			t.Logf("%+v, %s: %d moves, %d pairs, %d owned after a loss", shape, step, c.moveCount, c.countPairs(), c.getMostOwnedAfterLoss())
			if c.countPairs() > maxPairCount || float64(c.getMostOwnedAfterLoss()) > maxOwnedCount {
				t.Errorf("%+v, %s: expected at most %d pairs and %.0f owned", shape, step, maxPairCount, maxOwnedCount)
			}
			for _, p := range c.partitions {
				if getTotalConflict(p.members[:]) >= zoneConflict {
					t.Fatalf("%+v, %s: members %v share a zone", shape, step, getIDs(p.members))
				}
			}
		}
		check("start")
		for _, zone := range []string{"z0", "z1", "z2"} {
			c.setNodes(shape.nodeCount, zone)
			c.setNodes(shape.nodeCount, "")
			check("return of " + zone)
		}
		for _, otherCount := range []int{2 * shape.nodeCount, shape.nodeCount - 3, shape.nodeCount + 6} {
			c.setNodes(otherCount, "")
			c.setNodes(shape.nodeCount, "")
			check(fmt.Sprint("return from ", otherCount, " nodes"))
		}
	}
}

func TestAddingZonesNodeByNodeMovesNoCopyOfDistinctRacks(t *testing.T) {
	nodes := newNodes(12, 3, 1)
	partitions := PlaceInitial(nodes, routing.Layout(64).Roots())
	for index := range nodes {
		nodes[index].Zone = "z" + nodes[index].Rack
		expectNoMoves(t, newMovableCluster(nodes, partitions))
	}
}

func TestReplaceSkipsANodeWithoutSpace(t *testing.T) {
	nodes := newNodes(5, 5, 1)
	nodes[3].FreeSpace, nodes[4].FreeSpace = Size{MemoryBytes: 99, DiskBytes: 1000}, Size{MemoryBytes: 150, DiskBytes: 1000}
	size, members := Size{MemoryBytes: 100, DiskBytes: 100}, [CopyCount]ids.Node{1, 2, 3}
	c := NewCluster(nodes, []Partition{{ID: 1, Members: members, Size: size}, {ID: 2, Members: members, Size: size}})
	if move, _ := c.Replace(1, 3, Constraints{}); move.To != 5 {
		t.Errorf("move %v, expected one to node 5", move)
	}
	if move, _ := c.Replace(2, 3, Constraints{}); move.To != 0 {
		t.Errorf("move %v, expected none", move)
	}
}

func TestRepairFindsItsZoneWhileAnotherHasNoEligibleNode(t *testing.T) {
	nodes := []Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "b"}, {ID: 3, Zone: "c"}, {ID: 4, Zone: "a", IsEligible: true}, {ID: 5, Zone: "b"}, {ID: 6, Zone: "c"}}
	for len(nodes) < 6+2*candidateCount {
		nodes = append(nodes, Node{ID: ids.Node(len(nodes) + 1), Zone: "c", IsEligible: true})
	}
	partitions := []Partition{{ID: 1, Members: [CopyCount]ids.Node{2, 1, 3}}, {ID: 2, Members: [CopyCount]ids.Node{4, 5, 6}}}
	if move, _ := NewCluster(nodes, partitions).Replace(1, 1, Constraints{IsRepair: true}); move.To != 4 {
		t.Errorf("move %+v, expected one to node 4, although the nodes of zone c have fewer copies", move)
	}
}
