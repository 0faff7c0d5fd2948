package fsm

import (
	"slices"
	"testing"
	"time"
)

func TestStatusNamesARemedyThatEndsTheWaitOfAnOwnerWithoutReplicas(t *testing.T) {
	c := newSinglePartitionCluster(t, 9)
	_, _, first, second := c.getMembers()
	first.kill()
	second.kill()
	c.run(time.Minute)
	for _, lost := range []*modelNode{first, second} {
		c.expectProblem("partition_waiting", "epochkv node remove "+lost.name+" --lost")
		c.mustCall(newRemoval(lost, true, lost == second))
		c.run(3 * time.Second)
	}
	c.waitUntil(time.Minute, "service", c.isAllServed)
}

func TestStatusNamesARemedyThatEndsTheWaitAfterTheSealOfAMove(t *testing.T) {
	c := newSinglePartitionCluster(t, 9)
	p := c.getPartition(1)
	learner := c.findNonMember(p)
	c.activationDelay = time.Second
	c.runUntilBegin(newMove(p, learner))
	c.run(tickInterval)
	member := c.nodesByID[p.Info.Target.Members[slices.IndexFunc(p.Info.Target.Members, func(id uint32) bool { return id != learner.id })]]
	learner.kill()
	member.kill()
	c.holdsProposals = false
	c.run(time.Minute)
	for _, lost := range []*modelNode{member, learner} {
		if c.run(3 * time.Second); !c.isAllServed() {
			c.expectProblem("partition_waiting", "epochkv node remove "+lost.name+" --lost")
			c.mustCall(newRemoval(lost, true, false))
		}
	}
	c.waitUntil(time.Minute, "service", c.isAllServed)
}
