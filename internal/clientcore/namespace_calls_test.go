package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func newNamespacePoll() *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_NAMESPACE_WATCH, Key: []byte("{n}"), Value: []byte("w"), WaitMs: 5000}
}

func TestNamespacePollFollowsTheFailoverOfASilentOwner(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		if sent.Address == "a" {
			return nil
		}
		return &api.Response{}
	}
	poll := h.start(newNamespacePoll(), 0)
	h.Advance(time.Second)
	h.Silent["a"] = true
	h.Schedule(500*time.Millisecond, func() { h.SetRoute(1, 2, "b", "c", "a") })
	expectAtMost(t, "wait", h.measureWait(poll), time.Second)
}

func TestNamespacePollsShareThePingsOfTheirOwner(t *testing.T) {
	const pollCount = 100
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(time.Duration(sent.WaitMs)*time.Millisecond, func() { h.Reply(sent, &api.Response{}) })
		return nil
	}
	for range pollCount {
		h.start(newNamespacePoll(), 0)
		h.Advance(3 * time.Millisecond)
	}
	h.Advance(6 * time.Second)
	h.expectIdle()
	expectEqual(t, "poll count", len(h.GetSent(api.Operation_OPERATION_NAMESPACE_WATCH)), pollCount)
	expectAtMost(t, "count of other requests", len(h.Sent)-pollCount, 25)
}

func TestHeldKeepAliveIsNotReplaced(t *testing.T) {
	h := newOverloadHarness(t)
	for _, count := range []int{4 * testWindow, 2000} { // The owner grants its window in between.
		for range count {
			h.start(newRenewal(h.newKey()), 10*time.Second)
		}
		h.Advance(10 * serviceTime)
	}
	for _, lease := range []string{"1", "2", "2"} {
		keepAlive := &api.Request{Operation: api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE, Key: []byte("{n}"), Value: []byte(lease)}
		h.startCounted(keepAlive, h.renewals, func() {})
		h.Advance(510 * time.Millisecond)
	}
	h.Advance(5 * time.Second)
	expectEqual(t, "successful keep-alives", h.renewals.successCount, 3)
}
