package clientcore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	testClusterID    = 0xc1
	foreignClusterID = 0xf0
	roundTrip        = time.Millisecond
)

// attempt is a request that the Session has sent.
type attempt struct {
	*api.Request
	address string
	sentAt  time.Duration
	link    *testLink
}

// testLink is a connection, which stays with the node to which its address resolved at the time of the dial.
type testLink struct {
	node     string
	isClosed bool
}

type delivery struct {
	dueAt   time.Duration
	deliver func()
}

// harness is a Host whose nodes a, b and c answer ROUTES, PROBE and stale epochs, and pass other requests to serve.
type harness struct {
	t       *testing.T
	session *Session
	now     time.Duration
	pending []delivery
	sent    []attempt

	links map[string]*testLink
	// disconnected lists the addresses whose connections the Session has closed.
	disconnected []string
	// resolved maps an address to the nodes that its dials reach in turn. By default that is the node of the same name.
	resolved map[string][]string
	// foreign holds the nodes that belong to an unrelated cluster.
	foreign map[string]bool

	clusterID      uint64
	predecessorIDs []uint64
	layout         routing.Layout
	routes         *routing.Table[*api.Route]
	commitVersion  uint64
	silent, dead   map[string]bool
	// unregistered is a node that rejects everything.
	unregistered string
	// serve returns the owner's response, or nil for none.
	serve func(attempt) *api.Response
	// servesProbes passes a direct PROBE to serve too.
	servesProbes bool
	// getLatency returns the time until the next request is answered.
	getLatency func() time.Duration
}

func newHarness(t *testing.T, layout routing.Layout, config Config) *harness {
	h := &harness{
		t: t, now: time.Second, clusterID: testClusterID, layout: layout, routes: routing.NewTable[*api.Route](layout),
		commitVersion: 10, silent: map[string]bool{}, dead: map[string]bool{},
		links: map[string]*testLink{}, resolved: map[string][]string{}, foreign: map[string]bool{},
		serve:      func(attempt) *api.Response { return &api.Response{} },
		getLatency: func() time.Duration { return roundTrip },
	}
	for _, partition := range layout.Roots() {
		h.setRoute(partition, 1, "a", "b", "c")
	}
	if config.Endpoints == nil {
		config.Endpoints = []string{"a", "b", "c"}
	}
	config.Random = rand.New(rand.NewPCG(1, 2))
	h.session = New(h, config)
	return h
}

func (h *harness) setRoute(partition routing.Partition, epoch uint64, addresses ...string) {
	route := &api.Route{Partition: uint64(partition), Epoch: epoch}
	for _, address := range addresses {
		route.Members = append(route.Members, &api.Endpoint{Name: address, Address: address})
	}
	h.routes.Set(partition, route)
}

func (h *harness) split(partition routing.Partition) {
	parent, _ := h.routes.Get(partition)
	for _, child := range partition.Children() {
		h.setRoute(child, parent.Epoch+1, "a", "b", "c")
	}
}

// restoreCluster replaces the cluster by one that is declared its successor.
func (h *harness) restoreCluster() {
	h.predecessorIDs = append(h.predecessorIDs, h.clusterID)
	h.clusterID++
}

func (h *harness) Now() time.Duration { return h.now }

func (h *harness) getLink(address string) *testLink {
	if h.links[address] == nil {
		h.links[address] = &testLink{node: address}
		if nodes := h.resolved[address]; len(nodes) > 0 {
			h.links[address].node, h.resolved[address] = nodes[0], append(nodes[1:], nodes[0])
		}
	}
	return h.links[address]
}

func (h *harness) Disconnect(address string) {
	if link := h.links[address]; link != nil {
		link.isClosed, h.disconnected = true, append(h.disconnected, address)
		delete(h.links, address)
	}
}

func (h *harness) Send(address string, request *api.Request) {
	link := h.getLink(address)
	sent := attempt{&api.Request{}, address, h.now, link}
	data, err := request.MarshalVT()
	if err = errors.Join(err, sent.UnmarshalVT(data)); err != nil {
		h.t.Fatal(err)
	}
	h.sent = append(h.sent, sent)
	h.schedule(h.getLatency(), func() {
		switch {
		case link.isClosed:
		case h.dead[link.node]:
			delete(h.links, address)
			h.session.HandleLinkFailure(address, false, errors.New("connection refused"))
		case !h.silent[link.node]:
			h.session.HandleGreeting(address, &api.Greeting{MemberName: link.node})
			h.reply(sent, h.answer(sent))
		}
	})
}

func (h *harness) schedule(delay time.Duration, deliver func()) {
	index := sort.Search(len(h.pending), func(index int) bool { return h.pending[index].dueAt > h.now+delay })
	h.pending = slices.Insert(h.pending, index, delivery{h.now + delay, deliver})
}

func (h *harness) reply(sent attempt, response *api.Response) {
	if response == nil || sent.link != nil && sent.link.isClosed {
		return
	}
	response.CallId = sent.CallId
	if response.Epoch == 0 {
		response.Epoch = sent.Epoch
	}
	if response.CommitVersion == 0 && response.Status != api.Status_STATUS_REDIRECT {
		response.CommitVersion = h.commitVersion
	}
	h.session.HandleResponse(sent.address, response)
}

func (h *harness) answer(sent attempt) *api.Response {
	partition := routing.Partition(sent.Partition)
	route, _ := h.routes.Get(partition)
	clusterID, predecessorIDs := h.clusterID, h.predecessorIDs
	if h.foreign[sent.link.node] {
		clusterID, predecessorIDs = foreignClusterID, nil
	}
	switch {
	case sent.link.node == h.unregistered:
		return &api.Response{Status: api.Status_STATUS_OVERLOADED}
	case sent.ClusterId != 0 && sent.ClusterId != clusterID:
		return &api.Response{Status: api.Status_STATUS_WRONG_CLUSTER, ClusterId: clusterID, PredecessorClusterIds: predecessorIDs}
	case sent.Operation == api.Operation_OPERATION_ROUTES:
		_, first, _ := h.routes.Find(sent.RouteHash)
		routes := h.routes.List()
		routes = routes[slices.Index(routes, first):]
		routes = routes[:min(len(routes), int(sent.Limit))]
		for _, hash := range sent.OtherRouteHashes {
			_, other, _ := h.routes.Find(hash)
			routes = append(routes, other)
		}
		return &api.Response{ClusterId: clusterID, RootCount: uint32(h.layout), Routes: routes}
	case route == nil || route.Epoch != sent.Epoch:
		return &api.Response{Status: api.Status_STATUS_REDIRECT, Routes: h.routes.AppendDescendants(nil, partition)}
	case sent.Operation == api.Operation_OPERATION_PROBE && !sent.AllowForwarding && !h.servesProbes:
		return &api.Response{}
	default:
		return h.serve(sent)
	}
}

// step runs the next delivery or timer that is due by limit, and reports whether there was one.
func (h *harness) step(limit time.Duration) bool {
	deadline, hasTimer := h.session.GetNextDeadline()
	switch {
	case len(h.pending) > 0 && h.pending[0].dueAt <= limit && (!hasTimer || h.pending[0].dueAt <= deadline):
		next := h.pending[0]
		h.pending, h.now = h.pending[1:], max(h.now, next.dueAt)
		next.deliver()
	case hasTimer && deadline <= limit:
		h.now = max(h.now, deadline)
		h.session.Tick()
	default:
		return false
	}
	return true
}

func (h *harness) advance(duration time.Duration) {
	limit := h.now + duration
	for h.step(limit) {
		continue
	}
	h.now = limit
}

func (h *harness) runUntil(description string, isDone func() bool) {
	h.t.Helper()
	for limit := h.now + time.Minute; !isDone(); {
		if !h.step(limit) {
			h.t.Fatalf("%s did not happen within a minute", description)
		}
	}
}

// future is the result of a started call.
type future struct {
	Result
	call   *Call
	isDone bool
}

func (h *harness) start(request *api.Request, timeout time.Duration) *future {
	f := &future{}
	f.call = h.session.Do(request, timeout, func(result Result) {
		if f.isDone {
			h.t.Fatalf("the handler of %v was called twice", request.Operation)
		}
		f.Result, f.isDone = result, true
	})
	return f
}

func (h *harness) wait(f *future) Result {
	h.t.Helper()
	h.runUntil("the end of the call", func() bool { return f.isDone })
	return f.Result
}

func (h *harness) do(request *api.Request) Result {
	h.t.Helper()
	return h.wait(h.start(request, 10*time.Second))
}

// warmUp fetches the route and the seen version of key "k", and forgets the requests.
func (h *harness) warmUp() {
	h.t.Helper()
	expectError(h.t, h.do(newGet("k")).Err, nil)
	h.sent = nil
}

func (h *harness) getSent(operation api.Operation) []attempt {
	return slices.DeleteFunc(slices.Clone(h.sent), func(sent attempt) bool { return sent.Operation != operation })
}

// serveStatuses answers with statuses in turn, and then with STATUS_OK.
func (h *harness) serveStatuses(statuses ...api.Status) {
	h.serve = func(attempt) *api.Response {
		response := &api.Response{}
		if len(statuses) > 0 {
			response.Status, statuses = statuses[0], statuses[1:]
		}
		return response
	}
}

func (h *harness) expectIdle() {
	h.t.Helper()
	h.advance(time.Minute)
	s := h.session
	if len(s.timers)+s.attempts.count+len(s.superseded)+len(s.barriers)+len(s.tasks) > 0 {
		h.t.Fatalf("%d timers, %d attempts, %d barriers and %d tasks remain, expected none",
			len(s.timers), s.attempts.count+len(s.superseded), len(s.barriers), len(s.tasks))
	}
}

func serveNothing(attempt) *api.Response { return nil }

func newGet(key string) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(key)}
}

func newPut(key string) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte(key), Value: []byte("v")}
}

// expectError also requires that err matches ErrUnknown only if that is expected.
func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) || errors.Is(err, ErrUnknown) != errors.Is(expected, ErrUnknown) {
		t.Fatalf("error %v, expected %v", err, expected)
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func expectAtMost[T int | time.Duration](t *testing.T, name string, actual, limit T) {
	t.Helper()
	if actual > limit {
		t.Fatalf("%s is %v, expected at most %v", name, actual, limit)
	}
	t.Logf("%s: %v", name, actual)
}
