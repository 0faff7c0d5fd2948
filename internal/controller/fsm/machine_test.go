package fsm

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// exchange hands envelope to machine, and returns its only answer, or nil.
func (c *modelCluster) exchange(machine *Machine, envelope *wire.Envelope) *wire.Envelope {
	c.outbox, envelope.ReplyAddress = nil, "elsewhere"
	machine.HandleEnvelope(envelope)
	if len(c.outbox) == 0 {
		return nil
	}
	return c.decodeEnvelope(c.outbox[0].payload)
}

func TestDelayedRegisterSupersedesNoLiveProcess(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	n := c.nodes[0]
	var delayed []*wire.Register
	for range 2 {
		delayed = append(delayed, n.register.CloneVT(), &wire.Register{Name: n.name, Nonce: 999, SupersededIncarnation: n.incarnation})
		previous := n.incarnation
		n.start()
		if c.settle(); c.leader.GetNode(n.id).PreviousIncarnation != previous {
			t.Fatalf("%v, expected previous incarnation %d", c.leader.GetNode(n.id).NodeRecord, previous)
		}
	}
	for _, register := range append(delayed, n.register) {
		c.deliver(&wire.Envelope{Register: register, ReplyAddress: n.name})
		c.commit(state.Encode(&wire.Command{Registrations: []*wire.Registration{{Register: register, Address: n.name}}}))
		if c.run(time.Second); !n.isRunning {
			t.Fatalf("the delayed %v superseded incarnation %d", register, n.incarnation)
		}
	}
}

func TestSupersededProcessIsTold(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	n := c.nodes[0]
	report := n.lastReport
	n.start()
	c.settle()
	update := c.exchange(c.leader, &wire.Envelope{ClusterId: testClusterID, Report: report}).GetMapUpdate()
	if len(update.GetNodes()) != 1 || update.Nodes[0].Incarnation != n.incarnation {
		t.Fatalf("the old process was sent %v, expected incarnation %d", update, n.incarnation)
	}
}

func TestBadMessagesAreRejected(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	for expected, envelope := range map[string]*wire.Envelope{
		"belongs to cluster": {ClusterId: 7, Register: &wire.Register{Name: "n9"}},
		"is empty":           {Register: &wire.Register{}},
		"exceeds":            {Register: &wire.Register{Name: "n9", Rack: strings.Repeat("r", maxLabelBytes+1)}},
	} {
		if reply := c.exchange(c.leader, envelope).GetRegisterReply(); !strings.Contains(reply.GetError(), expected) {
			t.Errorf("%v: reply %v, expected an error that contains %q", envelope, reply, expected)
		}
	}
	for _, envelope := range []*wire.Envelope{
		{ClusterId: 7, Report: &wire.Report{Node: c.nodes[0].id, Incarnation: c.nodes[0].incarnation, Sequence: 1000}},
		{ClusterId: testClusterID, Report: &wire.Report{Node: c.nodes[0].id, Incarnation: c.nodes[0].incarnation, Sequence: 1}},
		{ClusterId: 7, RouteQuery: &wire.RouteQuery{}},
	} {
		if answer := c.exchange(c.leader, envelope); answer != nil {
			t.Errorf("%v: answer %v, expected none", envelope, answer)
		}
	}
	answer := c.exchange(c.leader, &wire.Envelope{ClusterId: testClusterID, Report: &wire.Report{Node: 99}})
	if !answer.GetAsksForRegistry() || c.leader.TakeProposal() != nil {
		t.Errorf("answer %v to an unknown node, expected a request for its registry and no proposal", answer)
	}
	c.expectRejection(&wire.AdminRequest{}, "no call")
	c.expectRejection(wire.NewSplitRequest(77), "partition 77 does not exist")
	c.expectRejection(newDrain(&modelNode{name: "n9"}, true), `"n9" is not registered`)
}

func TestChangeWaitsForAnEarlierOneOfItsSubject(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	c.responses = nil
	c.leader.HandleAdmin(1, 1, newDrain(c.nodes[0], true))
	c.leader.HandleAdmin(1, 2, newDrain(c.nodes[0], false))
	c.waitUntil(5*time.Second, "both responses", func() bool { return len(c.responses) == 2 })
	if c.leader.GetNode(c.nodes[0].id).IsDraining {
		t.Errorf("%s is draining after a drain and its cancellation", c.nodes[0].name)
	}
}

func TestProposedDrainIsNotRejectedAfterAnotherNodeFails(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	_, _, drained, failed := c.getMembers()
	c.responses, c.holdsProposals = nil, true
	c.leader.HandleAdmin(1, 1, newDrain(drained, true))
	failed.kill()
	c.run(100 * time.Millisecond)
	c.holdsProposals = false
	c.run(time.Second)
	if rejection, isDraining := c.responses[0].Message, c.leader.GetNode(drained.id).IsDraining; rejection != "" || !isDraining {
		t.Errorf("rejection %q and IsDraining %t, expected a drain without a rejection", rejection, isDraining)
	}
}

func TestNewerFormatIsRejected(t *testing.T) {
	machine := (&modelCluster{}).newMachine(state.Identity{RootCount: 1}, policy.Policy{})
	const version = uint32(ids.MaxClusterVersion) + 1
	for _, err := range []error{
		machine.Apply(1, state.Encode(&wire.Command{FormatVersion: version})),
		machine.RestoreSnapshot(1, state.Encode(&wire.ControlSnapshot{FormatVersion: version})),
	} {
		if err == nil || !strings.Contains(err.Error(), fmt.Sprint("format version ", version)) {
			t.Errorf("error %v, expected one that names format version %d", err, version)
		}
	}
}

func TestApplySkipsChangesWhosePreconditionFails(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, owner, _, _ := c.getMembers()
	apply := func(change *wire.PartitionChange) (isApplied bool) {
		change.Partition = 1
		c.commit(state.Encode(&wire.Command{PartitionChanges: []*wire.PartitionChange{change}}))
		return p.Info.Revision == c.leader.Revision
	}
	newTarget := func(number uint64) *wire.EpochInfo {
		return &wire.EpochInfo{Number: number, Owner: owner.id, OwnerIncarnation: owner.incarnation, Members: p.Info.Active.Members}
	}
	for _, number := range []uint64{2, 3} {
		if !apply(&wire.PartitionChange{Revision: p.Info.Revision, Begin: newTarget(number)}) {
			t.Fatalf("epoch %d did not begin", number)
		}
	}
	for _, change := range []*wire.PartitionChange{
		{Revision: p.Info.Revision, Begin: newTarget(3)},
		{Revision: p.Info.Revision - 1, Begin: newTarget(4)},
		{Begin: newTarget(4)},
		{Revision: p.Info.Revision, ActivatedEpoch: 2},
		{Revision: p.Info.Revision, IsComplete: true},
	} {
		if apply(change) {
			t.Errorf("%v was applied", change)
		}
	}
	c.commit(state.Encode(&wire.Command{NodeChanges: []*wire.NodeChange{{Node: owner.id, Incarnation: owner.incarnation, IsRemoved: true}}}))
	if c.leader.RemovedCount != 0 {
		t.Errorf("a node that holds a copy was removed")
	}
	c.commit(state.Encode(&wire.Command{Registrations: []*wire.Registration{
		{Register: &wire.Register{MaxClusterVersion: uint32(ids.MaxClusterVersion), Name: owner.name, Nonce: 999, SupersededIncarnation: owner.incarnation}},
	}}))
	if apply(&wire.PartitionChange{Revision: p.Info.Revision, ActivatedEpoch: 3}) {
		t.Errorf("the epoch of a superseded incarnation was activated")
	}
}

func TestFollowerRedirectsAllButRouteQueries(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 4})
	c.follower.SetGroup(false, "leader", nil)
	if hint := c.exchange(c.follower, &wire.Envelope{Register: &wire.Register{Name: "n9"}}).GetLeaderHint(); hint.GetLeaderAddress() != "leader" {
		t.Errorf("hint %v, expected the leader's address", hint)
	}
	query := &wire.RouteQuery{Hash: math.MaxUint64/2 + 1, Limit: 10}
	update := c.exchange(c.follower, &wire.Envelope{ClusterId: testClusterID, RouteQuery: query}).GetMapUpdate()
	if len(update.GetPartitions()) != 2 || update.Partitions[0].Partition != 6 || len(update.Nodes) != 3 || !update.IsQueryReply {
		t.Errorf("answer %v, expected partitions 6 and 7 with their three nodes", update)
	}
	c.holdsProposals = true
	c.leader.HandleAdmin(1, 1, wire.NewSplitRequest(4))
	c.changeLeader()
	if len(c.responses) != 1 || c.responses[0].Status != api.Status_STATUS_REDIRECT {
		t.Errorf("responses %v to a call that waited on the old leader, expected a redirect", c.responses)
	}
}

func TestLargeMapIsSentOnlyInPart(t *testing.T) { requirePartialMaps(t, policy.MaxSharedPartitions+1) }

func TestMapIsSentOnlyInPartToManyNodes(t *testing.T) { requirePartialMaps(t, 1024) }

func requirePartialMaps(t *testing.T, partitionCount int) {
	c := newUnstartedCluster(t, clusterShape{nodeCount: 300, rackCount: 10, partitionCount: partitionCount})
	c.waitUntilHealthy(0)
	n := c.nodes[0]
	if count := len(n.knownNodes); count > 16 {
		t.Fatalf("n1 knows %d nodes, expected only its peers", count)
	}
	sentCount := c.sentCount
	n.start()
	c.waitUntilHealthy(0)
	for _, other := range c.nodes {
		if info := other.knownNodes[n.id]; info != nil && info.Incarnation != n.incarnation {
			t.Errorf("%s knows incarnation %d of its peer, expected %d", other.name, info.Incarnation, n.incarnation)
		}
	}
	if count := c.sentCount - sentCount; count > 150 {
		t.Errorf("a restart caused %d messages, expected at most 150", count)
	}
}

func TestNodeCatchesUpOnMissedUpdates(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 3, partitionCount: 12})
	n := c.nodes[0]
	n.dropsInbound = true
	for range 30 {
		c.nodes[5].start()
		c.settle()
	}
	n.dropsInbound = false
	c.run(1100 * time.Millisecond)
	if info := n.knownNodes[c.nodes[5].id]; n.knownRevision != c.leader.Revision || info.Incarnation != c.nodes[5].incarnation {
		t.Fatalf("n1 knows revision %d and %v, expected revision %d and incarnation %d", n.knownRevision, info, c.leader.Revision, c.nodes[5].incarnation)
	}
	if count := len(c.leader.Changes); count > 2*(6+12)+1 {
		t.Fatalf("the change log holds %d entries for 6 nodes and 12 partitions", count)
	}
}

func TestStatusExplainsProblems(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 16})
	getStatus := func() *wire.ClusterStatus {
		return c.mustCall(&wire.AdminRequest{GetStatus: &wire.GetStatusRequest{}}).Status
	}
	if status := getStatus(); !status.IsHealthy || len(status.Problems) > 0 {
		t.Fatalf("status %v, expected a healthy one", status)
	}
	c.nodes[0].kill()
	c.nodes[1].copies[0].HasHashMismatch = true
	c.run(time.Second)
	status := getStatus()
	var codes []string
	for _, problem := range status.Problems {
		codes = append(codes, problem.Code)
	}
	if expected := []string{"hash_mismatch", "node_down", "partition_degraded"}; status.IsHealthy || !slices.Equal(codes, expected) {
		t.Errorf("healthy %v with problems %v, expected %v", status.IsHealthy, status.Problems, expected)
	}
	if change := status.RecentChanges[0]; change.PreviousOwner != "n1" || !strings.HasPrefix(change.Reason, "failover") || change.AgeMs != 950 {
		t.Errorf("newest change %v, expected a failover from n1, 950 ms ago", change)
	}
	c.expectProblem("partition_degraded", "no other node")
}

func TestSilentNodeIsToldOfTheLeader(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	n := c.findNonMember(c.getPartition(1))
	n.kill()
	c.run(5 * time.Second)
	c.outbox, c.now = nil, c.now+c.leader.policy.SilenceTimeout
	c.leader.Tick()
	if !slices.ContainsFunc(c.outbox, func(sent sentMessage) bool {
		return sent.address == n.name && c.decodeEnvelope(sent.payload).LeaderHint != nil
	}) {
		t.Fatalf("none of %d messages is a leader hint for %s", len(c.outbox), n.name)
	}
}

func TestPlannedOwnerIsAMemberAfterTheMembersChanged(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p := c.getPartition(1)
	const formerMember = 99
	learner := c.findNonMember(p).id
	p.Plan = &wire.Plan{Owner: learner, Learner: learner, Replaced: formerMember}
	defer func() { p.Plan = nil }()
	if epoch := c.leader.leader.planner.GetPlannedEpoch(p); !slices.Contains(epoch.Members, epoch.Owner) {
		t.Fatalf("planned epoch %v, expected an owner among its members", epoch)
	}
}

func TestLogProbeCommitsOneCommandAfterItsRevision(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	revision := c.mustCall(&wire.AdminRequest{ProbeLog: &wire.ProbeLogRequest{}}).Status.Revision
	if c.expectNoEpochChange(time.Second); c.index != revision+1 {
		t.Errorf("last index %d, expected %d", c.index, revision+1)
	}
}
