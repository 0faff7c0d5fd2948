package clientcore

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestFailoverIsNoticedSoonAndWithFewQueries(t *testing.T) {
	for name, test := range map[string]struct {
		config                  Config
		isKilled                bool
		failoverDelay, maxExtra time.Duration
		maxQueryCount           int
	}{
		"killed":           {Config{}, true, 20 * time.Millisecond, 15 * time.Millisecond, 5},
		"paused":           {Config{}, false, 520 * time.Millisecond, 130 * time.Millisecond, 6},
		"paused, long":     {Config{}, false, 30 * time.Second, 510 * time.Millisecond, 200},
		"paused, forwards": {Config{SingleConnection: true}, false, 520 * time.Millisecond, 1100 * time.Millisecond, 12},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, test.config)
			h.warmUp()
			h.Serve = serveNothing
			var last *future
			for index := range 1000 {
				last = h.start(newPut(fmt.Sprint(index)), 0)
			}
			h.Silent["a"], h.Dead["a"] = true, test.isKilled
			if test.isKilled {
				h.DropDeliveries()
				h.core.HandleLinkFailure("a", true, errors.New("reset"))
			}
			h.Advance(test.failoverDelay)
			h.SetRoute(1, 2, "b", "a", "c")
			h.ServeStatuses()
			failoverAt := h.Time
			expectError(t, h.wait(last).Err, nil)
			expectAtMost(t, "wait after the failover", h.Time-failoverAt, test.maxExtra)
			expectAtMost(t, "ROUTES count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), test.maxQueryCount)
			h.expectIdle()
		})
	}
}

func TestSlowOwnerGetsNoRetries(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(1500*time.Millisecond, func() { h.Reply(sent, &api.Response{}) })
		return nil
	}
	for index := range 500 {
		h.start(newPut(fmt.Sprint(index)), 0)
		h.Advance(10 * time.Millisecond)
		if index < 150 {
			h.core.pool.AcceptResponse(h.core.pool.GetPeer("a"), h.Time) // The responses to earlier requests arrive.
		}
	}
	h.expectIdle()
	expectEqual(t, "PUT count", len(h.GetSent(api.Operation_OPERATION_PUT)), 500)
	expectAtMost(t, "ROUTES count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), 12)
}

func TestReplacedOwnerThatOnlyRejectsIsLeft(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Unregistered = "a"
	h.SetRoute(1, 2, "b", "a", "c")
	expectError(t, h.wait(h.start(newPut("k"), 2*time.Second)).Err, nil)
}

func TestForwardingNodeThatCannotReachOwnerIsReplaced(t *testing.T) {
	h := newHarness(t, 1, Config{SingleConnection: true})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		if sent.Address == h.Sent[0].Address {
			return &api.Response{Status: api.Status_STATUS_REDIRECT}
		}
		return &api.Response{}
	}
	expectError(t, h.wait(h.start(newPut("k"), 4*time.Second)).Err, nil)
}

func TestUnreachableOwnerIsReachedThroughReplicaUntilItAnswers(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Silent["a"] = true
	startedAt := h.Time
	expectError(t, h.do(newPut("k")).Err, nil)
	expectAtMost(t, "wait", h.Time-startedAt, 1400*time.Millisecond)
	forwarded := h.GetSent(api.Operation_OPERATION_PUT)[1]
	expectEqual(t, "forwarded as a retry to a replica", forwarded.Address != "a" && forwarded.AllowForwarding && forwarded.IsRetry, true)

	startedAt = h.Time
	h.do(newPut("k"))
	expectAtMost(t, "next request's wait", h.Time-startedAt, roundTrip)

	h.Silent["a"] = false
	for range 3 {
		h.do(newGet("k"))
		h.Advance(time.Second)
	}
	gets := h.GetSent(api.Operation_OPERATION_GET)
	expectEqual(t, "target after the cut has healed", gets[len(gets)-1].Address, "a")
	h.expectIdle()
}

func TestReplicaThatWasSuspectedEarlierForwardsAgain(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Silent["a"] = true
	h.Serve = func(sent attempt) *api.Response {
		if sent.Address == "c" {
			return &api.Response{Status: api.Status_STATUS_REDIRECT} // c cannot reach the owner either.
		}
		return &api.Response{}
	}
	for range 10 {
		h.suspect("b")
		startedAt := h.Time
		expectError(t, h.do(newPut("k")).Err, nil)
		expectAtMost(t, "wait", h.Time-startedAt, 3*time.Second)
	}
}

func TestSilentClusterGetsFewRouteQueries(t *testing.T) {
	h := newHarness(t, 256, Config{})
	for index, partition := range h.Layout.Roots() {
		members := []string{"a", "b", "c", "a", "b"}[index%3:]
		h.SetRoute(partition, 1, members[:3]...)
	}
	const keyCount = 1000
	for index := range keyCount {
		h.do(newGet(fmt.Sprint(index)))
	}
	h.Sent, h.Silent = nil, map[string]bool{"a": true, "b": true, "c": true}
	for index := range keyCount {
		h.start(newGet(fmt.Sprint(index)), time.Minute)
	}
	h.Advance(time.Second)
	expectAtMost(t, "route query count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), 30)
}

func TestRouteIsFoundAfterAllMembersHaveLeft(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.SetRoute(1, 1, "x", "y", "z")
	h.warmUp()
	h.Silent["x"], h.Silent["y"], h.Silent["z"] = true, true, true
	h.SetRoute(1, 9, "a", "b", "c")
	expectError(t, h.do(newGet("k")).Err, nil)
}

func TestForwardsAllUsesOneNodeAndReplacesIt(t *testing.T) {
	h := newHarness(t, 8, Config{SingleConnection: true})
	for _, partition := range h.Layout.Roots() {
		h.SetRoute(partition, 1, "x", "y", "z")
	}
	for range 2 {
		h.do(newGet("k"))
		h.Sent = nil
		for index := range 50 {
			expectError(t, h.do(newPut(fmt.Sprint(index))).Err, nil)
		}
		for _, sent := range h.Sent {
			expectEqual(t, "target", sent.Address, h.Sent[0].Address)
			expectEqual(t, "allow_forwarding", sent.AllowForwarding, sent.Operation != api.Operation_OPERATION_ROUTES)
		}
		h.Silent[h.Sent[0].Address] = true
	}
}

func TestOlderRouteDoesNotReplaceNewer(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.SetRoute(1, 5, "a", "b", "c")
	h.warmUp()
	old := &api.Route{Partition: 1, Epoch: 4, Members: []*api.Endpoint{{Address: "old"}}}
	h.core.HandleResponse("b", &api.Response{CallId: 1, Routes: []*api.Route{old}})
	h.do(newGet("k"))
	expectEqual(t, "target", h.Sent[0].Address, "a")
}

func TestChildrenInheritSeenVersionAndAreRetriedAtOnce(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Split(1)
	startedAt := h.Time
	for index := range 20 {
		h.do(newPut(fmt.Sprint(index)))
	}
	expectEqual(t, "time for 20 writes and one redirect", h.Time-startedAt, 21*roundTrip)
}

func TestLookupSkipsFailedEndpoints(t *testing.T) {
	for _, live := range []string{"a", "b", "c"} {
		h := newHarness(t, 1, Config{FailsFast: true})
		h.SetRoute(1, 1, live)
		h.Dead["a"], h.Silent["b"], h.Dead["c"] = true, true, true
		h.Dead[live], h.Silent[live] = false, false
		expectError(t, h.wait(h.start(newGet("k"), time.Second)).Err, nil)
	}
}

func TestUnreachableClusterIsNamedInError(t *testing.T) {
	for failsFast, maxWait := range map[bool]time.Duration{true: 50 * time.Millisecond, false: 10 * time.Second} {
		h := newHarness(t, 1, Config{FailsFast: failsFast})
		h.Dead = map[string]bool{"a": true, "b": true, "c": true}
		startedAt := h.Time
		err := h.do(newPut("k")).Err
		expectError(t, err, ErrUnavailable)
		expectEqual(t, fmt.Sprintf("mention of the rejection in %q", err), strings.Contains(err.Error(), "connection refused"), true)
		expectAtMost(t, "wait", h.Time-startedAt, maxWait)
		expectAtMost(t, "dial count", len(h.Sent), 50)
		h.expectIdle()
	}
}

func TestSilentOwnerCausesNoFurtherConnection(t *testing.T) {
	h := newHarness(t, 1, Config{})
	// The lookup connects the client to one of its endpoints.
	h.SetRoute(1, 1, "d", "b", "c")
	h.warmUp()
	contact := h.getFirstEndpoint()
	h.Silent["d"] = true
	pending := h.start(newGet("k"), 0)
	h.Advance(900 * time.Millisecond)
	queries := h.GetSent(api.Operation_OPERATION_ROUTES)
	expectEqual(t, "has queried", len(queries) > 0, true)
	for _, query := range queries {
		expectEqual(t, "queried node", query.Address, contact)
	}
	h.Silent["d"] = false
	expectError(t, h.wait(pending).Err, nil)
}

// Endpoint a stands for a node that was removed without learning of it, b for a dead one.
func TestForwardsAllLeavesAnOutdatedNodeForASuspectedOne(t *testing.T) {
	h := newHarness(t, 1, Config{SingleConnection: true})
	h.SetRoute(1, 1, "x", "y", "z")
	h.setFirstEndpoint("a")
	h.warmUp()
	h.Dead["b"] = true
	h.suspect("b")
	h.suspect("c")
	h.Serve = func(sent attempt) *api.Response {
		if sent.Address == "a" {
			return &api.Response{Status: api.Status_STATUS_REDIRECT}
		}
		return &api.Response{}
	}
	expectError(t, h.wait(h.start(newPut("k"), 6*time.Second)).Err, nil)
}

func TestIsolatedClientSendsLittleMoreThanItsCalls(t *testing.T) {
	const nodeCount, callCount, outage = 48, 15, 5 * time.Second
	h := newHarness(t, 512, Config{})
	for index, partition := range h.Layout.Roots() {
		h.SetRoute(partition, 1, fmt.Sprint(index%nodeCount), fmt.Sprint((index+7)%nodeCount), fmt.Sprint((index+20)%nodeCount))
	}
	for index := range callCount {
		h.do(newGet(fmt.Sprint(index)))
	}
	h.Sent = nil
	for _, contact := range h.core.pool.Peers {
		h.Silent[contact.Address] = true
	}
	var calls []*future
	for index := range callCount {
		calls = append(calls, h.start(newGet(fmt.Sprint(index)), 0))
	}
	h.Advance(outage)
	addresses := map[string]bool{}
	for _, sent := range h.Sent {
		addresses[sent.Address] = true
	}
	expectAtMost(t, "count of addressed nodes", len(addresses), callCount+7)
	expectAtMost(t, "GET count", len(h.GetSent(api.Operation_OPERATION_GET)), callCount+5)
	expectAtMost(t, "ROUTES count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), 10*callCount)

	clear(h.Silent)
	healedAt := h.Time
	for _, call := range calls {
		expectError(t, h.wait(call).Err, nil)
	}
	expectAtMost(t, "wait for the lost requests' repetition", h.Time-healedAt, 3*time.Second)
}

func TestSlowNetworkCausesFewQueries(t *testing.T) {
	const nodeCount, callCount, latency = 48, 90, time.Second
	h := newHarness(t, 512, Config{})
	for index, partition := range h.Layout.Roots() {
		h.SetRoute(partition, 1, fmt.Sprint(index%nodeCount), "b", "c")
	}
	for index := range 15 {
		h.do(newGet(fmt.Sprint(index)))
	}
	h.ServesProbes = true
	h.Sent, h.Serve = nil, func(sent attempt) *api.Response {
		h.Schedule(latency, func() { h.Reply(sent, &api.Response{}) })
		return nil
	}
	for index := range callCount {
		h.start(newGet(fmt.Sprint(index%15)), 0)
		h.Advance(time.Second / 3)
	}
	expectAtMost(t, "ROUTES count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), callCount/3)
	h.expectIdle()
}

func TestOwnerAtItsConnectionLimitIsReachedThroughAnotherNode(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.SetRoute(1, 1, "d", "e", "f")
	h.warmUp()
	h.Silent["d"] = true
	h.core.HandleLinkFailure("d", true, fmt.Errorf("connection to d: %w", ErrConnectionLimit))
	for range 15 {
		startedAt := h.Time
		expectError(t, h.do(newPut("k")).Err, nil)
		expectEqual(t, "wait", h.Time-startedAt, roundTrip)
		h.Advance(100 * time.Millisecond)
	}
	for _, sent := range h.Sent {
		expectEqual(t, "addressed node", sent.Address, h.getFirstEndpoint())
	}
	h.Silent["d"] = false
	for range 3 {
		h.Advance(2 * time.Second)
		h.do(newGet("k"))
	}
	gets := h.GetSent(api.Operation_OPERATION_GET)
	expectEqual(t, "target once the owner has room", gets[len(gets)-1].Address, "d")
}

func TestSuccessiveCutsDoNotLengthenTheAttemptTimeout(t *testing.T) {
	h, owners := newWorkerHarness(t)
	owner := owners[0]
	h.Silent[owner] = true
	call := h.start(newGet("0"), 0)
	// Each attempt is lost in a cut, after which the owner answers a later request.
	for range 8 {
		h.Advance(900 * time.Millisecond)
		h.start(newGet("0"), time.Millisecond)
		later := h.Sent[len(h.Sent)-1]
		h.Reply(later, h.Answer(later))
	}
	delete(h.Silent, owner)
	for range 25 {
		h.do(newGet("0"))
		h.Advance(100 * time.Millisecond)
	}
	expectEqual(t, "call has succeeded", call.isDone && call.Err == nil, true)
}
