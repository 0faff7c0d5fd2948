package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// commitWrite returns the response to a write that has just been logged.
func (h *harness) commitWrite(attempt) *api.Response {
	h.CommitVersion++
	return &api.Response{Version: h.CommitVersion}
}

// newForwardingHarness returns a client that cannot reach the owner a, and sends through the replica b.
func newForwardingHarness(t *testing.T) *harness {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Silent["a"] = true
	h.warmUp()
	expectEqual(t, "relay", h.core.pool.GetPeer("a").Relay.Address, "b")
	return h
}

func TestAttemptIsResentOnceALaterWriteHasCommitted(t *testing.T) {
	expectAtMost(t, "wait", measureLostWrite(t), minTimeout+minResetPollInterval+roundTrip)
}

func TestLostAttemptIsResentAtItsTimeout(t *testing.T) {
	if wait := measureLostWrite(t); wait > minTimeout+roundTrip {
		t.Errorf("wait is %v, expected at most %v", wait, minTimeout+roundTrip)
	}
}

// measureLostWrite returns the duration of a write whose first attempt is lost, while a later write commits.
func measureLostWrite(t *testing.T) time.Duration {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = serveNothing
	lost, startedAt := h.start(newPut("k"), 0), h.Time
	h.Advance(100 * time.Millisecond)
	h.Serve = h.commitWrite
	h.do(newPut("other"))
	expectError(t, h.wait(lost).Err, nil)
	return h.Time - startedAt
}

func TestReadsAndRepeatedWritesThatPassSlowWritesCauseNoResend(t *testing.T) {
	const writeCount = 200
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation != api.Operation_OPERATION_PUT {
			return &api.Response{Version: 1}
		}
		h.Schedule(1500*time.Millisecond, func() { h.Reply(sent, h.commitWrite(sent)) })
		return nil
	}
	for index := range writeCount {
		h.start(newPut(fmt.Sprint(index)), 0)
		h.start(newGet("k"), 0)
		h.start(&api.Request{Operation: api.Operation_OPERATION_DELETE, Key: []byte("k"), IdempotencyKey: []byte("applied")}, 0)
		h.Advance(20 * time.Millisecond)
	}
	h.expectIdle()
	expectEqual(t, "PUT count", len(h.GetSent(api.Operation_OPERATION_PUT)), writeCount)
}

func TestReplicaThatLosesForwardedRequestsDelaysOnlyOneCall(t *testing.T) {
	h := newForwardingHarness(t)
	h.Serve = func(sent attempt) *api.Response {
		if sent.Address == "b" {
			return nil
		}
		return &api.Response{}
	}
	startedAt := h.Time
	for range 10 {
		h.core.pool.AcceptResponse(h.core.pool.GetPeer("b"), h.Time) // It serves another partition.
		expectError(t, h.do(newGet("k")).Err, nil)
	}
	expectAtMost(t, "time for 10 reads", h.Time-startedAt, 2*minTimeout)
}

// Each cut is too short for forwarding, and a repetition after minWriteTimeout would always meet the next one.
func TestReadsPassAFlappingLinkWhileItWorks(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	var longestWait time.Duration
	for index := range 400 {
		h.Silent["a"] = index/20%2 == 0
		startedAt := h.Time
		h.core.Do(newGet(fmt.Sprint(index)), 0, func(Result) { longestWait = max(longestWait, h.Time-startedAt) })
		h.Advance(minWriteTimeout / 40)
	}
	h.expectIdle()
	expectAtMost(t, "longest wait", longestWait, 1500*time.Millisecond)
}

func TestThrottleWhoseCallsAreLostRecovers(t *testing.T) {
	const delay = 900 * time.Millisecond
	h := newHarness(t, 1, Config{})
	h.warmUp()
	// A cut delays two answers, which start a throttle and lengthen the timeouts, and loses all other requests.
	h.Serve = func(sent attempt) *api.Response {
		if sent.CallId <= h.Sent[1].CallId {
			h.Schedule(delay, func() { h.Reply(sent, &api.Response{}) })
		}
		return nil
	}
	var lost *future
	for range 100 {
		lost = h.start(newGet("k"), 0)
	}
	h.Advance(delay + roundTrip)
	h.ServeStatuses()
	for range 20 {
		h.core.Start(&Call{Request: newGet("k"), Handler: HandlerFunc(func(Result) {})})
		h.Advance(50 * time.Millisecond)
	}
	expectEqual(t, "lost call has succeeded", lost.isDone && lost.Err == nil, true)
}

func TestLateAnswerEndsTheResendsOnASlowPath(t *testing.T) {
	for _, path := range []string{"direct", "forwarded", "connection limit"} {
		for _, latency := range []time.Duration{900 * time.Millisecond, 1900 * time.Millisecond, 2600 * time.Millisecond, 3900 * time.Millisecond} {
			t.Run(fmt.Sprint(path, " ", latency), func(t *testing.T) {
				h := newForwardingHarness(t)
				switch path {
				case "direct":
					delete(h.Silent, "a")
					h.core.pool.AcceptResponse(h.core.pool.GetPeer("a"), h.Time)
				case "connection limit":
					h.core.HandleLinkFailure("a", true, ErrConnectionLimit)
				}
				h.Serve = func(sent attempt) *api.Response {
					if sent.Operation != api.Operation_OPERATION_PUT {
						return &api.Response{}
					}
					h.Schedule(latency, func() { h.Reply(sent, &api.Response{}) })
					return nil
				}
				write, startedAt := h.start(newPut("other"), time.Minute), h.Time
				for !write.isDone {
					h.start(newGet("k"), 0)
					h.Advance(50 * time.Millisecond)
				}
				expectError(t, write.Err, nil)
				expectAtMost(t, "wait", h.Time-startedAt, 2*latency)
				expectAtMost(t, "PUT count", len(h.GetSent(api.Operation_OPERATION_PUT)), 1+int(latency/minWriteTimeout))
				h.expectIdle()
			})
		}
	}
}

func TestLateAnswerLengthensOnlyOneTimeout(t *testing.T) {
	h := newForwardingHarness(t)
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(1200*time.Millisecond, func() { h.Reply(sent, &api.Response{}) })
		return nil
	}
	expectError(t, h.do(newGet("k")).Err, nil)
	measureLostRead := func() time.Duration {
		h.Serve = serveNothing
		read := h.start(newGet("k"), 0)
		sentAt := h.Time
		h.Advance(roundTrip)
		h.ServeStatuses()
		expectError(t, h.wait(read).Err, nil)
		return h.Time - sentAt
	}
	measureLostRead()
	expectAtMost(t, "wait for the second lost attempt after a late answer", measureLostRead(), 1300*time.Millisecond)
}

func TestHeldRedirectsStartNoThrottle(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(overloadLatency, func() { h.Reply(sent, &api.Response{Status: api.Status_STATUS_REDIRECT}) })
		return nil
	}
	for range 16 {
		h.start(newGet("k"), 0)
	}
	h.Advance(overloadLatency + 100*time.Millisecond)
	h.core.Start(&Call{Request: newPut("k"), Handler: HandlerFunc(func(Result) {})})
	expectEqual(t, "PUT count", len(h.GetSent(api.Operation_OPERATION_PUT)), 1)
}
