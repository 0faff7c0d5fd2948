package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestOutdatedReportOfSilentMemberPreventsNoFailover(t *testing.T) {
	for name, restart := range map[string]func(*modelNode){
		"recovering": (*modelNode).restartAfterPowerLoss, "no copy": (*modelNode).restartEmpty,
	} {
		t.Run(name, func(t *testing.T) {
			c := newSinglePartitionCluster(t, 3)
			p, owner, first, _ := c.getMembers()
			c.cut(owner, first)
			restart(first)
			c.run(time.Second)
			first.dropsOutbound = true
			clear(c.cuts)
			c.run(4 * time.Second)
			if !first.findCopy(p.Info.Partition).IsCurrent {
				t.Fatalf("%s is recovering, expected that it has caught up", first.name)
			}
			owner.kill()
			c.waitUntilServed(time.Second)
		})
	}
}

func TestSilentMemberIsReliedOnAgainAfterTheSealingOwnerRestarts(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, first, second := c.getMembers()
	first.dropsOutbound, first.isStalled = true, true
	owner.kill()
	c.run(10 * time.Second)
	first.isStalled = false
	second.start()
	c.waitUntilServed(3 * time.Second)
}

func TestSupersededOwnerIsPreferredToALaggingMember(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, owner, advanced, _ := c.getMembers()
	advanced.findCopy(p.Info.Partition).Last = &wire.Position{Epoch: 1, Index: 10 * planner.InSyncEntries}
	c.holdsProposals = true
	owner.kill()
	c.settle()
	if epoch := c.leader.leader.planner.Successors.ChooseRecoveryEpoch(p, c.leader.GetNode(advanced.id), false); epoch.GetOwner() != advanced.id {
		t.Errorf("the next epoch is %v, expected owner %d", epoch, advanced.id)
	}
}

func TestFailoverAvoidsAMemberBehindTheTrimmedLog(t *testing.T) {
	for _, isFirstAdvanced := range []bool{false, true} {
		c := newSinglePartitionCluster(t, 3)
		p, owner, first, advanced := c.getMembers()
		if isFirstAdvanced {
			advanced = first
		}
		advancedCopy := advanced.findCopy(p.Info.Partition)
		advancedCopy.Last, advancedCopy.LogBaseIndex = &wire.Position{Epoch: 1, Index: 10}, 5
		c.failsFetches = true
		owner.kill()
		c.waitUntilServed(0)
		if active := p.Info.Active; active.Owner != advanced.id || active.Number != 2 {
			t.Errorf("active epoch %v, expected epoch 2 with owner %d", active, advanced.id)
		}
	}
}
