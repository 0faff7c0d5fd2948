package fsm

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const testClusterID = 0xc1

// modelCluster runs a leader, a follower and model nodes in simulated time. Messages and commits take no time.
type modelCluster struct {
	// transferTime, if set, replaces the constant.
	transferTime time.Duration
	// activationDelay is the time for which a new owner waits for the members' disks, without any progress.
	activationDelay time.Duration
	// writeLatency is what the nodes report of their disks.
	writeLatency time.Duration
	// splitDuration is the time in which a node divides the records of one partition.
	splitDuration time.Duration

	host.Host
	t                testing.TB
	now              time.Duration
	leader, follower *Machine
	index, nonce     uint64
	machineCount     uint64
	zoneCount        int

	nodes       []*modelNode
	nodesByName map[string]*modelNode
	nodesByID   map[uint32]*modelNode
	cuts        map[[2]*modelNode]bool
	loads       map[uint64]modelLoad
	// failsFetches stalls a new owner whose log is behind.
	failsFetches bool
	// holdsProposals leaves the leader's proposals uncommitted.
	holdsProposals bool

	log       bytes.Buffer
	outbox    []sentMessage
	responses []*api.Response
	hasInput  bool

	transferCount, sentBytes, sentCount int
	// leaderTime is the real time spent in the leader, decoding and encoding included.
	leaderTime, longestFlush time.Duration
}

type modelLoad struct {
	liveBytes, requestsPerSecond uint64
	hasOneKey                    bool
}

type sentMessage struct {
	address string
	payload []byte
}

type clusterShape struct {
	nodeCount, rackCount, partitionCount int
	zoneCount                            int
	policy                               policy.Policy
	// version is the cluster version at bootstrap, and the highest that the nodes support. 0 stands for the maximum.
	version ids.ClusterVersion
}

// newCluster returns a healthy cluster, in which balancing has found nothing to do.
func newCluster(t testing.TB, shape clusterShape) *modelCluster {
	c := newUnstartedCluster(t, shape)
	c.waitUntilHealthy(time.Second)
	c.run(6 * time.Second)
	return c
}

func newUnstartedCluster(t testing.TB, shape clusterShape) *modelCluster {
	c := &modelCluster{
		t: t, now: time.Minute, nodesByName: map[string]*modelNode{}, nodesByID: map[uint32]*modelNode{},
		cuts: map[[2]*modelNode]bool{}, loads: map[uint64]modelLoad{}, zoneCount: shape.zoneCount,
	}
	identity := state.Identity{ClusterID: testClusterID, RootCount: uint32(shape.partitionCount), InitialNodeCount: shape.nodeCount}
	identity.InitialVersion = cmp.Or(shape.version, ids.MaxClusterVersion)
	c.leader, c.follower = c.newMachine(identity, shape.policy), c.newMachine(identity, shape.policy)
	c.leader.SetGroup(true, "leader", nil)
	c.leader.PermitPlacement()
	c.addNodes(shape.nodeCount, shape.rackCount)
	t.Cleanup(c.checkFollower)
	return c
}

func (c *modelCluster) addNodes(count, rackCount int) {
	for range count {
		n := &modelNode{cluster: c, name: fmt.Sprintf("n%d", len(c.nodes)+1), rack: fmt.Sprintf("r%d", len(c.nodes)%rackCount)}
		n.maxVersion = uint32(c.leader.ClusterVersion)
		if c.zoneCount > 0 {
			n.zone = fmt.Sprint("z", len(c.nodes)%c.zoneCount)
		}
		c.nodes, c.nodesByName[n.name] = append(c.nodes, n), n
		n.start()
	}
}

func (c *modelCluster) Now() time.Duration { return c.now }

func (c *modelCluster) Send(address string, _ host.Channel, message host.Message) {
	payload := state.Encode(message.(*wire.Envelope))
	c.outbox = append(c.outbox, sentMessage{address, payload})
	c.sentBytes, c.sentCount = c.sentBytes+len(payload), c.sentCount+1
}

func (c *modelCluster) Reply(_ host.Connection, payload []byte) {
	response := &api.Response{}
	c.requireNoError(response.UnmarshalVT(payload))
	c.responses = append(c.responses, response)
}

func (c *modelCluster) requireNoError(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatal(err)
	}
}

func (c *modelCluster) measure(work func()) time.Duration {
	start := time.Now()
	work()
	elapsed := time.Since(start)
	c.leaderTime += elapsed
	return elapsed
}

func (c *modelCluster) decodeEnvelope(payload []byte) *wire.Envelope {
	envelope := &wire.Envelope{}
	c.requireNoError(envelope.UnmarshalVT(payload))
	return envelope
}

func (c *modelCluster) deliver(envelope *wire.Envelope) {
	payload := state.Encode(envelope)
	c.measure(func() { c.leader.HandleEnvelope(c.decodeEnvelope(payload)) })
	c.hasInput = true
}

func (c *modelCluster) commit(command []byte) {
	c.index++
	c.measure(func() { c.requireNoError(c.leader.Apply(c.index, command)) })
	c.requireNoError(c.follower.Apply(c.index, command))
	c.hasInput = true
}

// settle exchanges messages and commits proposals until nothing is left to do at this instant.
func (c *modelCluster) settle() {
	for pass := 0; pass == 0 || c.hasInput; pass++ {
		if pass == 100 {
			c.t.Fatalf("the cluster is still busy after %d passes at %v", pass, c.now)
		}
		c.hasInput = false
		outbox := c.outbox
		c.outbox = nil
		for _, message := range outbox {
			if n := c.nodesByName[message.address]; n != nil && n.isActive() && !n.dropsInbound {
				n.receive(c.decodeEnvelope(message.payload))
			}
		}
		for _, n := range c.nodes {
			if n.isActive() {
				n.step()
			}
		}
		c.longestFlush = max(c.longestFlush, c.measure(c.leader.Flush))
		if !c.holdsProposals {
			if command := c.leader.TakeProposal(); command != nil {
				c.commit(command)
			}
		}
		c.hasInput = c.hasInput || len(c.outbox) > 0
	}
}

// tickInterval is coarser than a host's, to keep the tests quick.
const tickInterval = 50 * time.Millisecond

func (c *modelCluster) run(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.now += tickInterval
		c.measure(c.leader.Tick)
		c.settle()
	}
}

// waitUntil fails unless condition holds within timeout. A timeout of 0 permits no timer to expire.
func (c *modelCluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	start := c.now
	for c.settle(); !condition(); c.run(tickInterval) {
		if c.now-start >= timeout {
			c.t.Fatalf("after %v, expected %s; problems: %v", timeout, description, c.leader.leader.status.getClusterStatus().Problems)
		}
	}
}

func (c *modelCluster) waitUntilHealthy(timeout time.Duration) {
	c.t.Helper()
	c.waitUntil(timeout, "a healthy cluster", func() bool {
		stats := c.leader.GetStats()
		return stats.PartitionCount > 0 && c.isAllServed() && stats.ChangingPartitionCount+stats.DegradedPartitionCount == 0 &&
			stats.ServingPartitionCount == stats.PartitionCount
	})
}

func (c *modelCluster) waitUntilServed(timeout time.Duration) {
	c.t.Helper()
	c.waitUntil(timeout, "every partition to be served", c.isAllServed)
}

func (c *modelCluster) isLinked(a, b *modelNode) bool {
	return a.isActive() && b.isActive() && (len(c.cuts) == 0 || !c.cuts[[2]*modelNode{a, b}] && !c.cuts[[2]*modelNode{b, a}])
}

func (c *modelCluster) cut(a, b *modelNode) { c.cuts[[2]*modelNode{a, b}] = true }

// isServed reports whether the nodes, whatever the controller believes, can commit a write to p.
func (c *modelCluster) isServed(p *state.Partition) bool {
	if p.Info.Active == nil {
		return false
	}
	owner := c.nodesByID[p.Info.Active.Owner]
	ownerCopy := owner.findCopy(p.Info.Partition)
	if !owner.isActive() || ownerCopy == nil || ownerCopy.OwnerPhase != phaseServing {
		return false
	}
	return state.CountFunc(p.Info.Active.Members, func(id uint32) bool {
		other := owner.reach(ownerCopy, id)
		return other != nil && other.IsCurrent
	}) >= 2
}

func (c *modelCluster) isAllServed() bool {
	return !slices.ContainsFunc(c.leader.Partitions.List(), func(p *state.Partition) bool { return !c.isServed(p) })
}

// changeLeader elects the follower, restored from its own snapshot. Uncommitted proposals are lost.
func (c *modelCluster) changeLeader() {
	c.checkFollower()
	c.leader.SetGroup(false, "", nil)
	c.leader, c.follower = c.follower, c.leader
	c.requireNoError(c.leader.RestoreSnapshot(c.index, c.leader.MarshalSnapshot()))
	c.commit(nil)
	c.leader.SetGroup(true, "leader", nil)
}

func (c *modelCluster) checkFollower() {
	if !bytes.Equal(c.leader.MarshalSnapshot(), c.follower.MarshalSnapshot()) {
		c.t.Errorf("the leader's and the follower's snapshots differ at index %d", c.index)
	}
}

func (c *modelCluster) getPartition(id uint64) *state.Partition {
	p, exists := c.leader.Partitions.Get(routing.Partition(id))
	if !exists {
		c.t.Helper()
		c.t.Fatalf("partition %d does not exist", id)
	}
	return p
}

// getMembers returns the first partition, its owner and its replicas.
func (c *modelCluster) getMembers() (p *state.Partition, owner, first, second *modelNode) {
	p = c.leader.Partitions.List()[0]
	members := planner.ToPlacementMembers(p.Info.Active.Owner, p.Info.Active.Members)
	return p, c.nodesByID[uint32(members[0])], c.nodesByID[uint32(members[1])], c.nodesByID[uint32(members[2])]
}

func (c *modelCluster) findNonMember(p *state.Partition) *modelNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *modelNode) bool { return !slices.Contains(p.Info.Active.Members, n.id) })]
}

// sumEpochs rises with each begun epoch.
func (c *modelCluster) sumEpochs() (sum uint64) {
	for _, p := range c.leader.Partitions.List() {
		sum += p.GetLatestEpoch().Number
	}
	return sum
}

// expectNoEpochChange runs for duration, and fails if an epoch begins.
func (c *modelCluster) expectNoEpochChange(duration time.Duration) {
	c.t.Helper()
	before := c.sumEpochs()
	c.run(duration)
	if after := c.sumEpochs(); after != before {
		c.t.Fatalf("%d epochs began within %v, expected none; the last change: %v",
			after-before, duration, c.leader.RecentChanges[len(c.leader.RecentChanges)-1].EpochChange)
	}
}

// call returns the response to request.
func (c *modelCluster) call(request *wire.AdminRequest) *api.Response {
	c.t.Helper()
	c.responses = nil
	c.leader.HandleAdmin(1, 1, request)
	c.waitUntil(5*time.Second, "a response", func() bool { return len(c.responses) > 0 })
	return c.responses[0]
}

func (c *modelCluster) mustCall(request *wire.AdminRequest) *wire.AdminReply {
	c.t.Helper()
	response := c.call(request)
	if response.Status != api.Status_STATUS_OK {
		c.t.Fatalf("%v: status %v (%s), expected OK", request, response.Status, response.Message)
	}
	reply := &wire.AdminReply{}
	c.requireNoError(reply.UnmarshalVT(response.Value))
	return reply
}

func (c *modelCluster) expectRejection(request *wire.AdminRequest, reason string) {
	c.t.Helper()
	if response := c.call(request); response.Status != api.Status_STATUS_INVALID || !strings.Contains(response.Message, reason) {
		c.t.Fatalf("%v: status %v (%s), expected a rejection that contains %q", request, response.Status, response.Message, reason)
	}
}

// expectProblem fails unless status lists a problem with code whose remedy contains remedy.
func (c *modelCluster) expectProblem(code, remedy string) {
	c.t.Helper()
	problems := c.mustCall(&wire.AdminRequest{GetStatus: &wire.GetStatusRequest{}}).Status.Problems
	if !slices.ContainsFunc(problems, func(p *wire.Problem) bool { return p.Code == code && strings.Contains(p.Remedy, remedy) }) {
		c.t.Fatalf("problems %v, expected %s with a remedy that contains %q", problems, code, remedy)
	}
}

func newMove(p *state.Partition, n *modelNode) *wire.AdminRequest {
	return wire.NewMoveRequest(p.Info.Partition, n.name)
}

func (c *modelCluster) getWallTime() time.Time {
	return time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC).Add(c.now)
}

func (c *modelCluster) newRecovery(leaseDelay time.Duration) *wire.Recovery {
	return &wire.Recovery{LeaseDelayMs: uint64(leaseDelay.Milliseconds()), WallTimeUs: c.getWallTime().UnixMicro()}
}

func (c *modelCluster) newAcceptLoss(p *state.Partition) *wire.AdminRequest {
	return &wire.AdminRequest{AcceptLoss: &wire.AcceptLossRequest{Partition: p.Info.Partition, Recovery: c.newRecovery(time.Minute)}}
}

func newDrain(n *modelNode, isDraining bool) *wire.AdminRequest {
	return wire.NewDrainRequest(n.name, isDraining)
}

func newRemoval(n *modelNode, isLost, isForced bool) *wire.AdminRequest {
	return &wire.AdminRequest{RemoveNode: &wire.RemoveNodeRequest{Name: n.name, IsLost: isLost, IsForced: isForced}}
}

func (c *modelCluster) newMachine(identity Identity, policy Policy) *Machine {
	c.machineCount++
	return New(c, identity, policy, slog.New(slog.NewTextHandler(&c.log, nil)), rand.New(rand.NewPCG(c.machineCount, 0)))
}
