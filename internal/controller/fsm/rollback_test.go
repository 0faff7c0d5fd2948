package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// takeSnapshot returns a function that takes both machines back to the present state, as a loss of two disks does.
func (c *modelCluster) takeSnapshot() (rollBack func()) {
	snapshot, index := c.leader.MarshalSnapshot(), c.index
	return func() {
		c.requireNoError(c.leader.RestoreSnapshot(index, snapshot))
		c.requireNoError(c.follower.RestoreSnapshot(index, snapshot))
		c.index = index
		c.leader.SetGroup(true, "leader", nil)
	}
}

func TestExclusionWhoseEndWasLostEndsAgain(t *testing.T) {
	c, owner, absent := newClusterWithExclusion(t)
	owner.confirmExclusion(c.getPartition(1).Info.Revision)
	rollBack := c.takeSnapshot()
	absent.start()
	c.run(3 * time.Second)
	owner.kill()
	absent.kill()
	rollBack()
	c.run(3 * time.Second)
	if info := c.getPartition(1).Info; info.Exclusion != nil || info.Target != nil {
		t.Errorf("record %v, expected no exclusion and no epoch that relies on it", info)
	}
}

func TestExclusionWhoseEndWasLostEndsIfAnotherNodeReportsFirst(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p, owner, absent, replica := c.getMembers()
	absent.kill()
	c.run(time.Second)
	owner.confirmExclusion(p.Info.Revision)
	rollBack := c.takeSnapshot()
	absent.start()
	c.run(3 * time.Second)
	owner.kill()
	absent.kill()
	replica.dropsOutbound = true
	rollBack()
	c.run(1500 * time.Millisecond)
	replica.dropsOutbound = false
	c.run(3 * time.Second)
	if info := c.getPartition(1).Info; info.Exclusion != nil || info.Target != nil {
		t.Errorf("record %v, expected no exclusion and no epoch that relies on it", info)
	}
}

// newRolledBackCluster returns a cluster of four nodes whose controller has lost the effects of change.
func newRolledBackCluster(t *testing.T, change func(*modelCluster)) *modelCluster {
	c := newSinglePartitionCluster(t, 4)
	rollBack := c.takeSnapshot()
	change(c)
	c.waitUntilHealthy(5 * time.Second)
	rollBack()
	c.run(5 * time.Second)
	return c
}

func (c *modelCluster) splitPartition(id uint64) {
	c.mustCall(wire.NewSplitRequest(id))
	c.waitUntilHealthy(5 * time.Second)
}

func (c *modelCluster) moveToNonMember(id uint64) {
	c.mustCall(newMove(c.getPartition(id), c.findNonMember(c.getPartition(id))))
	c.waitUntilHealthy(5 * time.Second)
}

func (c *modelCluster) listActiveEpochs() (epochs []*wire.PartitionInfo) {
	for _, p := range c.leader.Partitions.List() {
		epochs = append(epochs, &wire.PartitionInfo{Partition: p.Info.Partition, Active: p.Info.Active.CloneVT()})
	}
	return epochs
}

func (c *modelCluster) expectActiveEpochs(expected []*wire.PartitionInfo) {
	c.t.Helper()
	if actual := c.listActiveEpochs(); !slices.EqualFunc(actual, expected, (*wire.PartitionInfo).EqualVT) {
		c.t.Fatalf("active epochs %v, expected %v", actual, expected)
	}
}

func TestLostChangesAreAdoptedWithoutANewEpoch(t *testing.T) {
	for name, change := range map[string]func(c *modelCluster){
		"handover": func(c *modelCluster) {
			p, _, replica, _ := c.getMembers()
			c.mustCall(newMove(p, replica))
		},
		"move":  func(c *modelCluster) { c.moveToNonMember(1) },
		"split": func(c *modelCluster) { c.splitPartition(1) },
		"splits and moves": func(c *modelCluster) {
			c.splitPartition(1)
			c.moveToNonMember(2)
			c.splitPartition(2)
			c.moveToNonMember(5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSinglePartitionCluster(t, 4)
			rollBack := c.takeSnapshot()
			change(c)
			c.waitUntilHealthy(5 * time.Second)
			expected := c.listActiveEpochs()
			rollBack()
			c.run(2 * time.Second)
			c.expectActiveEpochs(expected)
			c.waitUntilServed(0)
		})
	}
}

func TestEmptyMapIsRebuiltFromTheNodes(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	c.splitPartition(1)
	c.moveToNonMember(3)
	expected, snapshot := c.listActiveEpochs(), &wire.ControlSnapshot{}
	c.requireNoError(snapshot.UnmarshalVT(c.leader.MarshalSnapshot()))
	snapshot.Partitions = nil
	c.requireNoError(c.leader.RestoreSnapshot(c.index, state.Encode(snapshot)))
	c.requireNoError(c.follower.RestoreSnapshot(c.index, state.Encode(snapshot)))
	c.leader.SetGroup(true, "leader", nil)
	c.run(2 * time.Second)
	c.expectActiveEpochs(expected)
	c.waitUntilHealthy(5 * time.Second)
}

func TestPartitionWhoseSplitWasLostServesAfterARestart(t *testing.T) {
	c := newRolledBackCluster(t, func(c *modelCluster) { c.splitPartition(1) })
	c.restartWithVersion(c.leader.ClusterVersion, c.nodes...)
	c.waitUntilHealthy(10 * time.Second)
	if count := c.leader.Partitions.Len(); count != 2 {
		t.Errorf("%d partitions, expected the 2 children", count)
	}
}

func TestPartitionWhoseMoveWasLostServesAfterARestart(t *testing.T) {
	t.Run("after the adoption", func(t *testing.T) {
		c := newRolledBackCluster(t, func(c *modelCluster) { c.moveToNonMember(1) })
		c.restartWithVersion(c.leader.ClusterVersion, c.nodes...)
		c.waitUntilServed(time.Minute)
	})
	testRestartBeforeAdoption(t, 4, func(c *modelCluster) { c.moveToNonMember(1) })
}

func TestPartitionWhoseFailoverWasLostServesAfterARestart(t *testing.T) {
	testRestartBeforeAdoption(t, 3, func(c *modelCluster) {
		c.nodesByID[c.getPartition(1).Info.Active.Owner].kill()
		c.run(5 * time.Second)
	})
}

// testRestartBeforeAdoption stops every node before the controller loses the epoch that change activates.
func testRestartBeforeAdoption(t *testing.T, nodeCount int, change func(*modelCluster)) {
	runForEachLoss(t, func(t *testing.T, takeSnapshot func(*modelCluster) func()) {
		c := newSinglePartitionCluster(t, nodeCount)
		rollBack := takeSnapshot(c)
		change(c)
		lost := c.getPartition(1).Info.Active.CloneVT()
		for _, n := range c.nodes {
			n.kill()
		}
		rollBack()
		c.restartWithVersion(c.leader.ClusterVersion, c.nodes...)
		c.waitUntilServed(time.Minute)
		if active := c.getPartition(1).Info.Active; active.Number <= lost.Number || active.AcceptsLoss {
			t.Errorf("%v is active, expected an epoch above the lost %v that accepts no loss", active, lost)
		}
	})
}

// runUntilBegin commits the leader's proposals until it has begun an epoch for request, and holds all later ones.
func (c *modelCluster) runUntilBegin(request *wire.AdminRequest) {
	c.holdsProposals = true
	c.leader.HandleAdmin(1, 1, request)
	c.waitUntil(2*time.Second, "the begin of an epoch", func() bool {
		if command := c.leader.TakeProposal(); command != nil {
			c.commit(command)
		}
		return c.getPartition(1).Info.Target != nil
	})
}

func TestLostActivationIsAdopted(t *testing.T) {
	for name, newRequest := range map[string]func(*modelCluster) *wire.AdminRequest{
		"move": func(c *modelCluster) *wire.AdminRequest {
			return newMove(c.getPartition(1), c.findNonMember(c.getPartition(1)))
		},
		"split": func(*modelCluster) *wire.AdminRequest { return wire.NewSplitRequest(1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newSinglePartitionCluster(t, 4)
			c.runUntilBegin(newRequest(c))
			rollBack := c.takeSnapshot()
			c.holdsProposals = false
			c.waitUntilHealthy(5 * time.Second)
			expected := c.listActiveEpochs()
			rollBack()
			c.run(5 * time.Second)
			c.expectActiveEpochs(expected)
			c.waitUntilHealthy(time.Second)
		})
	}
}

func TestFailoverIsPromptAfterManyLostHandovers(t *testing.T) {
	runForEachLoss(t, func(t *testing.T, takeSnapshot func(*modelCluster) func()) {
		c := newSinglePartitionCluster(t, 3)
		rollBack := takeSnapshot(c)
		for index := range 15 {
			c.mustCall(newMove(c.getPartition(1), c.nodes[index%3]))
			c.waitUntilHealthy(5 * time.Second)
		}
		rollBack()
		c.run(4 * time.Second)
		c.nodes[2].kill()
		c.run(time.Second)
		c.waitUntilServed(time.Second)
	})
}

func TestOwnerOfALostMoveIsDrainedBeforeItsRemoval(t *testing.T) {
	var owner *modelNode
	c := newRolledBackCluster(t, func(c *modelCluster) {
		owner = c.findNonMember(c.getPartition(1))
		c.mustCall(newMove(c.getPartition(1), owner))
	})
	if reply := c.mustCall(newRemoval(owner, false, false)); reply.Nodes[0].IsRemoved {
		t.Fatalf("%s was removed at once, expected a drain of its copy", owner.name)
	}
	c.waitUntil(time.Minute, "the removal", func() bool { return c.leader.IsRemoved(owner.id) })
	c.waitUntilHealthy(5 * time.Second)
}

func TestOwnerNeedsAnAcceptedLossIfTheLossOfBothReplicasWasAdopted(t *testing.T) {
	runForEachLoss(t, func(t *testing.T, takeSnapshot func(*modelCluster) func()) {
		c := newSinglePartitionCluster(t, 3)
		_, _, first, second := c.getMembers()
		rollBack := takeSnapshot(c)
		first.kill()
		second.kill()
		c.run(3 * time.Second)
		c.mustCall(newRemoval(first, true, true))
		c.mustCall(newRemoval(second, true, true))
		c.run(3 * time.Second)
		rollBack()
		c.run(5 * time.Second)
		c.addNodes(2, 2)
		c.expectNoEpochChange(time.Minute)
		c.expectProblem("partition_waiting", "accept-loss")
		c.mustCall(c.newAcceptLoss(c.getPartition(1)))
		c.waitUntilHealthy(time.Minute)
	})
}

func TestLostDeclarationNeedsForceWhileTheMapLacksPartitions(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p, owner, first, second := c.getMembers()
	outsider := c.findNonMember(p)
	for _, n := range []*modelNode{owner, first, second} {
		n.kill()
	}
	c.recoverController()
	c.run(5 * time.Second)
	outsider.kill()
	c.run(5 * time.Second)
	c.expectRejection(newRemoval(outsider, true, false), "the map lacks")
	c.mustCall(newRemoval(outsider, true, true))
}

func TestStatusNamesTheAbsentMemberOfAPendingMove(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p := c.getPartition(1)
	learner := c.findNonMember(p)
	c.runUntilBegin(newMove(p, learner))
	c.run(tickInterval)
	staying := c.nodesByID[p.Info.Target.Members[slices.IndexFunc(p.Info.Target.Members, func(id uint32) bool { return id != learner.id })]]
	learner.kill()
	staying.kill()
	c.holdsProposals = false
	c.changeLeader()
	c.run(10 * time.Second)
	c.expectNoEpochChange(time.Minute)
	c.expectProblem("partition_waiting", "--lost")
	learner.start()
	c.waitUntilServed(5 * time.Second)
}

func TestFirstOwnerLearnsTheAddressesOfASupersededPlacement(t *testing.T) {
	c := newUnstartedCluster(t, clusterShape{nodeCount: 4, rackCount: 4, partitionCount: 1})
	c.activationDelay = time.Hour
	c.run(time.Second)
	target := c.getPartition(1).Info.Target
	owner := c.nodesByID[target.Owner]
	outsider := c.nodes[slices.IndexFunc(c.nodes, func(n *modelNode) bool { return !slices.Contains(target.Members, n.id) })]
	superseded := &wire.EpochInfo{Number: target.Number, Members: []uint32{target.Members[0], target.Members[1], outsider.id}}
	owner.findCopy(1).Records = &wire.EpochRecords{Pending: []*wire.EpochInfo{superseded}}
	delete(owner.knownNodes, outsider.id)
	if c.run(time.Second); owner.knownNodes[outsider.id] == nil {
		t.Errorf("%s was not sent the address of %s, which its seal needs", owner.name, outsider.name)
	}
}

// Only a controller that has lost the migration, and repeats it, serves with such a record.
func TestRecordThatAnEarlierReleaseFrozeStaysFrozen(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p, owner, _, _ := c.getMembers()
	change := &wire.PartitionChange{Partition: 1, Revision: p.Info.Revision, IsRolledBack: true}
	c.commit(state.Encode(&wire.Command{PartitionChanges: []*wire.PartitionChange{change}}))
	for _, n := range c.nodes {
		n.start()
	}
	c.expectNoEpochChange(time.Minute)
	c.expectProblem("partition_rolled_back", "0.3.0")
	c.expectRejection(c.newAcceptLoss(p), "frozen")
	c.expectRejection(newDrain(owner, true), "frozen")
}
