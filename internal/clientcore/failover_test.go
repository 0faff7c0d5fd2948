package clientcore

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

const failoverPartitionCount = 256

// probeAllPartitions starts a PROBE for each partition, and waits for their success.
func (h *harness) probeAllPartitions() {
	h.t.Helper()
	var probes []*future
	for _, partition := range h.Layout.Roots() {
		probes = append(probes, h.start(&api.Request{Operation: api.Operation_OPERATION_PROBE, Partition: uint64(partition)}, 0))
	}
	for _, probe := range probes {
		expectError(h.t, h.wait(probe).Err, nil)
	}
}

// startFailover kills node a, and moves its partitions to b after delay.
func (h *harness) startFailover(delay time.Duration) {
	h.Dead["a"], h.Sent = true, nil
	h.core.HandleLinkFailure("a", true, errors.New("reset"))
	h.Schedule(delay, func() {
		for _, partition := range h.Layout.Roots() {
			h.SetRoute(partition, 2, "b", "c", "a")
		}
	})
}

func TestFailoverOfManyPartitionsTakesFewRoundTripsAndOneQueryEach(t *testing.T) {
	for _, latency := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			const failoverDelay = 500 * time.Millisecond
			h := newHarness(t, failoverPartitionCount, Config{})
			var busyUntil time.Duration
			h.GetLatency = func() time.Duration {
				busyUntil = max(busyUntil, h.Time) + 100*time.Microsecond
				return busyUntil - h.Time + latency
			}
			for range 10 {
				h.probeAllPartitions()
			}
			h.startFailover(failoverDelay)
			failedAt := h.Time
			h.probeAllPartitions()
			queries := h.GetSent(api.Operation_OPERATION_ROUTES)
			expectAtMost(t, "query count", len(queries), failoverPartitionCount*5/4)
			expectAtMost(t, "time until the last query", queries[len(queries)-1].SentAt-failedAt, failoverDelay+3*latency)
		})
	}
}

func TestHandoverToARestartedNodeEndsItsSuspicion(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.startFailover(time.Second)
	expectError(t, h.do(newGet("k")).Err, nil)
	h.Dead["a"] = false
	h.SetRoute(1, 3, "a", "b", "c")
	startedAt := h.Time
	expectError(t, h.do(newGet("k")).Err, nil)
	expectAtMost(t, "wait", h.Time-startedAt, 2*roundTrip)
}

// sendRouteChanges tells the client that b owns partitions in epoch 2. change may modify the response.
func (h *harness) sendRouteChanges(change func(*api.RouteChanges), partitions ...routing.Partition) {
	changes := &api.RouteChanges{}
	for _, name := range []string{"a", "b", "c"} {
		changes.Endpoints = append(changes.Endpoints, &api.Endpoint{Name: name, Address: name})
	}
	for _, partition := range partitions {
		h.SetRoute(partition, 2, "b", "c", "a")
		changes.Partitions, changes.Epochs = append(changes.Partitions, uint64(partition)), append(changes.Epochs, 2)
		changes.MemberIndexes = append(changes.MemberIndexes, 1, 2, 0)
	}
	change(changes)
	h.core.HandleResponse("a", &api.Response{CallId: h.core.pool.LastCallID + 1, RouteChanges: changes})
}

func TestRouteChangesReplaceRoutesAndDispatchTheirCalls(t *testing.T) {
	h := newHarness(t, failoverPartitionCount, Config{})
	h.probeAllPartitions()
	h.Silent["a"] = true
	waiting := h.start(newGet("k"), 0)
	h.Sent = nil
	h.sendRouteChanges(func(*api.RouteChanges) {}, h.Layout.Roots()...)
	h.probeAllPartitions()
	expectEqual(t, "isDone of the waiting call", waiting.isDone, true)
	expectEqual(t, "request count", len(h.Sent), failoverPartitionCount+1)
}

func TestMalformedRouteChangesAreIgnored(t *testing.T) {
	for name, change := range map[string]func(*api.RouteChanges){
		"epochs":         func(changes *api.RouteChanges) { changes.Epochs = nil },
		"member_indexes": func(changes *api.RouteChanges) { changes.MemberIndexes = changes.MemberIndexes[:2] },
		"endpoints":      func(changes *api.RouteChanges) { changes.Endpoints = changes.Endpoints[:2] },
	} {
		h := newHarness(t, 1, Config{})
		h.warmUp()
		h.sendRouteChanges(change, 1)
		h.start(newGet("k"), 0)
		expectEqual(t, "epoch after route_changes with too few "+name, h.Sent[0].Epoch, 1)
	}
}

func TestLightClientCachesFewRoutesThatItDoesNotUse(t *testing.T) {
	const callCount = 40
	h := newHarness(t, 2048, Config{})
	var reads []*future
	for index := range callCount {
		reads = append(reads, h.start(newGet(strconv.Itoa(index)), 0))
	}
	for _, read := range reads {
		expectError(t, h.wait(read).Err, nil)
	}
	expectAtMost(t, "lookup count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), 2)
	expectAtMost(t, "route count", len(h.core.router.List()), 2*callCount)
}

func TestSilentOwnerIsQueriedAsSoonAsItTimesOut(t *testing.T) {
	const latency = 20 * time.Millisecond
	h := newHarness(t, 1, Config{})
	h.GetLatency = func() time.Duration { return latency }
	for range 50 {
		h.warmUp()
	}
	h.Silent["a"] = true
	h.SetRoute(1, 2, "b", "c", "a")
	startedAt := h.Time
	expectError(t, h.do(newGet("k")).Err, nil)
	expectAtMost(t, "wait", h.Time-startedAt, minTimeout+3*latency+minResetPollInterval)
}

func TestDialsOfAFailedOwnerBackOffExponentially(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.startFailover(5 * time.Second)
	expectError(t, h.do(newGet("k")).Err, nil)
	dials := slices.DeleteFunc(h.Sent, func(sent attempt) bool { return sent.Address != "a" })
	expectAtMost(t, "dial count", len(dials), 12)
}
