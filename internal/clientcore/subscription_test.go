package clientcore

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
)

// notifySubscriptions makes the nodes answer SUBSCRIBE with a notification for each partition, so that watches poll.
func (h *harness) notifySubscriptions() {
	serve := h.serve
	h.serve = func(sent attempt) *api.Response {
		if sent.Operation != api.Operation_OPERATION_SUBSCRIBE {
			return serve(sent)
		}
		update := &api.SubscriptionUpdate{}
		for index, prefix := range sent.Subscription.Prefixes {
			positions := sent.Subscription.Positions[prefix.PositionsIndex]
			for _, partition := range positions.Partitions {
				notification := &api.Notification{PrefixIndex: uint32(index), Partition: partition}
				if len(positions.Versions) == 0 {
					notification.Version = h.commitVersion
				}
				update.Notifications = append(update.Notifications, notification)
			}
		}
		return &api.Response{SubscriptionUpdate: update}
	}
}

// newCheckpoint covers all partitions of a subscription with one prefix.
func newCheckpoint(sent attempt, version uint64) *api.Response {
	partitions := sent.Subscription.Positions[0].Partitions
	progress := &api.Positions{Partitions: partitions, Versions: slices.Repeat([]uint64{version}, len(partitions))}
	return &api.Response{IsRepeated: true, SubscriptionUpdate: &api.SubscriptionUpdate{Progress: progress}}
}

func TestDeniedSubscriptionEndsOnlyTheDeniedWatch(t *testing.T) {
	h := newHarness(t, 4, Config{})
	isRightRevoked := false
	h.serve = func(sent attempt) *api.Response {
		isDenied := func(prefix *api.SubscribedPrefix) bool { return string(prefix.Prefix) == "denied" }
		if isRightRevoked && slices.ContainsFunc(sent.Subscription.Prefixes, isDenied) {
			return &api.Response{Status: api.Status_STATUS_PERMISSION_DENIED}
		}
		checkpoint := newCheckpoint(sent, h.commitVersion)
		checkpoint.IsRepeated = false
		if len(sent.Subscription.Positions[0].Versions) == 0 {
			return checkpoint
		}
		return nil
	}
	denied := h.session.Watch(WatchOptions{Key: []byte("denied"), IsPrefix: true}, func() {})
	allowed := h.session.Watch(WatchOptions{Key: []byte("allowed"), IsPrefix: true}, func() {})
	h.runUntil("the start of both watches", func() bool { return denied.IsStarted() && allowed.IsStarted() })
	isRightRevoked = true
	segments := slices.Concat(denied.segments, allowed.segments)
	for _, g := range segments {
		g.subscription.stop()
	}
	h.session.subscribe(segments, subscriptionOptions{})
	h.advance(10 * roundTrip)
	expectError(t, denied.Err(), ErrPermissionDenied)
	expectError(t, allowed.Err(), nil)
}

func TestCursorJoinsSubscribedAndPolledPartitionsInHashOrder(t *testing.T) {
	h := newHarness(t, 3, Config{})
	h.serve = serveNothing
	h.split(4)
	watch := h.session.Watch(WatchOptions{IsPrefix: true}, func() {})
	h.serve = func(sent attempt) *api.Response {
		if sent.Operation != api.Operation_OPERATION_SUBSCRIBE {
			return nil
		}
		positions := sent.Subscription.Positions[0]
		positions.Partitions = slices.DeleteFunc(positions.Partitions, func(partition uint64) bool { return partition == 4 })
		response := newCheckpoint(sent, 50)
		response.SubscriptionUpdate.DroppedPartitions = []uint64{4}
		response.SubscriptionUpdate.Notifications = []*api.Notification{{Partition: 3, Version: 40}}
		return response
	}
	h.runUntil("the watch's start", watch.IsStarted)
	watch.Cancel(ErrClosed)
	h.expectIdle()
	var cursor Cursor
	expectError(t, cursor.UnmarshalText([]byte(watch.Cursor().String())), nil)
	expectEqual(t, "positions", fmt.Sprint(cursor.positions), "[{3 40} {8 50} {9 50} {5 50}]")
}

func TestWatchOfVeryManyPartitionsHasSeveralSubscriptions(t *testing.T) {
	h := newHarness(t, api.MaxSubscribedPairs+1, Config{})
	h.serve = func(sent attempt) *api.Response { return newCheckpoint(sent, 1) }
	watch := h.session.Watch(WatchOptions{IsPrefix: true}, func() {})
	h.runUntil("the watch's start", watch.IsStarted)
	expectEqual(t, "SUBSCRIBE count", len(h.getSent(api.Operation_OPERATION_SUBSCRIBE)), 2)
	expectEqual(t, "cursor covers the prefix", watch.Cursor().covers(watch.scope, h.layout), true)
}
