package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestStatusIsHealthyOnlyWithThreeEqualCopiesInSync(t *testing.T) {
	for name, damage := range map[string]func(owner, replica *wire.CopyReport, otherReplica uint32){
		"a current replica needs a snapshot": func(owner, _ *wire.CopyReport, otherReplica uint32) {
			owner.InSyncFollowers = []uint32{otherReplica}
		},
		"the owner's report precedes the loss of a disk": func(_, replica *wire.CopyReport, _ uint32) {
			replica.HasCopy, replica.IsCurrent = false, false
		},
		"a replica differs": func(_, replica *wire.CopyReport, _ uint32) { replica.HasHashMismatch = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := newSinglePartitionCluster(t, 3)
			_, owner, first, second := c.getMembers()
			ownerReport, replicaReport := owner.lastReport.CloneVT(), first.lastReport.CloneVT()
			damage(ownerReport.Copies[0], replicaReport.Copies[0], second.id)
			c.leader.leader.health.StoreReport(c.leader.GetNode(owner.id), ownerReport)
			c.leader.leader.health.StoreReport(c.leader.GetNode(first.id), replicaReport)
			if status := c.leader.leader.status.getClusterStatus(); status.IsHealthy || len(status.Problems) != 1 {
				t.Errorf("healthy %v with problems %v, expected false with one problem", status.IsHealthy, status.Problems)
			}
		})
	}
}

func TestLossBesideAnEmptyDiskNeedsForce(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	_, owner, first, _ := c.getMembers()
	owner.kill()
	first.restartEmpty()
	c.run(3 * time.Second)
	c.expectRejection(newRemoval(owner, true, false), "already lost its copy on "+first.name)
	c.mustCall(newRemoval(owner, true, true))
}
