package clientcore

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/testing/clientmock"
)

const (
	testClusterID    = clientmock.ClusterID
	foreignClusterID = clientmock.ForeignClusterID
	roundTrip        = clientmock.RoundTrip
)

type attempt = clientmock.Attempt

// harness is a Core on a mock cluster.
type harness struct {
	*clientmock.Cluster
	t    *testing.T
	core *Core
	// host gets the requests of core. A test can replace it by one that wraps the harness.
	host Host
}

// forwardingHost passes each call to the current host of a harness.
type forwardingHost struct{ *harness }

func (h forwardingHost) Send(address string, request *api.Request) { h.host.Send(address, request) }

func (h forwardingHost) IsUnsent(address string, callID uint64) bool {
	queue, hasQueue := h.host.(SendQueue)
	return hasQueue && queue.IsUnsent(address, callID)
}

func newHarness(t *testing.T, layout routing.Layout, config Config) *harness {
	h := &harness{Cluster: clientmock.New(t, layout), t: t}
	if config.Endpoints == nil {
		config.Endpoints = []string{"a", "b", "c"}
	}
	config.Random = rand.New(rand.NewPCG(1, 2))
	h.host, h.core = h.Cluster, New(forwardingHost{h}, config)
	h.Client = h.core
	return h
}

// getFirstEndpoint returns the address that a new Core dials first.
func (h *harness) getFirstEndpoint() string { return h.core.pool.Peers[0].Address }

func (h *harness) getLowestEndpoint() (lowest string) {
	for _, endpoint := range h.core.pool.ListEndpoints() {
		lowest = min(cmp.Or(lowest, endpoint.Address), endpoint.Address)
	}
	return lowest
}

// setFirstEndpoint replaces the random choice of a new Core.
func (h *harness) setFirstEndpoint(address string) {
	for h.getFirstEndpoint() != address {
		h.core.router.Reset()
	}
}

// suspect makes the client find the node at address silent.
func (h *harness) suspect(address string) {
	peer, wasSilent := h.core.pool.GetPeer(address), h.Silent[address]
	h.Silent[address] = true
	h.core.pool.Ping(peer)
	h.Advance(h.core.pool.GetTimeout(peer))
	h.core.pool.Monitor(peer, 0, 0)
	h.Advance(roundTrip)
	h.Silent[address] = wasSilent
}

// future is the result of a started call.
type future struct {
	Result
	call   *Call
	isDone bool
}

func (h *harness) start(request *api.Request, timeout time.Duration) *future {
	f := &future{}
	f.call = h.core.Do(request, timeout, func(result Result) {
		if f.isDone {
			h.t.Fatalf("the handler of %v was called twice", request.Operation)
		}
		f.Result, f.isDone = result, true
	})
	return f
}

func (h *harness) wait(f *future) Result {
	h.t.Helper()
	h.RunUntil("the end of the call", func() bool { return f.isDone })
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
	h.Sent = nil
}

func (h *harness) expectIdle() {
	h.t.Helper()
	h.Advance(time.Minute)
	c := h.core
	if c.scheduler.CountTimers()+c.scheduler.CountTasks() > 0 || !c.calls.IsIdle() {
		h.t.Fatalf("%d timers and %d tasks remain, and IsIdle of the calls is %t, expected none and true",
			c.scheduler.CountTimers(), c.scheduler.CountTasks(), c.calls.IsIdle())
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
