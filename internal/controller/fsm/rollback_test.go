package fsm

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/testing/xfail"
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

func TestPartitionWhoseChangeWasLostBeginsNoEpoch(t *testing.T) {
	t.Run("current version", func(t *testing.T) { testLostChanges(t, newCurrentCluster) })
	t.Run("earlier version", func(t *testing.T) { testLostChanges(t, newSinglePartitionCluster) })
}

func testLostChanges(t *testing.T, newTestCluster func(t *testing.T, nodeCount int) *modelCluster) {
	for name, newRequest := range map[string]func(*modelCluster, *state.Partition) *wire.AdminRequest{
		"move":  func(c *modelCluster, p *state.Partition) *wire.AdminRequest { return newMove(p, c.findNonMember(p)) },
		"split": func(*modelCluster, *state.Partition) *wire.AdminRequest { return wire.NewSplitRequest(1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 4)
			rollBack := c.takeSnapshot()
			c.mustCall(newRequest(c, c.getPartition(1)))
			c.waitUntilHealthy(5 * time.Second)
			rollBack()
			c.expectNoEpochChange(5 * time.Second)
			c.changeLeader()
			c.expectNoEpochChange(5 * time.Second)
			c.expectProblem("partition_rolled_back", "backup")
			c.expectRejection(newAcceptLoss(c.getPartition(1)), "has a later copy")

			for _, n := range c.nodes {
				n.restartEmpty()
			}
			c.run(5 * time.Second)
			c.mustCall(newAcceptLoss(c.getPartition(1)))
			c.waitUntilServed(5 * time.Second)
		})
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

func TestStatusNamesALostRegistration(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	rollBack := c.takeSnapshot()
	c.findNonMember(c.getPartition(1)).start()
	c.run(time.Second)
	rollBack()
	c.run(5 * time.Second)
	c.expectProblem("node_down", "lost its registration")
}

// newRolledBackCluster returns a cluster of four nodes whose controller has lost the effects of change.
func newRolledBackCluster(t *testing.T, change func(*modelCluster)) *modelCluster {
	c := newCurrentCluster(t, 4)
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

func TestPartitionWhoseSplitWasLostServesAfterARestart(t *testing.T) {
	c := newRolledBackCluster(t, func(c *modelCluster) { c.splitPartition(1) })
	_, owner, first, second := c.getMembers()
	owner.start()
	first.start()
	c.expectNoEpochChange(time.Minute)
	c.expectProblem("partition_rolled_back", "stop all members")
	second.start()
	c.waitUntilHealthy(10 * time.Second)
	if count := c.leader.Partitions.Len(); count != 2 {
		t.Errorf("%d partitions, expected the 2 children", count)
	}
}

func TestLostSplitIsNotRecoveredBesideAFurtherChange(t *testing.T) {
	for name, prepare := range map[string]func(c *modelCluster, member, outsider *modelNode){
		"a member lacks the last epoch": func(_ *modelCluster, member, _ *modelNode) {
			member.findCopy(2).Last = &wire.Position{Epoch: member.findCopy(2).Last.Epoch + 1}
		},
		"a member has a partial copy": func(_ *modelCluster, member, _ *modelNode) { member.findCopy(3).IsPartial = true },
		"a child was split":           func(_ *modelCluster, member, _ *modelNode) { member.findCopy(4) },
		"another node has a child": func(c *modelCluster, _, outsider *modelNode) {
			outsider.copies = []*modelCopy{{CopyReport: wire.CopyReport{Partition: 2, HasCopy: true}}}
			c.run(time.Second)
			outsider.kill()
		},
		"another node has not reported": func(c *modelCluster, _, outsider *modelNode) {
			outsider.kill()
			c.changeLeader()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRolledBackCluster(t, func(c *modelCluster) { c.splitPartition(1) })
			p, owner, first, second := c.getMembers()
			prepare(c, first, c.findNonMember(p))
			for _, member := range []*modelNode{owner, first, second} {
				member.start()
			}
			c.expectNoEpochChange(time.Minute)
			c.expectProblem("partition_rolled_back", "accept-loss")
		})
	}
}

func TestPartitionWhoseMoveWasLostServesAfterARestart(t *testing.T) {
	issue := xfail.Mark(t)
	c := newRolledBackCluster(t, func(c *modelCluster) { c.mustCall(newMove(c.getPartition(1), c.findNonMember(c.getPartition(1)))) })
	c.restartWithVersion(c.leader.ClusterVersion, c.nodes...)
	if c.run(time.Minute); !c.isAllServed() {
		issue.Errorf("a partition is not served, although its three copies are intact")
	}
}

func TestDeposedLeaderLogsNoLostChange(t *testing.T) {
	c := newCurrentCluster(t, 3)
	rollBack := c.takeSnapshot()
	c.splitPartition(1)
	var output strings.Builder
	c.leader.logger = slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelError}))
	c.holdsProposals = true
	rollBack()
	if c.run(2 * time.Second); output.Len() > 0 {
		t.Errorf("log %q, expected no error before a commit", &output)
	}
	c.holdsProposals = false
	if c.run(time.Second); !strings.Contains(output.String(), "frozen") {
		t.Errorf("log %q, expected an error after the commit", &output)
	}
}

func TestOwnerOfALostMoveIsNeitherDrainedNorRemoved(t *testing.T) {
	var owner *modelNode
	c := newRolledBackCluster(t, func(c *modelCluster) {
		owner = c.findNonMember(c.getPartition(1))
		c.mustCall(newMove(c.getPartition(1), owner))
	})
	c.expectRejection(newDrain(owner, true), "may have lost a move")
	c.expectRejection(newRemoval(owner, false, false), "may have lost a move")
}
