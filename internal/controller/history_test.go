package controller

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

const doubtPrefix = "doubt"

// history holds what any process has ever observed, which no later one may contradict.
type history struct {
	// digests maps an applied index to the digest of the commands up to it.
	digests map[groupNumber]uint64
	// leaders maps a term to the nonce of the process that led it.
	leaders      map[groupNumber]uint64
	commandCount uint64
	// lastCommandIndex is the highest index at which a command was applied.
	lastCommandIndex uint64
}

// groupNumber is an index or a term of the group with generation.
type groupNumber struct{ generation, number uint64 }

func newHistory() history {
	return history{digests: map[groupNumber]uint64{}, leaders: map[groupNumber]uint64{}}
}

// recordingMachine folds its commands into a digest, and fails the test if two members disagree.
type recordingMachine struct {
	postponedUntil time.Duration
	cluster        *testCluster
	member         *Member
	index, digest  uint64
	// doubt is the random number in the last command from EncodeDoubt.
	doubt     uint64
	proposals [][]byte
	// isForked exempts the machine from the comparison.
	isForked bool
}

func (r *recordingMachine) Apply(index uint64, command []byte) error {
	if index != r.index+1 {
		r.cluster.t.Fatalf("%s applied index %d after %d", r.member.config.Name, index, r.index)
	}
	if number, isDoubt := bytes.CutPrefix(command, []byte(doubtPrefix)); isDoubt {
		r.doubt = binary.BigEndian.Uint64(number)
	} else if len(command) > 0 {
		r.cluster.history.lastCommandIndex = max(r.cluster.history.lastCommandIndex, index)
	}
	r.record(index, xxh3.HashSeed(command, r.digest))
	return nil
}

func (r *recordingMachine) record(index, digest uint64) {
	if r.isForked {
		r.index, r.digest = index, digest
		return
	}
	c, key := r.cluster, groupNumber{r.member.getGroupGeneration(), index}
	if expected, exists := c.history.digests[key]; exists && expected != digest {
		c.t.Fatalf("at %v: %s has digest %x at index %d, expected %x", c.now, r.member.config.Name, digest, index, expected)
	}
	r.index, r.digest, c.history.digests[key] = index, digest, digest
}

func (r *recordingMachine) MarshalSnapshot() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.digest), r.doubt)
}

func (r *recordingMachine) RestoreSnapshot(index uint64, data []byte) error {
	r.record(index, binary.BigEndian.Uint64(data))
	r.doubt = binary.BigEndian.Uint64(data[8:])
	return nil
}

func (r *recordingMachine) SetGroup(isLeader bool, _ string, _ []string) {
	if !isLeader {
		r.proposals = nil
		return
	}
	c, term, nonce := r.cluster, r.member.view.term, r.member.config.Nonce
	key := groupNumber{r.member.getGroupGeneration(), term}
	if other, exists := c.history.leaders[key]; exists && other != nonce {
		c.t.Fatalf("at %v: %s is the second leader of term %d", c.now, r.member.config.Name, term)
	}
	c.history.leaders[key] = nonce
}

func (r *recordingMachine) GetClusterVersion() ids.ClusterVersion {
	if r.member.applied.GetIndex() < r.cluster.findHost(r.member.config.Address).raisedIndex {
		return ids.ClusterVersion2
	}
	return ids.MaxClusterVersion
}

func (*recordingMachine) RaiseClusterVersion(ids.ClusterVersion) {}

func (r *recordingMachine) GetHistoryDigest() uint64 { return r.digest }

func (r *recordingMachine) GetDoubt() uint64 { return r.doubt }

func (r *recordingMachine) EncodeDoubt() []byte {
	return binary.BigEndian.AppendUint64([]byte(doubtPrefix), r.member.config.Nonce+r.member.getTerm())
}

func (r *recordingMachine) NeedsBootstrap() bool {
	return r.member.store.state.Membership.Genesis.GroupGeneration == 0
}

func (*recordingMachine) PermitPlacement() bool { return true }

func (r *recordingMachine) PostponePlans(deadline time.Duration) { r.postponedUntil = deadline }

func (r *recordingMachine) TakeProposal() (command []byte) {
	if len(r.proposals) > 0 {
		command, r.proposals = r.proposals[0], r.proposals[1:]
	}
	return command
}

func (*recordingMachine) HandleEnvelope(*wire.Envelope)                           {}
func (*recordingMachine) HandleAdmin(host.Connection, uint64, *wire.AdminRequest) {}
func (*recordingMachine) HandleLinkFailure(string)                                {}
func (*recordingMachine) Tick()                                                   {}
func (*recordingMachine) Flush()                                                  {}
func (*recordingMachine) GetStats() fsm.Stats                                     { return fsm.Stats{} }

// proposeCommand makes every member that considers itself the leader propose a unique command.
func (c *testCluster) proposeCommand() {
	for _, h := range c.hosts {
		if h.member != nil && h.member.view.isLeader && h.pausedUntil <= c.now {
			c.history.commandCount++
			h.enter(func(m *Member) {
				machine := m.machine.(*recordingMachine)
				machine.proposals = append(machine.proposals, binary.BigEndian.AppendUint64(nil, c.history.commandCount))
			})
		}
	}
}

// tryCommit proposes commands for up to timeout, and reports whether one was applied.
func (c *testCluster) tryCommit(timeout time.Duration) bool {
	previousIndex := c.history.lastCommandIndex
	for deadline := c.now + timeout; c.now < deadline; {
		c.proposeCommand()
		if c.runUntil(host.TickInterval, func() bool { return c.history.lastCommandIndex > previousIndex }) {
			return true
		}
	}
	return false
}

// commit applies commandCount more commands on some member, and returns the time that this took.
func (c *testCluster) commit(commandCount int) time.Duration {
	c.t.Helper()
	start := c.now
	for range commandCount {
		if !c.tryCommit(20 * time.Second) {
			c.waitUntil("a commit", func() bool { return false })
		}
	}
	return c.now - start
}

// waitForConvergence commits a command, and waits until every running member has applied it.
func (c *testCluster) waitForConvergence() {
	c.t.Helper()
	c.commit(1)
	index := c.history.lastCommandIndex
	c.waitUntil("every member to apply the last command", func() bool {
		for _, h := range c.hosts {
			if h.member != nil && (h.member.node == nil || h.member.applied.Index < index) {
				return false
			}
		}
		return c.findLeader() != nil
	})
}

// expectNoCommit fails the test if a command commits within 5 seconds.
func (c *testCluster) expectNoCommit(reason string) {
	c.t.Helper()
	if c.tryCommit(5 * time.Second) {
		c.t.Fatalf("at %v: a command committed although %s", c.now, reason)
	}
}
