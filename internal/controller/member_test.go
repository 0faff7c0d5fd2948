package controller

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestEmptyDirectoriesCreateNoCluster(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.runFor(10 * time.Second)
	for _, h := range c.hosts {
		response := h.call(nil, newStatusRequest())
		if response.Status != api.Status_STATUS_OVERLOADED || !strings.Contains(response.Message, "epochkv bootstrap") {
			t.Errorf("%s: response %v, expected that it waits for a bootstrap", h.Name, response)
		}
	}
}

func newStatusRequest() *api.Request {
	call := &wire.AdminRequest{GetStatus: &wire.GetStatusRequest{}}
	return &api.Request{Operation: api.Operation_OPERATION_ADMIN, Value: mustSucceed(call.MarshalVT())}
}

func TestBootstrapElectsALeaderAtOnce(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 1+2*int(seed%3))
		c.completeOperation(newBootstrapRequest())
		if c.waitForConvergence(); c.now > 600*time.Millisecond {
			t.Errorf("the first commit took %v, expected at most 600ms", c.now)
		}
	})
}

func TestRepeatedBootstrapKeepsTheCluster(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	clusterID := c.hosts[0].member.GetClusterID()
	c.hosts[0].restartWithDisk(vfs.NewMemory(c.random))
	c.waitUntil("the wiped member to enter a cluster", func() bool {
		c.hosts[0].callGroup(newBootstrapRequest())
		return c.hosts[0].member.machine != nil
	})
	if actual := c.hosts[0].member.GetClusterID(); actual != clusterID {
		t.Errorf("cluster ID %x after a second bootstrap, expected %x", actual, clusterID)
	}
	c.completeOperation(newBootstrapRequest())
	request := newBootstrapRequest()
	request.RootCount++
	expectRejection(t, c.hosts[1], request, "already belongs to cluster")
}

// The test's state machine never places partitions.
func TestAnotherRunOfBootstrapNeedsAConfirmationAfterASecondDoubt(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	request := newBootstrapRequest()
	request.MemberId++
	c.completeOperation(request)
	for _, h := range c.hosts {
		h.losePower()
	}
	for _, h := range c.hosts {
		h.start()
	}
	c.waitForConvergence()
	expectRejection(t, c.findLeader(), request, "--confirm-new")
	c.completeOperation(newBootstrapRequest())
	request.ConfirmsNew = true
	c.completeOperation(request)
}

func TestBootstrapNeedsEveryPeerWithTheSameList(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	first, last := c.hosts[0], c.hosts[2]
	last.kill()
	c.runFor(2 * time.Second)
	if _, reply := first.callGroup(newBootstrapRequest()); !strings.Contains(reply.GetWaitingFor(), last.Address) {
		t.Errorf("reply %v, expected a wait for %s", reply, last.Address)
	}
	last.peers = c.peers[1:]
	last.start()
	c.runFor(time.Second)
	expectRejection(t, first, newBootstrapRequest(), "different --peers")
	expectRejection(t, last, newBootstrapRequest(), "expected 3 or 5")
	expectRejection(t, first, &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_BOOTSTRAP}, "the partition count is 0")
}

func TestForeignDataDirectoryIsRejected(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	h := c.hosts[0]
	h.kill()
	ownDisk := h.disk

	h.disk = c.hosts[1].disk.Clone()
	expectError(t, h.tryStart(), `belongs to controller "c2"`)

	h.disk = vfs.NewMemory(c.random)
	log, _, err := wal.Open(h.disk, wal.Options{})
	assertSuccess(err)
	log.Append(&wire.Register{Name: "n1"})
	assertSuccess(log.SyncNow())
	expectError(t, h.tryStart(), "is not a controller member's")

	h.disk, h.peers = ownDisk, []Peer{{Name: h.Name, Address: "elsewhere.test:1"}}
	expectError(t, h.tryStart(), "is c1.test:1, not elsewhere.test:1")

	h.peers = c.peers
	foreign := newTestCluster(t, 2, 3)
	foreign.completeOperation(newBootstrapRequest())
	ownHistory := c.history
	c.history = newHistory() // The foreign member applies another cluster's log.
	h.restartWithDisk(foreign.hosts[0].disk.Clone())
	c.waitUntil("the foreign member's exit", func() bool { return h.member == nil })
	expectError(t, h.stopError, "but its peers belong to cluster")

	c.history = ownHistory
	h.restartWithDisk(ownDisk)
	c.waitForConvergence()
}

func TestDiskAndMemoryStayBounded(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	measure := func() (diskBytes, entryCount int) {
		c.commit(1000)
		c.runFor(time.Second)
		for _, h := range c.hosts {
			for _, name := range mustSucceed(h.disk.List()) {
				diskBytes += len(mustSucceed(h.disk.ReadFile(name)))
			}
			entryCount += int(h.member.applied.Index-mustSucceed(h.member.store.memory.FirstIndex())) + len(h.member.store.entryOffsets)
		}
		return diskBytes, entryCount
	}
	earlyBytes, _ := measure()
	measure()
	maxEntryCount := len(c.hosts) * 3 * c.tuning.SnapshotEntryCount
	if diskBytes, entryCount := measure(); diskBytes > 2*earlyBytes || entryCount > maxEntryCount {
		t.Errorf("%d bytes and %d entries after 3,000 commits, expected at most %d and %d", diskBytes, entryCount, 2*earlyBytes, maxEntryCount)
	}
}

func TestLostSnapshotIsSentAgain(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	lagging := c.listOthers(c.findLeader())[0]
	lagging.kill()
	c.commit(200)
	snapshotCount := 0
	c.isDropped = func(_, _ *testHost, message *wire.ConsensusMessage) bool {
		if getRaftType(message) != raftpb.MsgSnap {
			return false
		}
		snapshotCount++
		return snapshotCount == 1
	}
	lagging.start()
	if c.waitForConvergence(); snapshotCount != 2 {
		t.Errorf("%d snapshots were sent, expected 2", snapshotCount)
	}
}

func TestCrashAtEachDiskOperationOfASnapshotInstallation(t *testing.T) {
	for operation := 1; operation <= 40; operation++ {
		c := newRunningCluster(t, uint64(operation), 3)
		// The former leader has a long uncommitted suffix, which the snapshot must replace.
		h := c.findLeader()
		c.isolate(h)
		for range 150 {
			c.proposeCommand()
		}
		c.commit(100)
		h.disk.FailAt(operation, vfs.ErrCrashed)
		c.isolate()
		for h.member != nil {
			c.commit(1)
		}
		for range 2 {
			h.losePower()
			h.start()
			c.waitForConvergence()
		}
	}
}

type denyingCaller struct{}

func (denyingCaller) GetScope(claimedScope uint64) uint64 { return claimedScope }

func (denyingCaller) Authorize(*api.Request) error {
	return errors.New("the administrator role is needed")
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader := c.findLeader()
	follower := c.listOthers(leader)[0]
	admin := api.Operation_OPERATION_ADMIN
	for _, check := range []struct {
		response *api.Response
		status   api.Status
		message  string
	}{
		{leader.call(denyingCaller{}, newStatusRequest()), api.Status_STATUS_PERMISSION_DENIED, "administrator role"},
		{leader.call(nil, &api.Request{Operation: api.Operation_OPERATION_GET}), api.Status_STATUS_INVALID, "use a storage node's address"},
		{leader.call(nil, &api.Request{Operation: admin, ClusterId: 9}), api.Status_STATUS_WRONG_CLUSTER, "0000000000000009"},
		{leader.call(nil, &api.Request{Operation: admin, Value: []byte{0xff}}), api.Status_STATUS_INVALID, "decode"},
		{follower.call(nil, newStatusRequest()), api.Status_STATUS_REDIRECT, leader.Address},
	} {
		if check.response.Status != check.status || !strings.Contains(check.response.Message, check.message) {
			t.Errorf("response %v, expected %v with %q", check.response, check.status, check.message)
		}
	}
	expectError(t, leader.member.HandleRequest(1, nil, []byte{0xff}), "decode a request")
	expectError(t, leader.member.HandleMessage([]byte{0xff}), "decode a member's message")
	term := new(leader.member.getTerm())
	expectError(t, leader.receiveRaft(follower, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Term: term}), "MsgProp")
	expectError(t, follower.receiveRaft(leader, &raftpb.Message{Type: raftpb.MsgSnap.Enum(), Term: term}), "has no group")
	c.waitForConvergence()
}

func TestControlMachineSurvivesSnapshotsAndRestarts(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.newMachine, c.tuning.SnapshotEntryCount = newControlMachine, 2
	for _, h := range c.hosts {
		h.restartWithDisk(h.disk)
	}
	c.completeOperation(newBootstrapRequest())
	for index, name := range []string{"n1", "n2", "n3", "n4"} {
		c.runFor(time.Second)
		envelope := &wire.Envelope{ReplyAddress: name + ".test:1", Register: &wire.Register{MaxClusterVersion: uint32(ids.MaxClusterVersion), Name: name, Rack: name, Nonce: 1}}
		envelope.Register.Doubt = c.getLeaderDoubt()
		c.findLeader().enter(func(m *Member) { assertSuccess(m.HandleMessage(mustSucceed(envelope.MarshalVT()))) })
		c.runFor(time.Second)
		c.hosts[index%len(c.hosts)].restartWithDisk(vfs.NewMemory(c.random))
	}
	c.runFor(time.Second)
	leader, reply := c.findLeader(), &wire.AdminReply{}
	leader.call(nil, newStatusRequest())
	c.waitUntil("the status", func() bool { return leader.lastResponse != nil })
	assertSuccess(reply.UnmarshalVT(leader.lastResponse.Value))
	if status := reply.Status; status.GetNodeCount() != 4 || status.GetLeaderName() != leader.Name {
		t.Errorf("status %v, expected 4 nodes and leader %s", status, leader.Name)
	}
}

func TestParsePeers(t *testing.T) {
	expected := []Peer{{"c1", "a:1"}, {"c2", "[::1]:2"}}
	if peers, err := ParsePeers("c1=a:1, c2=[::1]:2"); err != nil || !slices.Equal(peers, expected) {
		t.Errorf("peers %v and error %v, expected %v", peers, err, expected)
	}
	for list, reason := range map[string]string{
		"a:1": "expected ID=host:port", "c1=a": "expected host:port", "c 1=a:1": "expected 1 to 63",
		"c1=a:1,c1=b:1": "the same ID or address", "c1=a:1,c2=a:1": "the same ID or address",
	} {
		_, err := ParsePeers(list)
		expectError(t, err, reason)
	}
}
