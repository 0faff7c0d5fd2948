package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func (n *modelNode) isActiveMember() bool {
	return slices.Contains(n.cluster.getPartition(1).Info.Active.Members, n.id)
}

func TestRepairEndsIfTheOwnerCannotReachTheOnlySpareNode(t *testing.T) {
	c := newCurrentCluster(t, 4)
	p, owner, failed, _ := c.getMembers()
	spare := c.findNonMember(p)
	c.cut(owner, spare)
	failed.kill()
	c.waitUntil(time.Minute, "the new member", func() bool { return spare.isActiveMember() })
	c.waitUntilHealthy(5 * time.Second)
	c.expectNoEpochChange(2 * time.Minute)
}

func TestRepairPrefersASpareNodeThatTheOwnerReaches(t *testing.T) {
	for spareIndex := range 2 {
		c := newCurrentCluster(t, 5)
		_, owner, failed, _ := c.getMembers()
		cutOff := slices.DeleteFunc(slices.Clone(c.nodes), func(n *modelNode) bool { return n.isActiveMember() })[spareIndex]
		c.cut(owner, cutOff)
		failed.kill()
		if c.run(90 * time.Second); failed.isActiveMember() || cutOff.isActiveMember() {
			t.Errorf("members %v, expected neither %d nor %d", c.getPartition(1).Info.Active.Members, failed.id, cutOff.id)
		}
	}
}

func TestDrainEndsIfTheOwnerCannotReachTheOnlySpareNode(t *testing.T) {
	issue := xfail.Mark(t)
	c := newCurrentCluster(t, 4)
	p, owner, leaving, _ := c.getMembers()
	c.cut(owner, c.findNonMember(p))
	c.mustCall(newDrain(leaving, true))
	if c.run(2 * time.Minute); leaving.isActiveMember() {
		issue.Errorf("%s is still a member, although the other replica reaches the spare node", leaving.name)
	}
}

func TestSlowReplicaThatAloneReachesTheLearnerCausesNoHandoverLoop(t *testing.T) {
	c := newCurrentCluster(t, 4)
	p, owner, failed, slow := c.getMembers()
	slow.setSpeed(delayed, 1000)
	c.run(c.leader.policy.PinDuration)
	c.leader.getNode(slow.id).slowness = slowness{isSlow: true, detectedAt: c.leader.clock.Now()}
	spare, firstEpoch := c.findNonMember(p), p.Info.Active.Number
	c.cut(owner, spare)
	failed.kill()
	c.run(3 * time.Minute)
	if epochCount := p.Info.Active.Number - firstEpoch; !spare.isActiveMember() || epochCount > 4 {
		t.Fatalf("members %v after %d epochs, expected node %d after at most 4", p.Info.Active.Members, epochCount, spare.id)
	}
	c.expectNoEpochChange(2 * time.Minute)
}

func TestRepairFindsTheSpareNodeThatTheOwnerReachesBesideTwoCuts(t *testing.T) {
	issue := xfail.Mark(t)
	for reachableIndex := range 3 {
		c := newCurrentCluster(t, 6)
		_, owner, failed, _ := c.getMembers()
		for index, spare := range slices.DeleteFunc(slices.Clone(c.nodes), (*modelNode).isActiveMember) {
			if index != reachableIndex {
				c.cut(owner, spare)
			}
		}
		failed.kill()
		if c.run(5 * time.Minute); failed.isActiveMember() {
			issue.Errorf("%s is still a member, although the owner reaches spare node %d", failed.name, reachableIndex)
		}
	}
}
