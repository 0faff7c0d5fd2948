package fsm

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// recoverController replaces both machines by those of a new group, as `epochkv controller recover` does.
func (c *modelCluster) recoverController() {
	identity, policy := c.leader.Identity, *c.leader.policy
	identity.GroupGeneration, identity.InitialVersion = identity.GroupGeneration+1, c.leader.ClusterVersion
	identity.AwaitsRestore = c.leader.Restore != nil
	c.leader, c.follower, c.index = c.newMachine(identity, policy), c.newMachine(identity, policy), 0
	c.leader.SetGroup(true, "leader", nil)
}

// takeSnapshotForMajorityLoss returns a function that loses the whole state, whatever it is by then.
func (c *modelCluster) takeSnapshotForMajorityLoss() (loseState func()) { return c.recoverController }

// runForEachLoss runs test with a rollback that nobody notices, and with a new group.
func runForEachLoss(t *testing.T, test func(t *testing.T, takeSnapshot func(*modelCluster) func())) {
	t.Run("old images", func(t *testing.T) { test(t, (*modelCluster).takeSnapshot) })
	t.Run("new group", func(t *testing.T) { test(t, (*modelCluster).takeSnapshotForMajorityLoss) })
}

func (c *modelCluster) describeRegistry() string {
	var text strings.Builder
	for _, n := range c.nodes {
		if record := c.leader.NodesByName[n.name]; record != nil {
			fmt.Fprintf(&text, "%s: ID %d, draining %t, removed %t, lost %t\n",
				n.name, record.Info.Node, record.IsDraining, record.Info.IsRemoved, record.IsLost)
		}
	}
	return text.String()
}

func TestLostRegistryChangesAreAdopted(t *testing.T) {
	for name, change := range map[string]func(c *modelCluster, spare *modelNode){
		"restart":  func(_ *modelCluster, spare *modelNode) { spare.start() },
		"new node": func(c *modelCluster, _ *modelNode) { c.addNodes(1, 1) },
		"drain":    func(c *modelCluster, spare *modelNode) { c.mustCall(newDrain(spare, true)) },
		"lost declaration": func(c *modelCluster, spare *modelNode) {
			spare.kill()
			c.run(3 * time.Second)
			c.mustCall(newRemoval(spare, true, false))
		},
		"move to a node that is down": func(c *modelCluster, _ *modelNode) {
			c.addNodes(1, 1)
			c.run(time.Second)
			added := c.nodes[len(c.nodes)-1]
			c.mustCall(newMove(c.getPartition(1), added))
			c.waitUntilHealthy(5 * time.Second)
			added.kill()
		},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restarts %t", name, restarts), func(t *testing.T) {
				runForEachLoss(t, func(t *testing.T, takeSnapshot func(*modelCluster) func()) {
					c := newSinglePartitionCluster(t, 4)
					rollBack := takeSnapshot(c)
					change(c, c.findNonMember(c.getPartition(1)))
					c.run(3 * time.Second)
					expected := c.describeRegistry()
					rollBack()
					for _, n := range c.nodes {
						if restarts && n.isRunning {
							n.start()
						}
					}
					c.run(4 * time.Second)
					if actual := c.describeRegistry(); actual != expected {
						t.Errorf("registry:\n%sexpected:\n%s", actual, expected)
					}
					for _, n := range c.nodes {
						if n.isRunning && !c.leader.leader.health.CanLead(c.leader.GetNode(n.id)) {
							t.Errorf("the reports of %s do not count", n.name)
						}
					}
					c.waitUntilServed(time.Second)
				})
			})
		}
	}
}

func TestLostEndOfADrainIsAdopted(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	spare := c.findNonMember(c.getPartition(1))
	c.mustCall(newDrain(spare, true))
	rollBack := c.takeSnapshot()
	c.mustCall(newDrain(spare, false))
	c.run(time.Second)
	rollBack()
	if c.run(2 * time.Second); c.leader.GetNode(spare.id).IsDraining {
		t.Errorf("%s is draining, expected the later end of its drain to count", spare.name)
	}
}

func TestNodeIDIsNotReusedWhileItsProcessRuns(t *testing.T) {
	runForEachLoss(t, func(t *testing.T, takeSnapshot func(*modelCluster) func()) {
		c := newSinglePartitionCluster(t, 3)
		rollBack := takeSnapshot(c)
		c.addNodes(1, 1)
		c.run(time.Second)
		rollBack()
		c.addNodes(1, 1)
		unregistered, added := c.nodes[3], c.nodes[4]
		unregistered.isPaused = true
		c.waitUntil(5*time.Second, "the registration", func() bool { return added.incarnation != 0 })
		unregistered.isPaused = false
		if c.run(2 * time.Second); added.id == unregistered.id || c.leader.GetStats().UpNodeCount != 5 {
			t.Fatalf("registry:\n%sexpected five nodes that are up, with different IDs", c.describeRegistry())
		}
	})
}

func TestIncarnationIsNotRepeatedAlthoughNoNodeShowsTheLoss(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	for _, n := range c.nodes {
		n.kill()
	}
	c.run(5 * time.Second)
	c.changeLeader()
	rollBack, n := c.takeSnapshot(), c.nodes[0]
	issued := map[uint64]bool{}
	for range 20 {
		n.restartEmpty()
		c.waitUntil(5*time.Second, "the registration", func() bool { return n.incarnation != 0 })
		if issued[n.incarnation] {
			t.Fatalf("incarnation %d was issued twice", n.incarnation)
		}
		issued[n.incarnation] = true
		n.kill()
		rollBack()
	}
}

func TestNodeWithAnEmptyDiskKeepsItsIDFromClusterVersion3(t *testing.T) {
	c := newRegisteredVersion3Cluster(t, 3)
	c.expectVersionAfterRaise(ids.MaxClusterVersion, ids.MaxClusterVersion, "every process is upgraded")
	c.leader.PermitPlacement()
	c.run(5 * time.Second)
	emptied, id := c.nodes[0], c.nodes[0].id
	c.recoverController()
	emptied.restartEmpty()
	if c.waitUntilHealthy(10 * time.Second); emptied.id != id || len(c.leader.Nodes) != 3 {
		t.Errorf("registry:\n%sexpected three nodes, and ID %d for %s", c.describeRegistry(), id, emptied.name)
	}
}

func TestLostRaiseOfTheClusterVersionIsRepeated(t *testing.T) {
	c := newVersion4Cluster(t, 3)
	rollBack := c.takeSnapshot()
	c.restartWithVersion(ids.MaxClusterVersion, c.nodes...)
	c.expectVersionAfterRaise(ids.MaxClusterVersion, ids.MaxClusterVersion, "every process is upgraded")
	c.run(2 * time.Second)
	c.nodes[0].kill()
	rollBack()
	if c.run(5 * time.Second); c.follower.ClusterVersion != ids.MaxClusterVersion || c.leader.GetStats().UpNodeCount != 2 {
		t.Errorf("cluster version %d and registry:\n%sexpected version %d and two nodes that are up",
			c.follower.ClusterVersion, c.describeRegistry(), ids.MaxClusterVersion)
	}
	if c.follower.Doubt == 0 {
		t.Error("the doubt is 0, expected that the repeated raise has raised one")
	}
}

func TestRestartMarkerIsNotProvenByAPeersAccount(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	stopped := c.nodes[0]
	stopped.kill()
	c.recoverController()
	c.run(3 * time.Second)
	stopped.start()
	if c.run(time.Second); c.leader.GetNode(stopped.id).PreviousIncarnation != 0 {
		t.Errorf("record %v, expected no previous incarnation: a peer can have missed a later one", c.leader.GetNode(stopped.id).NodeRecord)
	}
}

func TestRecoveredControllerRemovesNoNodeWhileItsMapIsIncomplete(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 7, rackCount: 7, partitionCount: 2})
	p, owner, first, second := c.getMembers()
	for _, n := range []*modelNode{owner, first, second} {
		n.kill()
	}
	c.recoverController()
	c.run(3 * time.Second)
	c.expectProblem("map_incomplete", "start the nodes")
	c.expectRejection(newRemoval(owner, false, false), "the map lacks")
	if status := c.leader.leader.status.getClusterStatus(); status.IsHealthy {
		t.Errorf("status %v is healthy without partition %d", status, p.Info.Partition)
	}
	owner.start()
	first.start()
	c.waitUntil(5*time.Second, "a complete map", c.leader.IsMapComplete)
	c.waitUntilServed(5 * time.Second)
}

func TestNodeWhoseNameHasAnotherIDIsRejected(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	for expected, register := range map[string]*wire.Register{
		"an earlier node": {Name: c.nodes[0].name, Stored: &wire.NodeInfo{Node: 1}},
		"the same hash":   {Name: "n9", Stored: &wire.NodeInfo{Node: c.nodes[0].id}},
	} {
		register.MaxClusterVersion = uint32(ids.MaxClusterVersion)
		before := c.describeRegistry()
		reply := c.exchange(c.leader, &wire.Envelope{Register: register}).GetRegisterReply()
		c.commit(state.Encode(&wire.Command{Registrations: []*wire.Registration{{Register: register}}}))
		if !strings.Contains(reply.GetError(), expected) || c.describeRegistry() != before || len(c.leader.Nodes) != 3 {
			t.Errorf("%v: reply %v, expected no change and an error that contains %q", register, reply, expected)
		}
	}
}

func TestNodeIsAheadOfTheMapUntilItsLostMoveIsAdopted(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	rollBack, added := c.takeSnapshot(), c.findNonMember(c.getPartition(1))
	c.moveToNonMember(1)
	rollBack()
	for _, isAhead := range []bool{true, false} {
		c.holdsProposals = isAhead
		c.run(1500 * time.Millisecond)
		status := c.mustCall(&wire.AdminRequest{ListNodes: &wire.ListNodesRequest{Name: added.name}}).Nodes[0]
		if status.IsAheadOfMap != isAhead || (status.CopyCount == 0) != isAhead {
			t.Fatalf("status %v, expected is_ahead_of_map %t, and a listed copy only afterwards", status, isAhead)
		}
	}
}

func TestNodeThatWasChallengedWithALostIncarnationRegisters(t *testing.T) {
	runForEachLoss(t, func(t *testing.T, takeSnapshot func(*modelCluster) func()) {
		c := newSinglePartitionCluster(t, 4)
		rollBack, spare := takeSnapshot(c), c.findNonMember(c.getPartition(1))
		spare.start()
		c.run(time.Second)
		lostIncarnation := spare.incarnation
		rollBack()
		spare.start()
		spare.register.SupersededIncarnation = lostIncarnation
		c.waitUntil(3*time.Second, "a higher incarnation", func() bool { return spare.incarnation > lostIncarnation })
	})
}

func TestNodesDropALostChangeThatBeganNoEpoch(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	c.transferTime = time.Hour
	rollBack := c.takeSnapshot()
	_, owner, _, _ := c.getMembers()
	c.mustCall(newMove(c.getPartition(1), c.findNonMember(c.getPartition(1))))
	if c.run(time.Second); len(owner.findCopy(1).info.Learners) != 1 {
		t.Fatalf("the owner has the record %v, expected a learner", owner.findCopy(1).info)
	}
	rollBack()
	if c.run(2 * time.Second); !owner.findCopy(1).info.EqualVT(c.getPartition(1).Info) {
		t.Errorf("the owner has the record %v, expected the controller's %v", owner.findCopy(1).info, c.getPartition(1).Info)
	}
}
