package fsm

import (
	"slices"
	"testing"
	"time"
)

func TestNewOwnerLearnsTheMembersOfASupersededTargetThatNoReportShows(t *testing.T) {
	c := newSinglePartitionCluster(t, 5)
	p, owner, _, _ := c.getMembers()
	outsider := c.leader.GetNode(c.findNonMember(p).id)
	c.activationDelay = time.Second
	owner.kill()
	c.waitUntil(time.Second, "the failover's epoch", func() bool { return p.Info.Target != nil })
	targetMembers := p.TargetMembers
	p.TargetMembers = append(slices.Clone(targetMembers), outsider.Info.Node)
	update := c.leader.publisher.buildUpdate(c.leader.GetNode(p.Info.Target.Owner), c.leader.Revision)
	if p.TargetMembers = targetMembers; !slices.Contains(update.Nodes, outsider.Info) {
		t.Errorf("the new owner gets the nodes %v, expected %s among them", update.Nodes, outsider.Info.Name)
	}
}
