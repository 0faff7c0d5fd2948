package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// commitWrite returns the response to a write that has just been logged.
func (h *harness) commitWrite(attempt) *api.Response {
	h.commitVersion++
	return &api.Response{Version: h.commitVersion}
}

// newForwardingHarness returns a session that cannot reach the owner a, and sends through the replica b.
func newForwardingHarness(t *testing.T) *harness {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.silent["a"] = true
	h.warmUp()
	expectEqual(t, "relay", h.session.peers["a"].relay.address, "b")
	return h
}

func TestAttemptIsResentOnceALaterWriteHasCommitted(t *testing.T) {
	expectAtMost(t, "wait", measureLostWrite(t), minTimeout+minResetPollInterval+roundTrip)
}

func TestLostAttemptIsResentAtItsTimeout(t *testing.T) {
	issue := xfail.Mark(t)
	if wait := measureLostWrite(t); wait > minTimeout+roundTrip {
		issue.Errorf("wait is %v, expected at most %v", wait, minTimeout+roundTrip)
	}
}

// measureLostWrite returns the duration of a write whose first attempt is lost, while a later write commits.
func measureLostWrite(t *testing.T) time.Duration {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.serve = serveNothing
	lost, startedAt := h.start(newPut("k"), 0), h.now
	h.advance(100 * time.Millisecond)
	h.serve = h.commitWrite
	h.do(newPut("other"))
	expectError(t, h.wait(lost).Err, nil)
	return h.now - startedAt
}

func TestReadsAndRepeatedWritesThatPassSlowWritesCauseNoResend(t *testing.T) {
	const writeCount = 200
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.serve = func(sent attempt) *api.Response {
		if sent.Operation != api.Operation_OPERATION_PUT {
			return &api.Response{Version: 1}
		}
		h.schedule(1500*time.Millisecond, func() { h.reply(sent, h.commitWrite(sent)) })
		return nil
	}
	for index := range writeCount {
		h.start(newPut(fmt.Sprint(index)), 0)
		h.start(newGet("k"), 0)
		h.start(&api.Request{Operation: api.Operation_OPERATION_DELETE, Key: []byte("k"), IdempotencyKey: []byte("applied")}, 0)
		h.advance(20 * time.Millisecond)
	}
	h.expectIdle()
	expectEqual(t, "PUT count", len(h.getSent(api.Operation_OPERATION_PUT)), writeCount)
}

func TestReplicaThatLosesForwardedRequestsDelaysOnlyOneCall(t *testing.T) {
	h := newForwardingHarness(t)
	h.serve = func(sent attempt) *api.Response {
		if sent.address == "b" {
			return nil
		}
		return &api.Response{}
	}
	startedAt := h.now
	for range 10 {
		h.session.acceptResponse(h.session.getPeer("b"), h.now) // It serves another partition.
		expectError(t, h.do(newGet("k")).Err, nil)
	}
	expectAtMost(t, "time for 10 reads", h.now-startedAt, 2*minTimeout)
}

// Each cut is too short for forwarding, and a repetition after minWriteTimeout would always meet the next one.
func TestReadsPassAFlappingLinkWhileItWorks(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	var longestWait time.Duration
	for index := range 400 {
		h.silent["a"] = index/20%2 == 0
		startedAt := h.now
		h.session.Do(newGet(fmt.Sprint(index)), 0, func(Result) { longestWait = max(longestWait, h.now-startedAt) })
		h.advance(minWriteTimeout / 40)
	}
	h.expectIdle()
	expectAtMost(t, "longest wait", longestWait, 1500*time.Millisecond)
}

func TestThrottleWhoseCallsAreLostRecovers(t *testing.T) {
	const delay = 900 * time.Millisecond
	h := newHarness(t, 1, Config{})
	h.warmUp()
	// A cut delays two answers, which start a throttle and lengthen the timeouts, and loses all other requests.
	h.serve = func(sent attempt) *api.Response {
		if sent.CallId <= h.sent[1].CallId {
			h.schedule(delay, func() { h.reply(sent, &api.Response{}) })
		}
		return nil
	}
	var lost *future
	for range 100 {
		lost = h.start(newGet("k"), 0)
	}
	h.advance(delay + roundTrip)
	h.serveStatuses()
	for range 20 {
		h.session.Start(&Call{Request: newGet("k"), IsSheddable: true, Handler: HandlerFunc(func(Result) {})})
		h.advance(50 * time.Millisecond)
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
					delete(h.silent, "a")
					h.session.acceptResponse(h.session.getPeer("a"), h.now)
				case "connection limit":
					h.session.HandleLinkFailure("a", true, ErrConnectionLimit)
				}
				h.serve = func(sent attempt) *api.Response {
					if sent.Operation != api.Operation_OPERATION_PUT {
						return &api.Response{}
					}
					h.schedule(latency, func() { h.reply(sent, &api.Response{}) })
					return nil
				}
				write, startedAt := h.start(newPut("other"), time.Minute), h.now
				for !write.isDone {
					h.start(newGet("k"), 0)
					h.advance(50 * time.Millisecond)
				}
				expectError(t, write.Err, nil)
				expectAtMost(t, "wait", h.now-startedAt, 2*latency)
				expectAtMost(t, "PUT count", len(h.getSent(api.Operation_OPERATION_PUT)), 1+int(latency/minWriteTimeout))
				h.expectIdle()
			})
		}
	}
}

func TestLateAnswerLengthensOnlyOneTimeout(t *testing.T) {
	const latency = 1200 * time.Millisecond
	h := newForwardingHarness(t)
	h.serve = serveNothing
	read := h.start(newGet("k"), 0)
	h.advance(latency)
	h.serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_GET {
			return nil
		}
		return &api.Response{} // The answer to a PROBE proves that the attempt is lost.
	}
	waitForAttempt := func(count int) {
		h.runUntil("the next attempt", func() bool { return len(h.getSent(api.Operation_OPERATION_GET)) == count })
	}
	waitForAttempt(2)
	h.reply(h.sent[0], &api.Response{})
	waitForAttempt(3)
	sentAt := h.now
	h.advance(roundTrip)
	h.serveStatuses()
	expectError(t, h.wait(read).Err, nil)
	expectAtMost(t, "wait after the third attempt", h.now-sentAt, 1300*time.Millisecond)
}

func TestHeldRedirectsStartNoThrottle(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.serve = func(sent attempt) *api.Response {
		h.schedule(overloadLatency, func() { h.reply(sent, &api.Response{Status: api.Status_STATUS_REDIRECT}) })
		return nil
	}
	for range 16 {
		h.start(newGet("k"), 0)
	}
	h.advance(overloadLatency + 100*time.Millisecond)
	h.session.Start(&Call{Request: newPut("k"), IsSheddable: true, Handler: HandlerFunc(func(Result) {})})
	expectEqual(t, "PUT count", len(h.getSent(api.Operation_OPERATION_PUT)), 1)
}
