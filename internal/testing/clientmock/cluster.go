// Package clientmock is a scripted cluster with a simulated clock, for the tests of the client's core.
package clientmock

import (
	"errors"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// ClusterID is the first ID of a Cluster.
	ClusterID = 0xc1
	// ForeignClusterID is the cluster of the nodes in Cluster.Foreign.
	ForeignClusterID = 0xf0
	// RoundTrip is the default latency.
	RoundTrip = time.Millisecond
)

// Client is the side of a client's core that a Cluster drives.
type Client interface {
	HandleGreeting(address string, greeting *api.Greeting)
	HandleResponse(address string, response *api.Response)
	HandleLinkFailure(address string, mayHaveSent bool, cause error)
	GetNextDeadline() (deadline time.Duration, exists bool)
	Tick()
}

// Attempt is a request that the client has sent.
type Attempt struct {
	*api.Request
	Address string
	SentAt  time.Duration
	Link    *Link
}

// Link is a connection, which stays with the node to which its address resolved at the time of the dial.
type Link struct {
	Node     string
	IsClosed bool
}

type delivery struct {
	dueAt   time.Duration
	deliver func()
}

// Cluster is a clientcore.Host whose nodes a, b and c answer ROUTES, PROBE and stale epochs, and pass other requests to Serve.
type Cluster struct {
	t *testing.T
	// Client must be set before the first request.
	Client  Client
	Time    time.Duration
	pending []delivery
	Sent    []Attempt
	// Streams holds those that AnswerStream has opened.
	Streams []*Stream

	Links map[string]*Link
	// Disconnected lists the addresses whose connections the client has closed.
	Disconnected []string
	// Resolved maps an address to the nodes that its dials reach in turn. By default that is the node of the same name.
	Resolved map[string][]string
	// Foreign holds the nodes that belong to an unrelated cluster.
	Foreign map[string]bool

	ClusterID      uint64
	PredecessorIDs []uint64
	Layout         routing.Layout
	Routes         *routing.Table[*api.Route]
	CommitVersion  uint64
	Silent, Dead   map[string]bool
	// Unregistered is a node that rejects everything.
	Unregistered string
	// Serve returns the owner's response, or nil for none.
	Serve func(Attempt) *api.Response
	// ServesProbes passes a direct PROBE to Serve too.
	ServesProbes bool
	// GetLatency returns the time until the next request is answered.
	GetLatency func() time.Duration
	// ListWindows, if not nil, returns the windows for the answer to a PING.
	ListWindows func() []uint32
	// heldSince maps the call ID of each request whose Reply Serve has scheduled to its arrival. A PING reports the oldest.
	heldSince map[uint64]time.Duration
	// servedCallID is that of the request in Serve, or 0.
	servedCallID uint64
	// subscriptions holds the ROUTES requests that wait for a newer route.
	subscriptions []Attempt
}

// New returns a Cluster in which node a owns all root partitions of layout.
func New(t *testing.T, layout routing.Layout) *Cluster {
	c := &Cluster{
		t: t, Time: time.Second, ClusterID: ClusterID, Layout: layout, Routes: routing.NewTable[*api.Route](layout),
		CommitVersion: 10, Silent: map[string]bool{}, Dead: map[string]bool{},
		heldSince: map[uint64]time.Duration{},
		Links:     map[string]*Link{}, Resolved: map[string][]string{}, Foreign: map[string]bool{},
		Serve:      func(Attempt) *api.Response { return &api.Response{} },
		GetLatency: func() time.Duration { return RoundTrip },
	}
	for _, partition := range layout.Roots() {
		c.SetRoute(partition, 1, "a", "b", "c")
	}
	return c
}

// SetRoute gives partition the members addresses, the first of which is its owner.
func (c *Cluster) SetRoute(partition routing.Partition, epoch uint64, addresses ...string) {
	route := &api.Route{Partition: uint64(partition), Epoch: epoch}
	for _, address := range addresses {
		route.Members = append(route.Members, &api.Endpoint{Name: address, Address: address})
	}
	c.Routes.Set(partition, route)
	if len(c.subscriptions) > 0 {
		c.Schedule(0, c.answerSubscriptions)
	}
}

// Split replaces partition by its children.
func (c *Cluster) Split(partition routing.Partition) {
	parent, _ := c.Routes.Get(partition)
	for _, child := range partition.Children() {
		c.SetRoute(child, parent.Epoch+1, "a", "b", "c")
	}
}

// RestoreCluster replaces the cluster by one that is declared its successor.
func (c *Cluster) RestoreCluster() {
	c.PredecessorIDs = append(c.PredecessorIDs, c.ClusterID)
	c.ClusterID++
}

// Now implements clientcore.Host.
func (c *Cluster) Now() time.Duration { return c.Time }

// GetLink returns the connection to address, which it opens if necessary.
func (c *Cluster) GetLink(address string) *Link {
	if c.Links[address] == nil {
		c.Links[address] = &Link{Node: address}
		if nodes := c.Resolved[address]; len(nodes) > 0 {
			c.Links[address].Node, c.Resolved[address] = nodes[0], append(nodes[1:], nodes[0])
		}
	}
	return c.Links[address]
}

// Disconnect implements clientcore.Host.
func (c *Cluster) Disconnect(address string) {
	if link := c.Links[address]; link != nil {
		link.IsClosed, c.Disconnected = true, append(c.Disconnected, address)
		delete(c.Links, address)
	}
}

// Send implements clientcore.Host.
func (c *Cluster) Send(address string, request *api.Request) {
	link := c.GetLink(address)
	sent := Attempt{&api.Request{}, address, c.Time, link}
	data, err := request.MarshalVT()
	if err = errors.Join(err, sent.UnmarshalVT(data)); err != nil {
		c.t.Fatal(err)
	}
	c.Sent = append(c.Sent, sent)
	c.Schedule(c.GetLatency(), func() {
		switch {
		case link.IsClosed:
		case c.Dead[link.Node]:
			delete(c.Links, address)
			c.Client.HandleLinkFailure(address, false, errors.New("connection refused"))
		case !c.Silent[link.Node]:
			c.Client.HandleGreeting(address, &api.Greeting{ProtocolVersion: api.MaxProtocolVersion, MemberName: link.Node})
			c.Reply(sent, c.Answer(sent))
		}
	})
}

// Schedule runs deliver after delay.
func (c *Cluster) Schedule(delay time.Duration, deliver func()) {
	if c.servedCallID != 0 {
		c.heldSince[c.servedCallID] = c.Time
	}
	index := sort.Search(len(c.pending), func(index int) bool { return c.pending[index].dueAt > c.Time+delay })
	c.pending = slices.Insert(c.pending, index, delivery{c.Time + delay, deliver})
}

// DropDeliveries discards all that is scheduled, such as the answers in transit.
func (c *Cluster) DropDeliveries() {
	c.pending = nil
	clear(c.heldSince)
}

// Reply completes response, which can be nil, and delivers it as the answer to sent.
func (c *Cluster) Reply(sent Attempt, response *api.Response) {
	if response != nil {
		delete(c.heldSince, sent.CallId)
	}
	if response == nil || sent.Link != nil && sent.Link.IsClosed {
		return
	}
	response.CallId = sent.CallId
	if response.Epoch == 0 {
		response.Epoch = sent.Epoch
	}
	if response.CommitVersion == 0 && response.Status != api.Status_STATUS_REDIRECT {
		response.CommitVersion = c.CommitVersion
	}
	c.Client.HandleResponse(sent.Address, response)
}

// Answer returns the node's response to sent, or nil for none.
func (c *Cluster) Answer(sent Attempt) *api.Response {
	partition := routing.Partition(sent.Partition)
	route, _ := c.Routes.Get(partition)
	clusterID, predecessorIDs := c.ClusterID, c.PredecessorIDs
	if c.Foreign[sent.Link.Node] {
		clusterID, predecessorIDs = ForeignClusterID, nil
	}
	switch {
	case sent.Link.Node == c.Unregistered:
		return &api.Response{Status: api.Status_STATUS_OVERLOADED}
	case sent.ClusterId != 0 && sent.ClusterId != clusterID:
		return &api.Response{Status: api.Status_STATUS_WRONG_CLUSTER, ClusterId: clusterID, PredecessorClusterIds: predecessorIDs}
	case sent.Operation == api.Operation_OPERATION_PING:
		answer := &api.Response{RequestDelayMs: uint32(c.measureRequestDelay().Milliseconds())}
		if c.ListWindows != nil {
			answer.Windows = c.ListWindows()
		}
		return answer
	case len(sent.KnownRoutes.GetPartitions()) > 0:
		return c.subscribe(sent)
	case sent.Operation == api.Operation_OPERATION_ROUTES:
		_, first, _ := c.Routes.Find(sent.RouteHash)
		routes := c.Routes.List()
		routes = routes[slices.Index(routes, first):]
		routes = routes[:min(len(routes), max(int(sent.Limit), 1))]
		for _, hash := range sent.OtherRouteHashes {
			_, other, _ := c.Routes.Find(hash)
			routes = append(routes, other)
		}
		return &api.Response{ClusterId: clusterID, RootCount: uint32(c.Layout), Routes: routes}
	case route == nil || route.Epoch != sent.Epoch:
		return &api.Response{Status: api.Status_STATUS_REDIRECT, Routes: c.Routes.AppendDescendants(nil, partition)}
	case sent.Operation == api.Operation_OPERATION_PROBE && !sent.AllowForwarding && !c.ServesProbes:
		return &api.Response{}
	default:
		if sent.WaitMs == 0 {
			c.servedCallID = sent.CallId
		}
		defer func() { c.servedCallID = 0 }()
		return c.Serve(sent)
	}
}

func (c *Cluster) measureRequestDelay() (delay time.Duration) {
	for _, arrivedAt := range c.heldSince {
		delay = max(delay, c.Time-arrivedAt)
	}
	return delay
}

// Step runs the next delivery or timer that is due by limit, and reports whether there was one.
func (c *Cluster) Step(limit time.Duration) bool {
	deadline, hasTimer := c.Client.GetNextDeadline()
	switch {
	case len(c.pending) > 0 && c.pending[0].dueAt <= limit && (!hasTimer || c.pending[0].dueAt <= deadline):
		next := c.pending[0]
		c.pending, c.Time = c.pending[1:], max(c.Time, next.dueAt)
		next.deliver()
	case hasTimer && deadline <= limit:
		c.Time = max(c.Time, deadline)
		c.Client.Tick()
	default:
		return false
	}
	return true
}

// Advance runs all deliveries and timers of the next duration.
func (c *Cluster) Advance(duration time.Duration) {
	limit := c.Time + duration
	for c.Step(limit) {
		continue
	}
	c.Time = limit
}

// RunUntil runs deliveries and timers until isDone, and fails the test after a simulated minute.
func (c *Cluster) RunUntil(description string, isDone func() bool) {
	c.t.Helper()
	for limit := c.Time + time.Minute; !isDone(); {
		if !c.Step(limit) {
			c.t.Fatalf("%s did not happen within a minute", description)
		}
	}
}

// GetSent returns the requests of Sent with operation.
func (c *Cluster) GetSent(operation api.Operation) []Attempt {
	return slices.DeleteFunc(slices.Clone(c.Sent), func(sent Attempt) bool { return sent.Operation != operation })
}

// ServeStatuses answers with statuses in turn, and then with STATUS_OK.
func (c *Cluster) ServeStatuses(statuses ...api.Status) {
	c.Serve = func(Attempt) *api.Response {
		response := &api.Response{}
		if len(statuses) > 0 {
			response.Status, statuses = statuses[0], statuses[1:]
		}
		return response
	}
}
