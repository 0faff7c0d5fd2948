package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

func newRecoverRequest() *wire.GroupRequest {
	return &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_RECOVER}
}

// startNode imitates a node that calls every member twice a second. The caller can change the returned message.
func (c *testCluster) startNode(clusterID uint64) *wire.Envelope {
	envelope := &wire.Envelope{
		ClusterId: clusterID, ReplyAddress: "node", Report: &wire.Report{},
		Summary: &wire.ClusterSummary{RootCount: 4, ClusterVersion: uint32(ids.MaxClusterVersion)},
	}
	var send func()
	send = func() {
		for _, h := range c.hosts {
			h.scheduleCall(c.now, func(m *Member) { assertSuccess(m.HandleMessage(mustSucceed(envelope.MarshalVT()))) })
		}
		c.schedule(c.now+500*time.Millisecond, send)
	}
	send()
	return envelope
}

// newClusterWithNode returns a cluster whose members have saved a snapshot, and the message of its node.
func newClusterWithNode(t *testing.T, seed uint64, memberCount int) (*testCluster, *wire.Envelope) {
	c := newRunningCluster(t, seed, memberCount)
	c.commit(c.tuning.SnapshotEntryCount + 5)
	c.waitForConvergence()
	return c, c.startNode(c.findLeader().member.GetClusterID())
}

func (c *testCluster) emptyDisks(hosts ...*testHost) {
	for _, h := range hosts {
		h.kill()
		h.restartWithDisk(vfs.NewMemory(c.random))
	}
}

// waitForNewGroup returns the generation of the one group in which hosts commit.
func (c *testCluster) waitForNewGroup(clusterID uint64, hosts ...*testHost) uint64 {
	c.t.Helper()
	c.waitUntil("one new group", func() bool {
		return !slices.ContainsFunc(hosts, func(h *testHost) bool {
			m := h.member
			return m.node == nil || m.view.leaderID == 0 || m.GetClusterID() != clusterID ||
				m.getGroupGeneration() == 0 || m.getGroupGeneration() != hosts[0].member.getGroupGeneration()
		})
	})
	c.history.lastCommandIndex = 0
	c.commit(3)
	return hosts[0].member.getGroupGeneration()
}

// pollRecovery repeats the request on h for 5 s, and returns the last rejection or what the recovery waits for.
func (c *testCluster) pollRecovery(h *testHost, request *wire.GroupRequest) (outcome string) {
	for deadline := c.now + 5*time.Second; c.now < deadline; c.runFor(50 * time.Millisecond) {
		response, reply := h.callGroup(request)
		outcome = response.GetMessage() + reply.GetWaitingFor()
	}
	return outcome
}

func TestRecoveryFormsOneGroupThatSurvivesRestarts(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		emptied     []int
	}{
		"the first survives": {3, []int{1, 2}}, "the last survives": {3, []int{0, 1}}, "none of 3": {3, []int{0, 1, 2}},
		"two of 5 survive": {5, []int{1, 2, 3}}, "a sole member": {1, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			c, node := newClusterWithNode(t, 1, test.memberCount)
			lastGeneration := uint64(0)
			for range 2 {
				for _, index := range test.emptied {
					c.emptyDisks(c.hosts[index])
				}
				c.completeOperation(newRecoverRequest())
				generation := c.waitForNewGroup(node.ClusterId, c.hosts...)
				if generation <= lastGeneration {
					t.Fatalf("generation %d, expected one above %d", generation, lastGeneration)
				}
				lastGeneration, node.GroupGeneration = generation, generation
				c.completeOperation(newRecoverRequest())
				c.completeOperation(newBootstrapRequest())
				for _, h := range c.hosts {
					h.losePower()
					h.start()
				}
				if after := c.waitForNewGroup(node.ClusterId, c.hosts...); after != generation {
					t.Fatalf("generation %d after a repeated command and a power loss, expected %d", after, generation)
				}
				c.waitForConvergence()
			}
		})
	}
}

func TestRecoveryIsRejectedWhileTheGroupHasItsData(t *testing.T) {
	c, _ := newClusterWithNode(t, 1, 3)
	expectRejection(t, c.findLeader(), newRecoverRequest(), "working majority")
	c.isDropped = func(_, _ *testHost, message *wire.ConsensusMessage) bool { return message.Raft != nil }
	c.emptyDisks(c.hosts[2])
	if outcome := c.pollRecovery(c.hosts[0], newRecoverRequest()); !strings.Contains(outcome, "enough members have their data") {
		t.Errorf("outcome %q with one lost disk and no leader, expected a rejection", outcome)
	}
}

func TestRecoverySaysWhatItWaitsFor(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	request := newRecoverRequest()
	expectOutcome := func(expected string) {
		t.Helper()
		if outcome := c.pollRecovery(c.hosts[0], request); !strings.Contains(outcome, expected) || c.hosts[0].member.machine != nil {
			t.Fatalf("outcome %q, expected no group and %q", outcome, expected)
		}
	}
	expectOutcome("a message from a node")
	node := c.startNode(7)
	node.Summary.ClusterVersion = uint32(ids.ClusterVersion3)
	expectOutcome("below cluster version 4")
	c.hosts[2].kill()
	node.Summary.ClusterVersion, node.Summary.HasRestore = uint32(ids.ClusterVersion4), true
	expectOutcome("an answer from c3")
	c.hosts[2].start()
	c.startNode(8)
	expectOutcome("--cluster-id")
	request.ClusterId = 7
	c.completeOperation(request)
	if genesis := c.hosts[0].member.store.state.Membership.Genesis; genesis.ClusterId != 7 || genesis.RootCount != 4 || !genesis.AwaitsRestore {
		t.Errorf("genesis %v, expected that of cluster 7, with 4 roots and a restore", genesis)
	}
}

func TestMembersOnTheirFormerDisksJoinTheNewGroup(t *testing.T) {
	c, node := newClusterWithNode(t, 1, 3)
	var formerDisks []*vfs.Memory
	for _, h := range c.hosts {
		formerDisks = append(formerDisks, h.disk)
		c.emptyDisks(h)
	}
	c.completeOperation(newRecoverRequest())
	generation := c.waitForNewGroup(node.ClusterId, c.hosts...)
	for index, h := range c.hosts {
		c.waitForConvergence()
		h.restartWithDisk(formerDisks[index])
		if after := c.waitForNewGroup(node.ClusterId, c.hosts...); after != generation {
			t.Fatalf("generation %d after the return of the disk of %s, expected %d", after, h.Name, generation)
		}
	}
}

func TestFormerGroupAtOtherAddressesStopsWhenANodeShowsTheNewOne(t *testing.T) {
	c, node := newClusterWithNode(t, 1, 3)
	former := slices.Clone(c.hosts)
	c.peers = []Peer{newTestPeer(4), newTestPeer(5), newTestPeer(6)}
	for index, peer := range c.peers {
		former[index].kill()
		c.addHost(peer).start()
	}
	c.completeOperation(newRecoverRequest())
	generation := c.waitForNewGroup(node.ClusterId, c.hosts[3:]...)
	for _, h := range former {
		h.start()
	}
	isLeader := func(h *testHost) bool { return h.member.view.isLeader }
	c.waitUntil("a leader of the former group", func() bool { return slices.ContainsFunc(former, isLeader) })
	node.GroupGeneration = generation
	c.runFor(5 * time.Second)
	for _, h := range former {
		if h.member.machine != nil {
			t.Errorf("%s is still in its group, expected it to have left", h.Name)
		}
	}
	c.waitForNewGroup(node.ClusterId, c.hosts[3:]...)
}

func TestInterruptedRecoveryEndsInOneGroup(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, node := newClusterWithNode(t, seed, 3)
			c.anomalyRate = 0.02
			c.emptyDisks(c.listOthers(c.hosts[c.random.IntN(3)])...)
			for deadline := c.now + 20*time.Second; c.hosts[0].member.getGroupGeneration() == 0 && c.now < deadline; {
				c.runFor(50 * time.Millisecond)
				c.hosts[0].callGroup(newRecoverRequest())
			}
			for range 3 {
				c.runFor(c.drawDelay(150 * time.Millisecond))
				if h := c.hosts[c.random.IntN(3)]; c.random.IntN(3) == 0 {
					c.emptyDisks(h)
				} else {
					h.losePower()
					h.start()
				}
			}
			c.completeOperation(newRecoverRequest())
			c.waitForNewGroup(node.ClusterId, c.hosts...)
		})
	}
}

func TestNewGroupIgnoresRaftMessagesOfTheFormerOne(t *testing.T) {
	c, node := newClusterWithNode(t, 1, 3)
	c.emptyDisks(c.hosts...)
	c.completeOperation(newRecoverRequest())
	c.waitForNewGroup(node.ClusterId, c.hosts...)
	h, term := c.hosts[0], c.hosts[0].member.getTerm()
	assertSuccess(h.receiveRaft(c.hosts[1], &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(term + 10)}))
	if c.runFor(100 * time.Millisecond); h.member.getTerm() != term {
		t.Errorf("term %d after a heartbeat of generation 0, expected %d", h.member.getTerm(), term)
	}
}

// All members can return to old images just after a recovery, whose last message then reaches one of them.
func TestMemberRejoinsItsGroupIfTheLaterOneNoLongerExists(t *testing.T) {
	c, node := newClusterWithNode(t, 1, 3)
	follower := c.listOthers(c.findLeader())[0]
	delayed := &wire.Envelope{ClusterId: node.ClusterId, GroupGeneration: 7, Consensus: mustSucceed((&wire.ConsensusMessage{From: 1}).MarshalVT())}
	follower.enter(func(m *Member) { assertSuccess(m.HandleMessage(mustSucceed(delayed.MarshalVT()))) })
	c.waitUntil("the member to leave its group", func() bool { return follower.member.machine == nil })
	c.waitForConvergence()
}
