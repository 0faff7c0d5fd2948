package datagram

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
)

const testClusterID = 7

// announcingNode is a testNode whose accepts have greeting.
type announcingNode struct {
	*testNode
	greeting *api.Greeting
}

func (n announcingNode) GetGreeting() *api.Greeting { return n.greeting }

// linearizableCallID is that of the only probe that is not for a seen version.
const linearizableCallID = 100

func (c *testCluster) IsSeenVersionProbe(callID uint64) bool { return callID != linearizableCallID }

// newAnnouncingCluster returns a cluster whose client has a ticket, and a node with which it has no session.
func newAnnouncingCluster(t *testing.T, greeting *api.Greeting) (*testCluster, *testNode) {
	c := newIdleCluster(t, 2)
	c.send(c.nodes[0], newRead(0))
	n := c.nodes[1]
	n.table, c.sent = NewTable(announcingNode{n, greeting}, c.random, 0, 1), nil
	return c, n
}

func newVersionGreeting() *api.Greeting {
	return &api.Greeting{ClusterId: testClusterID, RecentVersions: []*api.RecentVersion{
		{Partition: 4, Epoch: 2, CommitVersion: 40}, {Partition: 5, Epoch: 3, CommitVersion: 50},
	}}
}

func newProbe(partition, epoch uint64) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_PROBE, ClusterId: testClusterID, Partition: partition, Epoch: epoch}
}

func TestAcceptAnswersQueuedProbes(t *testing.T) {
	c, n := newAnnouncingCluster(t, newVersionGreeting())
	c.queue(n, newProbe(5, 3))
	c.send(n, newProbe(4, 2))
	if len(c.sent) != 1 || len(c.responses) != 2 {
		t.Fatalf("%d packets brought %d responses, expected 2 for one join", len(c.sent), len(c.responses))
	}
	for index, expected := range []*api.Response{{CallId: 2, Epoch: 3, CommitVersion: 50}, {CallId: 3, Epoch: 2, CommitVersion: 40}} {
		if actual := c.responses[index]; !actual.EqualVT(expected) {
			t.Errorf("response %d is %v, expected %v", index, actual, expected)
		}
	}
	c.send(n, newProbe(4, 2))
	if !slices.Equal(n.callIDs, []uint64{4}) || n.path.unanswered.Len() != 0 {
		t.Errorf("the node received the calls %v, and %d are unanswered, expected only call 4, which followed the accept", n.callIDs, n.path.unanswered.Len())
	}
}

func TestAcceptLeavesOtherRequestsToTheNode(t *testing.T) {
	c, n := newAnnouncingCluster(t, newVersionGreeting())
	linearizable, foreign := newProbe(4, 2), newProbe(4, 2)
	c.lastCallID, foreign.ClusterId = linearizableCallID-1, testClusterID+1
	for _, request := range []*api.Request{linearizable, newProbe(5, 3), newProbe(4, 1), newProbe(6, 2), foreign} {
		c.queue(n, request)
	}
	c.send(n, newRead(0))
	if expected := []uint64{100, 102, 103, 104, 105}; !slices.Equal(n.callIDs, expected) || len(c.responses) != 6 {
		t.Errorf("the node received the calls %v, and %d were answered, expected %v and 6", n.callIDs, len(c.responses), expected)
	}
}

func TestLargestGreetingFitsInAnAccept(t *testing.T) {
	greeting := newVersionGreeting()
	greeting.MemberName = strings.Repeat("n", MaxGreetingBytes-greeting.SizeVT()-3)
	c, n := newAnnouncingCluster(t, greeting)
	if c.send(n, newProbe(4, 2)); greeting.SizeVT() != MaxGreetingBytes || len(c.responses) != 1 {
		t.Errorf("a greeting of %d bytes brought %d responses, expected 1 with %d bytes", greeting.SizeVT(), len(c.responses), MaxGreetingBytes)
	}
}
