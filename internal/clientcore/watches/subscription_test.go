package watches

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/testing/clientmock"
)

// notifySubscriptions makes the nodes answer SUBSCRIBE with a notification for each partition, so that watches poll.
func (h *harness) notifySubscriptions() {
	serve := h.Serve
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation != api.Operation_OPERATION_SUBSCRIBE {
			return serve(sent)
		}
		update := &api.SubscriptionUpdate{}
		for index, prefix := range sent.Subscription.Prefixes {
			positions := sent.Subscription.Positions[prefix.PositionsIndex]
			for _, partition := range positions.Partitions {
				notification := &api.Notification{PrefixIndex: uint32(index), Partition: partition}
				if len(positions.Versions) == 0 {
					notification.Version = h.CommitVersion
				}
				update.Notifications = append(update.Notifications, notification)
			}
		}
		return &api.Response{SubscriptionUpdate: update}
	}
}

func TestDeniedSubscriptionEndsOnlyTheDeniedWatch(t *testing.T) {
	h := newHarness(t, 4)
	isRightRevoked := false
	h.Serve = func(sent attempt) *api.Response {
		isDenied := func(prefix *api.SubscribedPrefix) bool { return string(prefix.Prefix) == "denied" }
		if isRightRevoked && slices.ContainsFunc(sent.Subscription.Prefixes, isDenied) {
			return &api.Response{Status: api.Status_STATUS_PERMISSION_DENIED}
		}
		checkpoint := clientmock.NewCheckpoint(sent, h.CommitVersion)
		checkpoint.IsRepeated = false
		if len(sent.Subscription.Positions[0].Versions) == 0 {
			return checkpoint
		}
		return nil
	}
	denied := h.core.Watch(WatchOptions{Key: []byte("denied"), IsPrefix: true}, func() {})
	allowed := h.core.Watch(WatchOptions{Key: []byte("allowed"), IsPrefix: true}, func() {})
	h.RunUntil("the start of both watches", func() bool { return denied.IsStarted() && allowed.IsStarted() })
	isRightRevoked = true
	segments := slices.Concat(denied.segments, allowed.segments)
	for _, g := range segments {
		g.subscription.stop()
	}
	h.core.subscribe(segments, subscriptionOptions{})
	h.Advance(10 * roundTrip)
	expectError(t, denied.Err(), failure.ErrPermissionDenied)
	expectError(t, allowed.Err(), nil)
}

func TestCursorJoinsSubscribedAndPolledPartitionsInHashOrder(t *testing.T) {
	h := newHarness(t, 3)
	h.Serve = serveNothing
	h.Split(4)
	watch := h.core.Watch(WatchOptions{IsPrefix: true}, func() {})
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation != api.Operation_OPERATION_SUBSCRIBE {
			return nil
		}
		positions := sent.Subscription.Positions[0]
		positions.Partitions = slices.DeleteFunc(positions.Partitions, func(partition uint64) bool { return partition == 4 })
		response := clientmock.NewCheckpoint(sent, 50)
		response.SubscriptionUpdate.DroppedPartitions = []uint64{4}
		response.SubscriptionUpdate.Notifications = []*api.Notification{{Partition: 3, Version: 40}}
		return response
	}
	h.RunUntil("the watch's start", watch.IsStarted)
	watch.Cancel(failure.ErrClosed)
	h.expectIdle()
	var cursor Cursor
	expectError(t, cursor.UnmarshalText([]byte(watch.Cursor().String())), nil)
	expectEqual(t, "positions", fmt.Sprint(cursor.positions), "[{3 40} {8 50} {9 50} {5 50}]")
}

func TestWatchOfVeryManyPartitionsHasSeveralSubscriptions(t *testing.T) {
	h := newHarness(t, api.MaxSubscribedPairs+1)
	h.Serve = func(sent attempt) *api.Response { return clientmock.NewCheckpoint(sent, 1) }
	watch := h.core.Watch(WatchOptions{IsPrefix: true}, func() {})
	h.RunUntil("the watch's start", watch.IsStarted)
	expectEqual(t, "SUBSCRIBE count", len(h.GetSent(api.Operation_OPERATION_SUBSCRIBE)), 2)
	expectEqual(t, "cursor covers the prefix", watch.Cursor().covers(watch.scope, h.Layout), true)
}
