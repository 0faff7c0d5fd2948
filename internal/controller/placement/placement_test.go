package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

// newNodes puts nodesPerMachine consecutive nodes on each machine, and the machines in the racks in turn.
func newNodes(count, rackCount, nodesPerMachine int) []Node {
	nodes := make([]Node, count)
	for index := range nodes {
		machine := index / nodesPerMachine
		nodes[index] = Node{ID: ids.Node(index + 1), Rack: fmt.Sprint(machine % rackCount), Machine: fmt.Sprint(machine), IsEligible: true}
	}
	return nodes
}

func newMovableCluster(nodes []Node, partitions []Partition) *Cluster {
	for index := range partitions {
		partitions[index].IsMovable = true
	}
	return NewCluster(nodes, partitions)
}

// getSpread returns the lowest and highest value among the nodes.
func getSpread(c *Cluster, getValue func(*node) int) (lowest, highest int) {
	lowest = math.MaxInt
	for _, n := range c.nodes {
		lowest, highest = min(lowest, getValue(n)), max(highest, getValue(n))
	}
	return lowest, highest
}

func getCopyCount(n *node) int  { return len(n.partitions) }
func getOwnerCount(n *node) int { return n.ownerCount }
func getPeerCount(n *node) int  { return len(n.listPeers()) }

func expectNoMoves(t *testing.T, c *Cluster) {
	t.Helper()
	if moves := slices.Concat(c.RestoreDiversity(1), c.BalanceCopies(1), c.BalanceOwners(1)); len(moves) > 0 {
		t.Errorf("moves %v, expected none", moves)
	}
}

func TestInitialPlacementIsEvenAndDiverse(t *testing.T) {
	for _, shape := range []struct{ nodeCount, rackCount, nodesPerMachine, partitionCount, expectedConflict int }{
		{3, 3, 1, 1, 0}, {3, 3, 1, 16, 0}, {3, 1, 3, 16, 51}, {4, 2, 1, 16, 1}, {5, 5, 1, 7, 0}, {6, 3, 1, 64, 0}, {12, 1, 4, 64, 3},
		{48, 8, 1, 16, 0}, {48, 8, 1, 512, 0}, {50, 7, 1, 512, 0}, {400, 1, 40, 1600, 3}, {4000, 10, 4, 16384, 0},
	} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			nodes := newNodes(shape.nodeCount, shape.rackCount, shape.nodesPerMachine)
			c := newMovableCluster(nodes, PlaceInitial(nodes, routing.Layout(shape.partitionCount).Roots()))
			for _, p := range c.partitions {
				if conflict := getTotalConflict(p.members[:]); conflict != shape.expectedConflict {
					t.Fatalf("members %v have conflict %d, expected %d", p.Members, conflict, shape.expectedConflict)
				}
			}
			for name, getValue := range map[string]func(*node) int{"copies": getCopyCount, "owners": getOwnerCount} {
				if lowest, highest := getSpread(c, getValue); highest-lowest > 1 {
					t.Errorf("%s range from %d to %d, expected a difference of at most 1", name, lowest, highest)
				}
			}
			lowest, highest := getSpread(c, getPeerCount)
			t.Logf("%d to %d peers", lowest, highest)
			if highest > 16 || shape.partitionCount >= 512 && lowest < 4 {
				t.Errorf("peer counts range from %d to %d, expected 4 to 16", lowest, highest)
			}
			expectNoMoves(t, c)
		})
	}
}

func TestBalancingConvergesOnRandomClusters(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := newNodes(3+random.IntN(40), 1, 1)
		rackCount := 1 + random.IntN(6)
		for index := range nodes {
			nodes[index].Rack = fmt.Sprint(random.IntN(1 + random.IntN(rackCount)))
		}
		oldNodes := nodes[:3+random.IntN(len(nodes)-2)]
		c := newMovableCluster(nodes, PlaceInitial(oldNodes, routing.Layout(1+random.IntN(100)).Roots()))
		c.balanceFully()
		for _, p := range c.partitions {
			members := p.members[:]
			if getTotalConflict(members) != c.getMinConflict(CopyCount) {
				t.Fatalf("seed %d: members %v have conflict %d, expected %d", seed, getIDs(p.members), getTotalConflict(members), c.getMinConflict(CopyCount))
			}
		}
		for _, a := range c.nodes {
			for _, b := range c.nodes {
				if a.rack == b.rack && getCopyCount(a) > getCopyCount(b)+1 {
					t.Fatalf("seed %d: nodes %d and %d of one rack hold %d and %d copies", seed, a.ID, b.ID, getCopyCount(a), getCopyCount(b))
				}
			}
		}
		expectNoMoves(t, c)
	}
}

func TestOwnershipPassesAlongAChain(t *testing.T) {
	nodes := newNodes(5, 5, 1)
	nodes[3].IsEligible, nodes[4].IsEligible = false, false
	c := newMovableCluster(nodes, []Partition{
		{ID: 1, Members: [CopyCount]ids.Node{1, 2, 4}}, {ID: 2, Members: [CopyCount]ids.Node{1, 4, 5}},
		{ID: 3, Members: [CopyCount]ids.Node{2, 3, 4}},
	})
	expected := []Move{{Partition: 3, Owner: 3}, {Partition: 1, Owner: 2}}
	if moves := c.BalanceOwners(10); !slices.Equal(moves, expected) {
		t.Fatalf("moves %v, expected %v", moves, expected)
	}
}

func TestReplaceNeedsAnotherEligibleNode(t *testing.T) {
	nodes := newNodes(4, 4, 1)
	partitions := []Partition{{ID: 1, Members: [CopyCount]ids.Node{1, 2, 3}}}
	if move, _ := NewCluster(nodes, partitions).Replace(1, 1, Constraints{}); move != (Move{Partition: 1, From: 1, To: 4, Owner: 4}) {
		t.Errorf("move %v, expected node 4 to replace the owner", move)
	}
	nodes[3].IsEligible = false
	if move, _ := NewCluster(nodes, partitions).Replace(1, 1, Constraints{}); move.To != 0 {
		t.Errorf("move %v, expected none", move)
	}
}

func BenchmarkPlaceInitial(b *testing.B) {
	for _, nodeCount := range []int{1000, 4000} {
		b.Run(fmt.Sprintf("nodes=%d", nodeCount), func(b *testing.B) {
			nodes, roots := newNodes(nodeCount, 10, 4), routing.Layout(nodeCount*16384/4000).Roots()
			for b.Loop() {
				PlaceInitial(nodes, roots)
			}
		})
	}
}
