package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestOwnerThatAwaitsAHashMatchIsReportedAsNotServing(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, replica, absent := c.getMembers()
	countServingPartitions := func() uint32 {
		return c.mustCall(&wire.AdminRequest{GetStatus: &wire.GetStatusRequest{}}).Status.ServingPartitionCount
	}
	absent.kill()
	owner.copies[0].AwaitsHashComparison, replica.copies[0].HasHashMismatch = true, true
	c.run(10 * time.Second)
	c.expectProblem("partition_waiting", "partition move")
	if count := countServingPartitions(); count != 0 {
		t.Errorf("serving_partition_count %d during the wait, expected 0", count)
	}
	owner.copies[0].AwaitsHashComparison, replica.copies[0].HasHashMismatch = false, false
	if c.run(2 * time.Second); countServingPartitions() != 1 {
		t.Error("serving_partition_count 0 after a match, expected 1")
	}
}

func TestWaitingOwnerIsOutvotedByACopyThatHasCaughtUpFromIt(t *testing.T) {
	issue := xfail.Mark(t)
	c := newSinglePartitionCluster(t, 3)
	_, owner, returned, _ := c.getMembers()
	owner.copies[0].AwaitsHashComparison, returned.copies[0].CopiedIndex = true, 10
	c.outvoteOwner()
	if c.run(time.Minute); c.getPartition(1).Info.Active.Owner == owner.id {
		issue.Errorf("%s is still the owner and serves nothing, expected a replica", owner.name)
	}
}
