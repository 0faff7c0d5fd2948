package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// repeatUntilSuccess repeats a read with timeout, after each failure waiting for pause, and returns the total time.
func (h *harness) repeatUntilSuccess(timeout, pause time.Duration) time.Duration {
	startedAt := h.Time
	for h.wait(h.start(newGet("k"), timeout)).Err != nil && h.Time-startedAt < time.Minute {
		h.Advance(pause)
	}
	return h.Time - startedAt
}

func (h *harness) failOverFromSilentOwner() {
	h.Silent["a"], h.Serve = true, serveNothing
	h.Schedule(500*time.Millisecond, func() {
		h.SetRoute(1, 2, "b", "a", "c")
		h.ServeStatuses()
	})
}

// redirectAt makes node answer like one that cannot reach the owner.
func (h *harness) redirectAt(node string) {
	h.Serve = func(sent attempt) *api.Response {
		if sent.Link.Node == node {
			return &api.Response{Status: api.Status_STATUS_REDIRECT}
		}
		return &api.Response{}
	}
}

// holdRequestsAt makes node leave the requests that it should forward unanswered, while it answers route queries.
func (h *harness) holdRequestsAt(node string) {
	h.Serve = func(sent attempt) *api.Response {
		if sent.Link.Node != node {
			return &api.Response{}
		}
		h.core.pool.SendQuery(h.core.pool.GetPeer(node), &api.Request{Operation: api.Operation_OPERATION_ROUTES})
		return nil
	}
}

func TestShortTimeoutsAreServedAboutAsSoonAsLongOnes(t *testing.T) {
	for name, test := range map[string]struct {
		config      Config
		injectFault func(*harness)
	}{
		"silent owner":                  {Config{}, (*harness).failOverFromSilentOwner},
		"silent owner behind forwarder": {Config{SingleConnection: true, Endpoints: []string{"c"}}, (*harness).failOverFromSilentOwner},
		"silent forwarder":              {Config{SingleConnection: true}, (*harness).failOverFromSilentOwner},
		"forwarder cut from owner":      {Config{SingleConnection: true}, func(h *harness) { h.redirectAt("a") }},
		"owner that only rejects": {Config{}, func(h *harness) {
			h.Unregistered = "a"
			h.SetRoute(1, 2, "b", "a", "c")
		}},
		"client and replica cut from owner": {Config{}, func(h *harness) {
			h.Silent["a"] = true
			h.redirectAt("b")
		}},
		"client and busy replica cut from owner": {Config{}, func(h *harness) {
			h.Silent["a"] = true
			h.holdRequestsAt("b")
		}},
	} {
		measureWait := func(t *testing.T, timeout time.Duration) time.Duration {
			h := newHarness(t, 1, test.config)
			h.setFirstEndpoint(h.getLowestEndpoint())
			h.warmUp()
			test.injectFault(h)
			defer h.expectIdle()
			return h.repeatUntilSuccess(timeout, 0)
		}
		for _, timeout := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s, %v", name, timeout), func(t *testing.T) {
				expectAtMost(t, "wait", measureWait(t, timeout), measureWait(t, time.Minute)+minTimeout/2+2*timeout)
			})
		}
	}
}

func TestSuspicionOutlastsAnIdlePeriod(t *testing.T) {
	const timeout, pause = 20 * time.Millisecond, 5 * time.Second
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.failOverFromSilentOwner()
	expectAtMost(t, "wait", h.repeatUntilSuccess(timeout, pause), pause+2*timeout)
}

func TestLoadBalancerIsRedialedUntilANodeServes(t *testing.T) {
	for _, config := range []Config{{}, {FailsFast: true}, {SingleConnection: true}} {
		for _, timeout := range []time.Duration{50 * time.Millisecond, time.Minute} {
			config.Endpoints = []string{"balancer"}
			h := newHarness(t, 1, config)
			h.Resolved["balancer"] = []string{"paused", "unregistered", "c"}
			h.Silent["paused"], h.Unregistered = true, "unregistered"
			expectAtMost(t, "wait", h.repeatUntilSuccess(timeout, 0), 5*time.Second)
			h.expectIdle()
		}
	}
}

func TestForwardsAllLeavesASilentNodeBehindALoadBalancer(t *testing.T) {
	h := newHarness(t, 1, Config{SingleConnection: true, Endpoints: []string{"balancer"}})
	h.Resolved["balancer"] = []string{"b", "c"}
	h.warmUp()
	h.Silent["b"] = true
	expectError(t, h.wait(h.start(newPut("k"), 2*time.Second)).Err, nil)
	puts := h.GetSent(api.Operation_OPERATION_PUT)
	expectEqual(t, "is_retry on the new connection", puts[len(puts)-1].IsRetry, true)
}

func TestRedialsLeaveASlowEndpointTimeToAnswer(t *testing.T) {
	const latency = 6 * time.Second
	h := newHarness(t, 1, Config{Endpoints: []string{"balancer"}})
	h.Silent["balancer"] = true
	get := h.start(newGet("k"), 30*time.Second)
	for answeredCount := 0; !get.isDone; h.Advance(10 * time.Millisecond) {
		if answeredCount < len(h.Sent) && h.Time-h.Sent[answeredCount].SentAt >= latency {
			h.Reply(h.Sent[answeredCount], h.Answer(h.Sent[answeredCount]))
			answeredCount++
		}
	}
	expectError(t, get.Err, nil)
	expectAtMost(t, "redial count", len(h.Disconnected), 3)
}

func TestSilentMemberIsRedialedRarely(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.SetRoute(1, 1, "d")
	h.Resolved["d"], h.Silent["paused"] = []string{"paused", "d"}, true
	get := h.start(newGet("k"), 15*time.Second)
	h.Advance(memberRedialDelay)
	expectEqual(t, "redial count", len(h.Disconnected), 0)
	expectError(t, h.wait(get).Err, nil)
}
