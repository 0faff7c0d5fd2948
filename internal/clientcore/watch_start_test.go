package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// measureWatchStart returns the time that a prefix watch takes to start if the cached routes name ownerCount silent
// owners. Unless hasFailedOver is set, they still own their partitions, and the replicas forward to them.
func measureWatchStart(t *testing.T, ownerCount int, hasFailedOver bool) time.Duration {
	h := newHarness(t, 32, Config{})
	affected := h.Layout.Roots()[:ownerCount]
	for _, partition := range affected {
		h.SetRoute(partition, 1, fmt.Sprint("owner", partition), "b", "c")
	}
	for _, partition := range h.Layout.Roots() {
		expectError(t, h.do(&api.Request{Operation: api.Operation_OPERATION_LIST, Partition: uint64(partition)}).Err, nil)
	}
	for _, partition := range affected {
		h.Silent[fmt.Sprint("owner", partition)] = true
		if hasFailedOver {
			h.SetRoute(partition, 2, "b", "c")
		}
	}
	return h.measurePrefixWatchStart()
}

// measurePrefixWatchStart returns the time that a prefix watch takes to start.
func (h *harness) measurePrefixWatchStart() time.Duration {
	h.ServeStreams(false)
	h.Advance(3 * time.Second)
	startedAt := h.Time
	h.RunUntil("the watch's start", h.core.Watch(WatchOptions{IsPrefix: true}, func() {}).IsStarted)
	return h.Time - startedAt
}

func TestPrefixWatchStartsInTimeAfterARackLoss(t *testing.T) {
	expectAtMost(t, "time until the watch's start", measureWatchStart(t, 6, true), 3*time.Second)
}

func TestPrefixWatchStartsInTimeIfManyOwnersNeedARelay(t *testing.T) {
	const ownerCount, limit = 16, 10 * time.Second
	duration := measureWatchStart(t, ownerCount, false)
	expectAtMost(t, "time for each owner", duration/ownerCount, 2*time.Second)
	if duration > limit {
		t.Errorf("the watch started after %v, expected at most %v", duration, limit)
	}
}

// testWatchStartOnHealthyOwners fails if a prefix watch starts late on owners that respond after roundTripTime.
func testWatchStartOnHealthyOwners(t *testing.T, roundTripTime time.Duration) {
	const ownerCount, limit = 48, 10 * time.Second
	h := newHarness(t, ownerCount, Config{})
	for _, partition := range h.Layout.Roots() {
		h.SetRoute(partition, 1, fmt.Sprint("owner", partition), "b", "c")
	}
	h.GetLatency = func() time.Duration { return roundTripTime }
	duration := h.measurePrefixWatchStart()
	expectAtMost(t, "time for each owner", duration/ownerCount, 2*roundTripTime)
	if duration > limit {
		t.Errorf("the watch started after %v at a round-trip time of %v, expected at most %v", duration, roundTripTime, limit)
	}
}

func TestPrefixWatchStartsInTimeOnManyNearbyOwners(t *testing.T) {
	testWatchStartOnHealthyOwners(t, 100*time.Millisecond)
}

func TestPrefixWatchStartsInTimeOnManyDistantOwners(t *testing.T) {
	testWatchStartOnHealthyOwners(t, 250*time.Millisecond)
}

// A node delays an addition while it cannot confirm the epoch of one of the partitions.
func TestDelayedAdditionIsNeitherResentNorTakenForLoad(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_STREAM {
			h.Schedule(maxHoldTime, func() { h.AnswerStream(sent, false) })
		}
		return &api.Response{}
	}
	watch := h.core.Watch(WatchOptions{IsPrefix: true}, func() {})
	for range 9 {
		h.Advance(maxHoldTime / 10)
		expectError(t, h.do(newGet("k")).Err, nil)
	}
	h.RunUntil("the watch's start", watch.IsStarted)
	expectEqual(t, "STREAM count", len(h.GetSent(api.Operation_OPERATION_STREAM)), 1)
}
