package controller

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/wire"
)

// The limits are in simulated time. With -v the test prints the distributions.
func TestLeaderIsReplacedInTime(t *testing.T) {
	for _, scenario := range []struct {
		name  string
		limit time.Duration
		fault func(leader *testHost)
	}{
		{"killed", 400 * time.Millisecond, (*testHost).kill},
		{"without power", 900 * time.Millisecond, (*testHost).losePower},
		{"stopping", 50 * time.Millisecond, func(leader *testHost) { leader.enter((*Member).Shutdown) }},
		{"stalled disk", 600 * time.Millisecond, func(leader *testHost) { leader.diskStalledUntil = time.Hour }},
		{"receives nothing", 2300 * time.Millisecond, func(leader *testHost) {
			leader.cluster.isDropped = func(_, to *testHost, _ *wire.ConsensusMessage) bool { return to == leader }
		}},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			var durations []time.Duration
			for seed := range *seedCount {
				c := newRunningCluster(t, seed, 3+2*int(seed%2))
				c.runFor(c.drawDelay(time.Second))
				leader := c.findLeader()
				scenario.fault(leader)
				c.proposeCommand()
				durations = append(durations, c.waitUntil("a new leader", func() bool { return c.findLeader() != nil && c.findLeader() != leader }))
			}
			slices.Sort(durations)
			longest := durations[len(durations)-1]
			t.Logf("median %v, p99 %v, maximum %v", durations[len(durations)/2], durations[len(durations)*99/100], longest)
			if longest > scenario.limit {
				t.Errorf("the longest replacement took %v, expected at most %v", longest, scenario.limit)
			}
		})
	}
}

func TestWorkingLeaderIsKept(t *testing.T) {
	for name, disturb := range map[string]func(c *testCluster, leader, follower *testHost){
		"short pauses of any member": func(c *testCluster, _, _ *testHost) {
			c.hosts[c.random.IntN(len(c.hosts))].pausedUntil = c.now + 300*time.Millisecond
		},
		"long pauses of all members": func(c *testCluster, _, _ *testHost) {
			for _, h := range c.hosts {
				h.pausedUntil = c.now + 900*time.Millisecond
			}
		},
		"stalls of a shared disk": func(c *testCluster, _, _ *testHost) {
			for _, h := range c.hosts {
				h.diskStalledUntil = c.now + 900*time.Millisecond
			}
		},
		"resets of one connection": func(_ *testCluster, leader, follower *testHost) {
			follower.enter(func(m *Member) { m.HandleLinkFailure(leader.Address) })
		},
		"restarts of a follower": func(_ *testCluster, _, follower *testHost) {
			follower.kill()
			follower.start()
		},
		"a cut to one follower": func(c *testCluster, leader, follower *testHost) {
			c.isDropped = func(from, to *testHost, _ *wire.ConsensusMessage) bool { return from == leader && to == follower }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRunningCluster(t, 1, 3)
			leader := c.findLeader()
			term := leader.member.getTerm()
			for range 20 {
				disturb(c, leader, c.listOthers(leader)[0])
				c.proposeCommand()
				c.runFor(time.Second)
			}
			if c.findLeader() != leader || leader.member.getTerm() != term {
				t.Errorf("status %v, expected %s to lead term %d", leader.member.GetGroupStatus(), leader.Name, term)
			}
		})
	}
}

func TestElectionSucceedsOnSlowDisks(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newRunningCluster(t, seed, 3)
		c.maxDiskDelay = 800 * time.Millisecond
		c.findLeader().kill()
		c.commit(1)
	})
}

func TestShutdownStopsEveryMemberWithoutError(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	for _, h := range c.hosts {
		h.enter((*Member).Shutdown)
	}
	for _, h := range c.hosts {
		if c.waitUntil("the exit of "+h.Name, func() bool { return h.member == nil }); h.stopError != nil {
			t.Errorf("%s stopped with %v", h.Name, h.stopError)
		}
	}
}

// receiveRaft delivers message to h as if from had sent it.
func (h *testHost) receiveRaft(from *testHost, message *raftpb.Message) (err error) {
	message.From, message.To = new(from.member.getID()), new(h.member.getID())
	consensus := &wire.ConsensusMessage{From: message.GetFrom(), Raft: mustSucceed(proto.Marshal(message))}
	envelope := &wire.Envelope{ClusterId: h.member.GetClusterID(), ReplyAddress: from.Address, Consensus: mustSucceed(consensus.MarshalVT())}
	h.enter(func(m *Member) { err = m.HandleMessage(mustSucceed(envelope.MarshalVT())) })
	return err
}

func TestPreVoteBoundsTheCandidatesTerm(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	c.isolate(c.hosts...)
	c.runFor(3 * time.Second)
	h, other := c.hosts[0], c.hosts[1]
	term := h.member.getTerm()

	assertSuccess(h.receiveRaft(other, &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), Term: new(term)}))
	if actual := h.member.getTerm(); actual != term {
		t.Errorf("term %d after a delayed pre-vote grant, expected %d", actual, term)
	}
	assertSuccess(h.receiveRaft(other, &raftpb.Message{Type: raftpb.MsgPreVote.Enum(), Term: new(term + 10), LogTerm: new(term + 9)}))
	if actual := h.member.getTerm(); actual != term+9 {
		t.Errorf("term %d after a pre-vote for term %d, expected %d", actual, term+10, term+9)
	}
}

// countElectionsInAStall stalls the leader's disk for duration, while one of three members is down.
func countElectionsInAStall(t *testing.T, seed uint64, duration time.Duration) uint64 {
	c := newRunningCluster(t, seed, 3)
	c.runFor(time.Second)
	leader := c.findLeader()
	c.listOthers(leader)[0].kill()
	c.runFor(time.Second)
	term := leader.member.getTerm()
	leader.diskStalledUntil = c.now + duration
	c.commit(1)
	c.runFor(time.Second)
	return leader.member.getTerm() - term
}

func TestSlowLeaderStaysIfEveryMajorityNeedsIt(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		if count := countElectionsInAStall(t, seed, 3*time.Second); count > 0 {
			t.Errorf("%d elections after a slow write, expected none", count)
		}
	})
}

func TestLeaderWhoseWritesTakeSeveralSecondsStaysIfEveryMajorityNeedsIt(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		if count := countElectionsInAStall(t, seed, 5*time.Second); count > 0 {
			t.Errorf("%d elections after a slow write, expected none", count)
		}
	})
}

// The cut voter still hears the leader, so it does not campaign, and only a probe finds it.
func TestStalledLeaderYieldsToAFollowerThatReachesAnotherVoter(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newRunningCluster(t, seed, 3)
		leader := c.findLeader()
		others := c.listOthers(leader)
		c.isDropped = func(from, to *testHost, _ *wire.ConsensusMessage) bool { return from == others[0] && to == leader }
		c.runFor(time.Second)
		leader.diskStalledUntil = time.Hour
		c.proposeCommand()
		if !c.runUntil(5*time.Second, func() bool { return others[0].member.view.isLeader || others[1].member.view.isLeader }) {
			t.Errorf("%s leads after a stall of 5 s, expected another member", leader.Name)
		}
	})
}
