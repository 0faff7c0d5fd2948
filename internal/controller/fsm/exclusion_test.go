package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

func (c *modelCluster) expectExclusion(expected *wire.Exclusion, situation string) {
	c.t.Helper()
	if p, _, _, _ := c.getMembers(); !p.Info.Exclusion.EqualVT(expected) {
		c.t.Fatalf("%s: exclusion %v, expected %v", situation, p.Info.Exclusion, expected)
	}
}

// newClusterWithExclusion returns a cluster in which the owner has not yet confirmed the exclusion of absent.
func newClusterWithExclusion(t *testing.T) (c *modelCluster, owner, absent *modelNode) {
	c = newSinglePartitionCluster(t, 3)
	_, owner, absent, _ = c.getMembers()
	absent.kill()
	c.run(time.Second)
	c.expectExclusion(&wire.Exclusion{Member: absent.id}, "a replica is down")
	return c, owner, absent
}

// confirmExclusion sends a report that confirms the exclusion in the partition's record at revision.
func (n *modelNode) confirmExclusion(revision uint64) {
	n.sequence++
	report := n.buildReport().CloneVT()
	report.Sequence, report.Copies[0].InfoRevision, report.Copies[0].ConfirmsExclusion = n.sequence, revision, true
	n.send(&wire.Envelope{ClusterId: testClusterID, Report: report})
	n.cluster.settle()
}

func TestReportConfirmsOnlyTheExclusionOfItsRevision(t *testing.T) {
	c, owner, absent := newClusterWithExclusion(t)
	p, _, _, _ := c.getMembers()
	firstRevision := p.Info.Revision
	absent.start()
	c.run(time.Second)
	c.expectExclusion(nil, "the replica has returned")

	absent.kill()
	c.run(time.Second)
	owner.confirmExclusion(firstRevision)
	c.expectExclusion(&wire.Exclusion{Member: absent.id}, "the report names the earlier exclusion")
	owner.confirmExclusion(p.Info.Revision)
	c.expectExclusion(&wire.Exclusion{Member: absent.id, IsConfirmed: true}, "the report names this exclusion")
}

func TestPartitionWithoutAConfirmedExclusionWaits(t *testing.T) {
	c, owner, _ := newClusterWithExclusion(t)
	countBefore := c.leader.GetStats().WaitingPartitionCount
	owner.restartAfterPowerLoss()
	c.run(5 * time.Second)
	c.expectProblem("partition_waiting", "--lost")
	if count := c.leader.GetStats().WaitingPartitionCount; countBefore != 0 || count != 1 {
		t.Errorf("%d partitions waited before the power loss and %d after it, expected 0 and 1", countBefore, count)
	}
}

func TestExclusionOutlastsTheLeaderAndTheOwner(t *testing.T) {
	c, owner, absent := newClusterWithExclusion(t)
	p, _, _, _ := c.getMembers()
	owner.confirmExclusion(p.Info.Revision)
	confirmed := &wire.Exclusion{Member: absent.id, IsConfirmed: true}
	owner.kill()
	c.changeLeader()
	c.run(time.Second)
	owner.restartAfterPowerLoss()
	p, _, _, _ = c.getMembers()
	c.waitUntil(3*time.Second, "a failover", func() bool { return p.Info.Target != nil })
	c.expectExclusion(confirmed, "the failover has begun")

	end := &wire.PartitionChange{Partition: p.Info.Partition, Revision: p.Info.Revision, EndsExclusion: true}
	c.commit(state.Encode(&wire.Command{PartitionChanges: []*wire.PartitionChange{end}}))
	c.expectExclusion(confirmed, "a seal may rely on it")
}
