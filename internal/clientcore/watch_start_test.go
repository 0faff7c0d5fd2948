package clientcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// measureWatchStart returns the time that a prefix watch takes to start if the cached routes name ownerCount silent
// owners. Unless hasFailedOver is set, they still own their partitions, and the replicas forward to them.
func measureWatchStart(t *testing.T, ownerCount int, hasFailedOver bool) time.Duration {
	h := newHarness(t, 32, Config{})
	affected := h.layout.Roots()[:ownerCount]
	for _, partition := range affected {
		h.setRoute(partition, 1, fmt.Sprint("owner", partition), "b", "c")
	}
	for _, partition := range h.layout.Roots() {
		expectError(t, h.do(&api.Request{Operation: api.Operation_OPERATION_LIST, Partition: uint64(partition)}).Err, nil)
	}
	for _, partition := range affected {
		h.silent[fmt.Sprint("owner", partition)] = true
		if hasFailedOver {
			h.setRoute(partition, 2, "b", "c")
		}
	}
	return h.measurePrefixWatchStart()
}

// measurePrefixWatchStart returns the time that a prefix watch takes to start if each SUBSCRIBE covers one partition.
func (h *harness) measurePrefixWatchStart() time.Duration {
	h.serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_WATCH {
			return nil
		} else if sent.Operation != api.Operation_OPERATION_SUBSCRIBE {
			return &api.Response{}
		}
		// The notification ends the subscription, so that no further checkpoint is due.
		others := slices.DeleteFunc(sent.Subscription.Positions[0].Partitions, func(partition uint64) bool { return partition == sent.Partition })
		return &api.Response{IsRepeated: true, SubscriptionUpdate: &api.SubscriptionUpdate{
			DroppedPartitions: others, Notifications: []*api.Notification{{Partition: sent.Partition, Version: 1}},
		}}
	}
	h.advance(3 * time.Second)
	startedAt := h.now
	h.runUntil("the watch's start", h.session.Watch(WatchOptions{IsPrefix: true}, func() {}).IsStarted)
	return h.now - startedAt
}

func TestPrefixWatchStartsInTimeAfterARackLoss(t *testing.T) {
	expectAtMost(t, "time until the watch's start", measureWatchStart(t, 6, true), 3*time.Second)
}

func TestPrefixWatchStartsInTimeIfManyOwnersNeedARelay(t *testing.T) {
	issue := xfail.Mark(t)
	const ownerCount, limit = 16, 10 * time.Second
	duration := measureWatchStart(t, ownerCount, false)
	expectAtMost(t, "time for each owner", duration/ownerCount, 2*time.Second)
	if duration > limit {
		issue.Errorf("the watch started after %v, expected at most %v", duration, limit)
	}
}

// testWatchStartOnHealthyOwners calls report if a prefix watch starts late on owners that respond after roundTripTime.
func testWatchStartOnHealthyOwners(t *testing.T, roundTripTime time.Duration, report func(string, ...any)) {
	const ownerCount, limit = 48, 10 * time.Second
	h := newHarness(t, ownerCount, Config{})
	for _, partition := range h.layout.Roots() {
		h.setRoute(partition, 1, fmt.Sprint("owner", partition), "b", "c")
	}
	h.getLatency = func() time.Duration { return roundTripTime }
	duration := h.measurePrefixWatchStart()
	expectAtMost(t, "time for each owner", duration/ownerCount, 2*roundTripTime)
	if duration > limit {
		report("the watch started after %v at a round-trip time of %v, expected at most %v", duration, roundTripTime, limit)
	}
}

func TestPrefixWatchStartsInTimeOnManyNearbyOwners(t *testing.T) {
	testWatchStartOnHealthyOwners(t, 100*time.Millisecond, t.Errorf)
}

func TestPrefixWatchStartsInTimeOnManyDistantOwners(t *testing.T) {
	testWatchStartOnHealthyOwners(t, 250*time.Millisecond, xfail.Mark(t).Errorf)
}

// A node holds the first response while it cannot confirm the epoch of one of the partitions.
func TestHeldFirstCheckpointIsNeitherResentNorTakenForLoad(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.serve = func(sent attempt) *api.Response {
		if sent.Operation != api.Operation_OPERATION_SUBSCRIBE {
			return &api.Response{}
		}
		h.schedule(maxHoldTime, func() { h.reply(sent, newCheckpoint(sent, 1)) })
		return nil
	}
	watch := h.session.Watch(WatchOptions{IsPrefix: true}, func() {})
	for range 9 {
		h.advance(maxHoldTime / 10)
		expectError(t, h.do(newGet("k")).Err, nil)
	}
	h.runUntil("the watch's start", watch.IsStarted)
	expectEqual(t, "SUBSCRIBE count", len(h.getSent(api.Operation_OPERATION_SUBSCRIBE)), 1)
	expectEqual(t, "areAnswersPrompt", h.session.areAnswersPrompt(), true)
}
