package clientcore

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

// The end of the handle cancels its renewal, and starts a RESOLVE while the update is being handled.
func TestPushedEventReportsLossDuringRenewal(t *testing.T) {
	for skippedIDCount := range uint64(2 * minAttemptSlotCount) {
		h, holder := newHolder(t)
		h.Serve = serveNothing
		h.ServeStreams(false)
		watch := h.core.Watch(WatchOptions{Key: []byte("k")}, func() {})
		h.Advance(10 * roundTrip)
		holder.lease.HandleTimer()
		h.core.pool.LastCallID += skippedIDCount
		revocation := &api.Event{Type: api.EventType_EVENT_TYPE_RELEASE, Record: &api.Record{Key: []byte("k"), Version: 11, Token: 7}}
		h.Streams[0].Push(&api.StreamUpdate{Batches: []*api.EventBatch{{Partition: 1, WatchIds: []uint64{1}, Events: []*api.Event{revocation}}}})
		expectError(t, holder.lease.Err(), ErrLeaseLost)
		events, err := watch.Take()
		expectError(t, err, nil)
		expectEqual(t, "event count", len(events), 1)
	}
}
