package clientcore

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

// The end of the handle cancels its renewal, whose RESOLVE must not take the slot of the repeated WATCH.
func TestRepeatedWatchReportsLossDuringRenewal(t *testing.T) {
	for skippedIDCount := range uint64(2 * minAttemptSlotCount) {
		h, holder := newHolder(t)
		h.Serve = serveNothing
		watch := h.core.Watch(WatchOptions{Key: []byte("k")}, func() {})
		h.Advance(10 * roundTrip)
		poll := h.GetSent(api.Operation_OPERATION_WATCH)[0]
		holder.lease.HandleTimer()
		h.core.pool.LastCallID += skippedIDCount
		revocation := &api.Event{Type: api.EventType_EVENT_TYPE_RELEASE, Record: &api.Record{Key: []byte("k"), Version: 11, Token: 7}}
		h.Reply(poll, &api.Response{CommitVersion: 11, IsRepeated: true, Events: []*api.Event{revocation}})
		expectError(t, holder.lease.Err(), ErrLeaseLost)
		events, err := watch.Take()
		expectError(t, err, nil)
		expectEqual(t, "event count", len(events), 1)
	}
}
