package controller

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

// testCluster runs members on a simulated clock, network and disks. Set CONTROLLER_TEST_LOG to see their logs.
type testCluster struct {
	t       *testing.T
	random  *rand.Rand
	now     time.Duration
	events  []event
	hosts   []*testHost
	peers   []Peer
	tuning  Tuning
	history history
	// newMachine replaces the recording machine if it is set.
	newMachine func(*Member) stateMachine

	maxMessageDelay, maxDiskDelay time.Duration
	// anomalyRate is the probability that a message is lost, and also that it is duplicated with a delay of seconds.
	anomalyRate float64
	// isDropped, if set, selects the messages that the network loses.
	isDropped func(from, to *testHost, message *wire.ConsensusMessage) bool
	// rewriteMessage, if set, changes each message before it is sent.
	rewriteMessage func(from *testHost, message *wire.ConsensusMessage)
}

type event struct {
	at  time.Duration
	run func()
}

// testHost is a machine. Its disk and marker outlive its processes.
type testHost struct {
	Peer
	cluster *testCluster
	peers   []Peer
	disk    *vfs.Memory
	marker  restartmarker.Memory
	// member is nil while no process runs.
	member                        *Member
	pausedUntil, diskStalledUntil time.Duration
	diskIdleAt                    [host.QueueCount]time.Duration
	// raisedIndex is the index below which the recording machine has cluster version 2.
	raisedIndex uint64
	// refusesConnections is set while the machine is up without a process.
	refusesConnections bool
	stopError          error
	lastResponse       *api.Response
}

// newTestCluster starts memberCount members with empty disks.
func newTestCluster(t *testing.T, seed uint64, memberCount int) *testCluster {
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), maxMessageDelay: time.Millisecond, maxDiskDelay: 2 * time.Millisecond,
		tuning: Tuning{SnapshotEntryCount: 40, SegmentBytes: 16 << 10}, history: newHistory(),
	}
	for index := range memberCount {
		c.peers = append(c.peers, newTestPeer(index+1))
	}
	for _, peer := range c.peers {
		c.addHost(peer).start()
	}
	return c
}

// newRunningCluster returns a bootstrapped cluster in which every member has applied a command.
func newRunningCluster(t *testing.T, seed uint64, memberCount int) *testCluster {
	c := newTestCluster(t, seed, memberCount)
	c.completeOperation(newBootstrapRequest())
	c.waitForConvergence()
	return c
}

func newTestPeer(number int) Peer {
	return Peer{Name: fmt.Sprintf("c%d", number), Address: fmt.Sprintf("c%d.test:1", number)}
}

func newBootstrapRequest() *wire.GroupRequest {
	return &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_BOOTSTRAP, RootCount: 4, InitialNodeCount: 3, MemberId: 1}
}

func (c *testCluster) addHost(peer Peer) *testHost {
	h := &testHost{Peer: peer, cluster: c, peers: c.peers, disk: vfs.NewMemory(c.random)}
	c.hosts = append(c.hosts, h)
	return h
}

func (c *testCluster) findHost(address string) *testHost {
	if index := slices.IndexFunc(c.hosts, func(h *testHost) bool { return h.Address == address }); index >= 0 {
		return c.hosts[index]
	}
	return nil
}

func (c *testCluster) drawDelay(limit time.Duration) time.Duration {
	return 1 + time.Duration(c.random.Int64N(int64(limit)))
}

// schedule runs run at the time at, after the events that are already scheduled for that time.
func (c *testCluster) schedule(at time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(c.events, at+1, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) })
	c.events = slices.Insert(c.events, index, event{at, run})
}

// runUntil reports whether isDone became true within timeout.
func (c *testCluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := c.now + timeout
	for !isDone() {
		if len(c.events) == 0 || c.events[0].at > deadline {
			c.now = deadline
			return false
		}
		next := c.events[0]
		c.events, c.now = c.events[1:], next.at
		next.run()
	}
	return true
}

func (c *testCluster) runFor(duration time.Duration) {
	c.runUntil(duration, func() bool { return false })
}

// waitUntil returns the time until isDone became true.
func (c *testCluster) waitUntil(description string, isDone func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	if !c.runUntil(20*time.Second, isDone) {
		c.logStates()
		c.t.Fatalf("at %v: timeout while waiting for %s", c.now, description)
	}
	return c.now - start
}

func (c *testCluster) logStates() {
	for _, h := range c.hosts {
		if h.member != nil {
			c.t.Logf("%s: %v; state %v", h.Name, h.member.GetGroupStatus(), h.member.store.state)
		} else {
			c.t.Logf("%s: stopped with %v", h.Name, h.stopError)
		}
	}
}

// findLeader returns the running leader with the highest term, or nil.
func (c *testCluster) findLeader() (leader *testHost) {
	for _, h := range c.hosts {
		if h.member != nil && h.member.view.isLeader && (leader == nil || h.member.view.term > leader.member.view.term) {
			leader = h
		}
	}
	return leader
}

func (c *testCluster) listOthers(excluded ...*testHost) []*testHost {
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *testHost) bool { return slices.Contains(excluded, h) })
}

// isolate makes the network lose every message from or to hosts. Without hosts it heals the network.
func (c *testCluster) isolate(hosts ...*testHost) {
	c.isDropped = func(from, to *testHost, _ *wire.ConsensusMessage) bool {
		return slices.Contains(hosts, from) || slices.Contains(hosts, to)
	}
}

// completeOperation repeats request on each running member until one reports it complete.
func (c *testCluster) completeOperation(request *wire.GroupRequest) {
	c.t.Helper()
	var responses []*api.Response
	for deadline := c.now + 20*time.Second; c.now < deadline; c.runFor(20 * time.Millisecond) {
		responses = nil
		for _, h := range c.hosts {
			if h.member != nil {
				response, reply := h.callGroup(request)
				if responses = append(responses, response); reply.GetIsComplete() {
					return
				}
			}
		}
	}
	c.logStates()
	c.t.Fatalf("at %v: %v is not complete: %v", c.now, request, responses)
}

func newGroupCall(request *wire.GroupRequest) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_ADMIN, Value: mustSucceed((&wire.AdminRequest{Group: request}).MarshalVT())}
}

func (h *testHost) callGroup(request *wire.GroupRequest) (*api.Response, *wire.GroupReply) {
	response, reply := h.call(nil, newGroupCall(request)), &wire.AdminReply{}
	assertSuccess(reply.UnmarshalVT(response.GetValue()))
	return response, reply.Group
}

func (h *testHost) sendRequest(caller host.Caller, request *api.Request) {
	h.enter(func(m *Member) { assertSuccess(m.HandleRequest(1, caller, mustSucceed(request.MarshalVT()))) })
}

// call returns nil if no response comes within the time in which a leader without a majority steps down.
func (h *testHost) call(caller host.Caller, request *api.Request) *api.Response {
	request.CallId = uint64(h.cluster.now) + 1
	h.lastResponse = nil
	h.sendRequest(caller, request)
	if !h.cluster.runUntil(2*time.Second, func() bool { return h.lastResponse.GetCallId() == request.CallId }) {
		return nil
	}
	return h.lastResponse
}

func (h *testHost) start() {
	h.cluster.t.Helper()
	if err := h.tryStart(); err != nil {
		h.cluster.t.Fatalf("at %v: start %s: %v", h.cluster.now, h.Name, err)
	}
}

func (h *testHost) tryStart() (err error) {
	c := h.cluster
	config := Config{Name: h.Name, Address: h.Address, Peers: h.peers, FS: h.disk, Marker: &h.marker, Nonce: c.random.Uint64(), Tuning: c.tuning}
	if os.Getenv("CONTROLLER_TEST_LOG") != "" {
		config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(h.Name, c.now)
			}
			return attribute
		}}))
	}
	h.pausedUntil, h.diskStalledUntil, h.diskIdleAt, h.stopError = 0, 0, [host.QueueCount]time.Duration{}, nil
	h.member, err = newMember(config, h, func(m *Member) stateMachine {
		if c.newMachine != nil {
			return c.newMachine(m)
		}
		return &recordingMachine{cluster: c, member: m}
	})
	if err == nil {
		h.scheduleTick()
	}
	return err
}

func (h *testHost) scheduleTick() {
	h.scheduleCall(h.cluster.now+host.TickInterval, func(m *Member) {
		h.scheduleTick()
		m.Tick()
	})
}

// scheduleCall calls the present process at the time at, or after its pause, unless it has ended.
func (h *testHost) scheduleCall(at time.Duration, call func(*Member)) {
	member := h.member
	h.cluster.schedule(at, func() {
		switch {
		case h.member != member || member == nil:
		case h.pausedUntil > h.cluster.now:
			h.scheduleCall(h.pausedUntil, call)
		default:
			h.enter(call)
		}
	})
}

func (h *testHost) enter(call func(*Member)) {
	member := h.member
	if call(member); h.member == member {
		member.Flush()
	}
}

// kill ends the process and resets its connections.
func (h *testHost) kill() {
	h.member, h.refusesConnections = nil, true
	h.disk.Restart()
	for _, other := range h.cluster.listOthers(h) {
		other.reportLinkFailure(h.Address)
	}
}

func (h *testHost) reportLinkFailure(address string) {
	h.scheduleCall(h.cluster.now+h.cluster.drawDelay(h.cluster.maxMessageDelay), func(m *Member) { m.HandleLinkFailure(address) })
}

func (h *testHost) losePower() {
	h.member, h.refusesConnections = nil, false
	h.disk.PowerLoss()
	h.marker.Delete()
}

// restartWithDisk leaves the marker as it is: it must not vouch for another disk.
func (h *testHost) restartWithDisk(disk *vfs.Memory) {
	h.cluster.t.Helper()
	h.member, h.disk = nil, disk
	h.start()
}

func (h *testHost) Now() time.Duration { return h.cluster.now }

func (h *testHost) Send(address string, _ host.Channel, message host.Message) {
	c, envelope := h.cluster, message.(*wire.Envelope)
	to, consensus := c.findHost(address), &wire.ConsensusMessage{}
	assertSuccess(consensus.UnmarshalVT(envelope.Consensus))
	if to == nil || (c.isDropped != nil && c.isDropped(h, to, consensus)) {
		return
	}
	if to.member == nil && to.refusesConnections {
		h.reportLinkFailure(address)
		return
	}
	if c.rewriteMessage != nil {
		c.rewriteMessage(h, consensus)
		envelope.Consensus = mustSucceed(consensus.MarshalVT())
	}
	payload := mustSucceed(envelope.MarshalVT())
	// A delayed message can reach a later process of the receiver.
	deliver := func() { to.scheduleCall(c.now, func(m *Member) { assertSuccess(m.HandleMessage(payload)) }) }
	if c.random.Float64() >= c.anomalyRate {
		c.schedule(c.now+c.drawDelay(c.maxMessageDelay), deliver)
	}
	if c.random.Float64() < c.anomalyRate {
		c.schedule(c.now+c.drawDelay(3*time.Second), deliver)
	}
}

func (h *testHost) Reply(_ host.Connection, payload []byte) {
	h.lastResponse = &api.Response{}
	assertSuccess(h.lastResponse.UnmarshalVT(payload))
}

func (h *testHost) SubmitJob(queue host.Queue, work func() error, done func(error)) {
	c, member := h.cluster, h.member
	h.diskIdleAt[queue] = max(h.diskIdleAt[queue], h.diskStalledUntil, c.now) + c.drawDelay(c.maxDiskDelay)
	c.schedule(h.diskIdleAt[queue], func() {
		if h.member == member {
			err := work()
			h.scheduleCall(c.now, func(*Member) { done(err) })
		}
	})
}

func (h *testHost) Stop(err error) {
	h.stopError = err
	h.kill()
}
