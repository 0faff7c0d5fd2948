package controller

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestEmptiedMemberIsNotReadyUntilItHasTheLog(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	c.commit(3)
	emptied := c.listOthers(c.findLeader())[0]
	c.isDropped = func(_, to *testHost, message *wire.ConsensusMessage) bool {
		decoded := &raftpb.Message{}
		assertSuccess(proto.Unmarshal(message.Raft, decoded))
		return to == emptied && (decoded.GetType() == raftpb.MsgApp || decoded.GetType() == raftpb.MsgSnap)
	}
	emptied.restartWithDisk(vfs.NewMemory(c.random))
	c.waitUntil("the member to follow a leader", func() bool {
		stats := emptied.member.GetStats()
		return stats.WaitingFor == "" && stats.HasLeader
	})
	if emptied.member.GetStats().CheckReady() == nil {
		t.Error("a member without any entry is ready, expected an error")
	}
	c.isolate()
	c.waitUntil("the member to be ready", func() bool { return emptied.member.GetStats().CheckReady() == nil })
}

func TestMemberWithAStalledDiskIsNeitherReadyNorHealthy(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader := c.findLeader()
	stalled := c.listOthers(leader)[0]
	stalled.diskStalledUntil = c.now + 8*time.Second
	c.commit(1)
	for _, isStalled := range []bool{false, true, false} {
		c.runFor(3 * time.Second)
		err, group := stalled.member.GetStats().CheckReady(), leader.member.GetGroupStatus()
		problems := admin.ListProblems(&wire.ClusterStatus{}, group)
		if (err != nil) != isStalled || admin.IsGroupHealthy(group) == isStalled || (len(problems) > 0) != isStalled {
			t.Errorf("at %v: readiness error %v, group {%v}, problems %v; expected a stall: %t", c.now, err, group, problems, isStalled)
		}
	}
}

func TestIdleMemberWithAStalledDiskIsNotReady(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	c.runFor(10 * time.Second) // The writes that follow the bootstrap end.
	stalled := c.listOthers(c.findLeader())[0]
	stalled.diskStalledUntil = c.now + time.Hour
	if c.runFor(time.Minute); stalled.member.GetStats().CheckReady() == nil {
		t.Errorf("the member is ready after a stall of 1m, expected an error")
	}
}
