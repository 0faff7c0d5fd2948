package fsm

import (
	"slices"
	"testing"
	"time"
)

func TestNodeThatStartsAfterAMajorityLossGetsAHigherIncarnation(t *testing.T) {
	runForEachLoss(t, func(t *testing.T, takeSnapshot func(*modelCluster) func()) {
		for name, revealLoss := range map[string]func(c *modelCluster, restarted *modelNode, lostIncarnation uint64){
			"peers report late": func(c *modelCluster, _ *modelNode, _ uint64) {
				c.run(time.Second)
				for _, n := range c.nodes {
					n.dropsOutbound = false
				}
			},
			"only its disk knows": func(_ *modelCluster, restarted *modelNode, lostIncarnation uint64) {
				restarted.register.LoggedIncarnation = lostIncarnation
			},
		} {
			t.Run(name, func(t *testing.T) {
				c := newSinglePartitionCluster(t, 3)
				_, owner, replica, restarted := c.getMembers()
				rollBack := takeSnapshot(c)
				for range 20 {
					c.changeLeader() // The lost leaders skip further than the next one.
					restarted.start()
					c.waitUntilHealthy(10 * time.Second)
				}
				lostIncarnation := restarted.incarnation
				owner.dropsOutbound, replica.dropsOutbound = true, true
				rollBack()
				restarted.stored = nil
				restarted.start()
				revealLoss(c, restarted, lostIncarnation)
				c.waitUntil(5*time.Second, "the registration", func() bool { return restarted.incarnation != 0 })
				if restarted.incarnation <= lostIncarnation {
					t.Errorf("incarnation %d, expected one above the lost %d, which the node's peers know", restarted.incarnation, lostIncarnation)
				}
			})
		}
	})
}

func TestLostMoveIsAdoptedAfterAFormerMemberHasRegistered(t *testing.T) {
	runForEachLoss(t, func(t *testing.T, takeSnapshot func(*modelCluster) func()) {
		c := newSinglePartitionCluster(t, 4)
		p, formerOwner, _, _ := c.getMembers()
		owner := c.findNonMember(p)
		rollBack := takeSnapshot(c)
		c.mustCall(newMove(p, owner))
		c.waitUntilHealthy(5 * time.Second)
		owner.dropsOutbound = true
		rollBack()
		formerOwner.start()
		c.waitUntil(5*time.Second, "the registration", func() bool { return formerOwner.incarnation != 0 })
		owner.dropsOutbound = false
		c.run(5 * time.Second)
		if active := c.getPartition(1).Info.Active; !slices.Contains(active.Members, owner.id) || !c.isAllServed() {
			t.Errorf("active epoch %v, expected one that serves, with the member %d", active, owner.id)
		}
	})
}
