package e2e

import (
	"os"
	"testing"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/wire"
)

// getGroupStatus returns the view of the controller member id, or nil if it does not answer.
func (c *testCluster) getGroupStatus(id string) *wire.GroupStatus {
	reply, _ := c.Admin().CallMember(c.ctx, c.GetProcess(id).Address, &wire.AdminRequest{Group: &wire.GroupRequest{}})
	return reply.GetGroup().GetStatus()
}

// The earlier directory keeps its inode, and is exactly as the member's first process left it.
func TestControllerMemberOnItsEarlierDirectoryLosesNoCommit(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 3, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	directory := c.GetProcess("c3").DataDirectory
	waitUntil(t, "c3 follows a leader", func() bool { return c.getGroupStatus("c3").GetLeader() != "" })
	c.Kill("c3")
	check(t, os.Rename(directory, directory+".earlier"))
	c.restart("c3")
	waitUntil(t, "c3 follows a leader again", func() bool { return c.getGroupStatus("c3").GetLeader() != "" })
	c.Kill("c2")
	_, err := c.Admin().SplitPartition(c.ctx, 1, admin.Wait{})
	check(t, err)

	c.Kill("c1", "c3")
	check(t, os.RemoveAll(directory))
	check(t, os.Rename(directory+".earlier", directory))
	c.restart("c2", "c3")
	var status *wire.GroupStatus
	waitUntil(t, "c3 follows a leader or recovers", func() bool {
		status = c.getGroupStatus("c3")
		return status.GetLeader() != "" || status.GetWaitingFor() != ""
	})
	if status.Leader != "" {
		t.Errorf("c2 and c3 elected %s, expected them to wait for c1, which alone has the split", status.Leader)
	}
	c.restart("c1")
	if partitions, err := c.Admin().ListPartitions(c.ctx); err != nil || len(partitions) != 2 {
		t.Errorf("ListPartitions: %d partitions, error %v, expected the 2 children", len(partitions), err)
	}
}
