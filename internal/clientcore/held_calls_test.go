package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// countLateReads starts a read every 10 ms for 1 s, at an owner that answers none, and counts those that leave after
// the first has become overdue.
func (h *overloadHarness) countLateReads() (count int) {
	h.serveAfter(0, nil)
	overdueAt := h.Time + pool.MinOverdueDelay + 10*time.Millisecond
	for range 100 {
		h.startRead()
		h.Advance(10 * time.Millisecond)
	}
	for _, sent := range h.GetSent(api.Operation_OPERATION_GET) {
		if sent.SentAt > overdueAt {
			count++
		}
	}
	return count
}

// A node that suddenly lacks CPU time needs seconds to tell its clients, and each further request delays that.
func TestLargeWindowEndsWhenItsOwnerGoesSilent(t *testing.T) {
	h := newOverloadHarness(t)
	h.ListWindows = func() []uint32 { return []uint32{0, 3000, 3000} }
	h.serveAfter(roundTrip, &api.Response{Window: 3000})
	expectError(t, h.do(newGet("k")).Err, nil)
	expectEqual(t, "reads that were sent into the silence", h.countLateReads(), 0)
}

func TestOwnerWithoutAWindowGetsEveryCallWhileOneIsOverdue(t *testing.T) {
	h := newOverloadHarness(t)
	expectError(t, h.do(newGet("k")).Err, nil)
	expectAtMost(t, "reads that were held", 78-h.countLateReads(), 0)
}

// Each follower used to be sent in turn as an ordinary call, just before its timeout. That prolonged the overload by 15 s.
func TestFollowersOfAStaleReadAddNoCall(t *testing.T) {
	h := newOverloadHarness(t)
	h.ListWindows = func() []uint32 { return []uint32{0, 1, 1} }
	h.serveAfter(roundTrip, &api.Response{Window: 1})
	expectError(t, h.do(newGet("k")).Err, nil)
	h.serveAfter(900*time.Millisecond, &api.Response{Window: 1})
	h.startRead()
	for range 20 {
		h.start(newGet("popular"), 1500*time.Millisecond) // Its answer would be late, so it is not sent.
		h.Advance(10 * time.Millisecond)
	}
	h.serveAfter(0, nil)
	h.Sent = nil
	h.Advance(2 * time.Second)
	for _, read := range h.GetSent(api.Operation_OPERATION_GET) {
		expectEqual(t, "class", read.RequestedClass, api.RequestClass_REQUEST_CLASS_BACKGROUND)
	}
	h.expectIdle()
}

func TestCallThatWouldBeLateIsSentOnceTheOverloadEnds(t *testing.T) {
	h := newOverloadHarness(t)
	h.ListWindows = func() []uint32 { return []uint32{0, 1, 1} }
	h.serveAfter(roundTrip, &api.Response{Window: 1})
	expectError(t, h.do(newGet("k")).Err, nil)
	h.serveAfter(900*time.Millisecond, &api.Response{Window: 1})
	h.startRead()
	late := h.start(newPut("late"), 1500*time.Millisecond)
	h.Advance(time.Second)
	expectEqual(t, "PUT count", len(h.GetSent(api.Operation_OPERATION_PUT)), 0)
	h.serveAfter(roundTrip, &api.Response{})
	h.startRead()
	expectError(t, h.wait(late).Err, nil)
}

func TestCallsThatHaveWaitedForTheirRouteStartWithASmallWindow(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.Silent = map[string]bool{"a": true, "b": true, "c": true}
	h.Serve = func(attempt) *api.Response { return nil }
	for index := range 100 {
		h.start(newGet(fmt.Sprint(index)), 15*time.Second)
	}
	h.Advance(time.Second)
	clear(h.Silent)
	h.RunUntil("the first read", func() bool { return len(h.GetSent(api.Operation_OPERATION_GET)) > 0 })
	h.Advance(pool.MinOverdueDelay / 2)
	expectEqual(t, "GET count", len(h.GetSent(api.Operation_OPERATION_GET)), 4)
}

// No later answer in the background class would show that its latency has fallen.
func TestStaleReadThatWouldBeLateIsSentOnceTheOverloadEnds(t *testing.T) {
	h := newOverloadHarness(t)
	h.ListWindows = func() []uint32 { return []uint32{0, 1, 1} }
	h.serveAfter(roundTrip, &api.Response{Window: 1})
	expectError(t, h.do(newGet("k")).Err, nil)
	h.serveAfter(900*time.Millisecond, &api.Response{Window: 1})
	h.startRead()
	h.start(newGet("stale"), 2400*time.Millisecond)
	late := h.start(newGet("late"), 2400*time.Millisecond)
	h.Advance(1900 * time.Millisecond)
	expectEqual(t, "GET count", len(h.GetSent(api.Operation_OPERATION_GET)), 3)
	h.serveAfter(roundTrip, &api.Response{})
	h.startRead()
	expectError(t, h.wait(late).Err, nil)
}
