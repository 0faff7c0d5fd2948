package watches

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/budget"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/flow"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/routes"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/testing/clientmock"
)

const (
	testClusterID = clientmock.ClusterID
	roundTrip     = clientmock.RoundTrip
)

type attempt = clientmock.Attempt

// testClient has the parts of a clientcore.Core that lists and watches need.
type testClient struct {
	*Manager
	*calls.Engine
	router *routes.Router
}

func (c testClient) HandleGreeting(address string, greeting *api.Greeting) {
	c.router.HandleGreeting(address, greeting)
}

func (c testClient) HandleLinkFailure(address string, mayHaveSent bool, cause error) {
	c.router.HandleLinkFailure(address, mayHaveSent, cause)
	c.Manager.HandleLinkFailure(address)
}

func (c testClient) HandleResponse(address string, response *api.Response) {
	if response.StreamUpdate != nil {
		c.HandleUpdate(address, response.StreamUpdate)
	} else {
		c.Engine.HandleResponse(address, response)
	}
}

func (c testClient) GetNextDeadline() (time.Duration, bool) { return c.scheduler.GetNextDeadline() }

func (c testClient) Tick() { c.scheduler.RunTimers() }

// noObserver stands for the leases.
type noObserver struct{}

func (noObserver) ObserveStart(*api.Request) (_, _ bool)                { return false, false }
func (noObserver) ObserveReleaseEnd(*api.Request)                       {}
func (noObserver) ObserveResponse(*calls.Call, *api.Response)           {}
func (noObserver) ObserveEvents([]*api.Event)                           {}
func (noObserver) ObserveList(_, _, _ []byte) func([]*api.Record, bool) { return nil }

// harness is a client on a mock cluster.
type harness struct {
	*clientmock.Cluster
	t      *testing.T
	core   testClient
	random *rand.Rand
}

func newHarness(t *testing.T, layout routing.Layout) *harness {
	h := &harness{Cluster: clientmock.New(t, layout), t: t, random: rand.New(rand.NewPCG(1, 2))}
	h.startClient()
	return h
}

// startClient replaces the client by a new one.
func (h *harness) startClient() {
	timers, retryBudget := scheduler.New(h, h.random), budget.New(h)
	peers := pool.New(timers, h, retryBudget, pool.Config{Endpoints: []string{"a", "b", "c"}})
	router, behaviors := routes.New(timers, peers, routes.Config{}), GetBehaviors()
	behaviors[api.Operation_OPERATION_ROUTES] = &calls.Behavior{Answer: router.Describe}
	engine := calls.New(timers, router, flow.New(timers, nil), retryBudget, calls.Config{Behaviors: behaviors})
	engine.SetObserver(noObserver{})
	h.core = testClient{New(timers, engine, router, noObserver{}), engine, router}
	h.Client = h.core
}

// warmUp fetches the route of key "k", and forgets the requests.
func (h *harness) warmUp() {
	h.t.Helper()
	request := &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte("k")}
	read := h.core.Do(request, 0, func(result calls.Result) { expectError(h.t, result.Err, nil) })
	h.RunUntil("the end of the read", func() bool { return !read.IsActive() })
	h.Sent = nil
}

func (h *harness) expectIdle() {
	h.t.Helper()
	h.Advance(time.Minute)
	timerCount, taskCount := h.core.scheduler.CountTimers(), h.core.scheduler.CountTasks()
	if timerCount+taskCount > 0 || !h.core.IsIdle() {
		h.t.Fatalf("%d timers and %d tasks remain, and IsIdle is %t, expected none and true", timerCount, taskCount, h.core.IsIdle())
	}
}

func serveNothing(attempt) *api.Response { return nil }

// expectError also requires that err matches ErrUnknown only if that is expected.
func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) || errors.Is(err, failure.ErrUnknown) != errors.Is(expected, failure.ErrUnknown) {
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
