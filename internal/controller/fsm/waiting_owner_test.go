package fsm

import (
	"testing"
	"time"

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
	c := newSinglePartitionCluster(t, 3)
	_, owner, returned, _ := c.getMembers()
	owner.copies[0].AwaitsHashComparison, returned.copies[0].CopiedIndex, returned.copies[0].CopySource = true, 10, owner.id
	c.outvoteOwner()
	if c.run(time.Minute); c.getPartition(1).Info.Active.Owner == owner.id {
		t.Errorf("%s is still the owner and serves nothing, expected a replica", owner.name)
	}
}

func TestCopiesThatCanShareAFaultOutvoteNoOwner(t *testing.T) {
	for name, setSources := range map[string]func(owner, returned, other *modelNode){
		"entries of the other replica": func(_, returned, other *modelNode) { returned.copies[0].CopySource = other.id },
		"earlier entries of another node": func(owner, returned, _ *modelNode) {
			returned.copies[0].CopySource, returned.copies[0].EarlierCopiedIndex = owner.id, 5
		},
		"both have entries of the owner": func(owner, returned, other *modelNode) {
			returned.copies[0].CopySource, other.copies[0].CopySource, other.copies[0].CopiedIndex = owner.id, owner.id, 10
		},
	} {
		c := newSinglePartitionCluster(t, 3)
		_, owner, returned, other := c.getMembers()
		returned.copies[0].CopiedIndex = 10
		setSources(owner, returned, other)
		if _, isReplaced := c.outvoteOwner(); isReplaced {
			t.Errorf("%s: %s was replaced, expected it to stay the owner", name, owner.name)
		}
	}
}
