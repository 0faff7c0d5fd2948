package watches

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/testing/clientmock"
)

// newStreamHarness returns a cluster at version 10, whose owners serve streams and answer no poll.
func newStreamHarness(t *testing.T, layout routing.Layout) *harness {
	h := newHarness(t, layout)
	h.Serve = serveNothing
	h.ServeStreams(false)
	return h
}

func (h *harness) startWatch(options WatchOptions) *Watch {
	h.t.Helper()
	watch := h.core.Watch(options, func() {})
	h.RunUntil("the watch's start", watch.IsStarted)
	return watch
}

// newEventUpdate has an event with valueBytes at version in partition, for all watches of s.
func newEventUpdate(s *clientmock.Stream, partition, version uint64, valueBytes int) *api.StreamUpdate {
	event := &api.Event{Record: &api.Record{Version: version, Value: make([]byte, valueBytes)}}
	return &api.StreamUpdate{
		Batches:  []*api.EventBatch{{Partition: partition, WatchIds: slices.Sorted(maps.Keys(s.Keys)), Events: []*api.Event{event}}},
		Progress: &api.Positions{Partitions: []uint64{partition}, Versions: []uint64{version}},
	}
}

func (h *harness) expectVersions(watch *Watch, expected ...uint64) {
	h.t.Helper()
	var versions []uint64
	for watch.IsReady() {
		events, err := watch.Take()
		expectError(h.t, err, nil)
		for _, event := range events {
			versions = append(versions, event.Record.Version)
		}
	}
	expectEqual(h.t, "versions", fmt.Sprint(versions), fmt.Sprint(expected))
}

func (h *harness) expectCursor(watch *Watch, expected string) {
	h.t.Helper()
	var cursor Cursor
	expectError(h.t, cursor.UnmarshalText([]byte(watch.Cursor().String())), nil)
	expectEqual(h.t, "positions", fmt.Sprint(cursor.positions), expected)
}

func (h *harness) listAdditions() []attempt {
	return slices.DeleteFunc(h.GetSent(api.Operation_OPERATION_STREAM), func(sent attempt) bool { return len(sent.Stream.Watches) == 0 })
}

// expectAddition waits for the next addition, and compares its first positions.
func (h *harness) expectAddition(expected string) {
	h.t.Helper()
	h.Sent = nil
	h.RunUntil("an addition", func() bool { return len(h.listAdditions()) > 0 })
	positions := h.listAdditions()[0].Stream.Positions[0]
	expectEqual(h.t, "added positions", fmt.Sprint(positions.Partitions, positions.Versions), expected)
}

func TestReorderedUpdatesAreHandledInOrder(t *testing.T) {
	h := newStreamHarness(t, 1)
	watch, s := h.startWatch(WatchOptions{IsPrefix: true}), h.Streams[0]
	s.Deliver(4, newEventUpdate(s, 1, 13, 0))
	s.Deliver(3, newEventUpdate(s, 1, 12, 0))
	h.expectVersions(watch)
	s.Deliver(2, newEventUpdate(s, 1, 11, 0))
	s.Deliver(2, newEventUpdate(s, 1, 11, 0))
	h.expectVersions(watch, 11, 12, 13)
}

func TestLostUpdateLeavesNoGap(t *testing.T) {
	h := newStreamHarness(t, 1)
	watch, s := h.startWatch(WatchOptions{IsPrefix: true}), h.Streams[0]
	s.Push(newEventUpdate(s, 1, 11, 0))
	s.Sequence++
	s.Push(newEventUpdate(s, 1, 13, 0))
	h.expectVersions(watch, 11)
	h.expectAddition("[1] [11]")
}

func TestCursorPrecedesUnreadEventsAcrossASplit(t *testing.T) {
	h := newStreamHarness(t, 3)
	watch, s := h.startWatch(WatchOptions{IsPrefix: true}), h.Streams[0]
	s.Push(newEventUpdate(s, 4, 20, 0))
	s.Push(&api.StreamUpdate{Batches: []*api.EventBatch{{Partition: 3, WatchIds: []uint64{1}, AfterVersion: 40}}})
	h.Split(4)
	h.CommitVersion = 50
	s.Push(&api.StreamUpdate{Progress: &api.Positions{Partitions: []uint64{4}, Versions: []uint64{30}}, DroppedPartitions: []uint64{4}})
	h.expectAddition("[8 9] [30 30]")
	h.Advance(10 * roundTrip)
	h.expectCursor(watch, "[{3 40} {8 19} {9 19} {5 10}]")
	h.expectVersions(watch, 20)
	watch.Cancel(failure.ErrClosed)
	h.expectIdle()
	h.expectCursor(watch, "[{3 40} {8 50} {9 50} {5 10}]")
}

func TestUnreadWatchLeavesItsStreamAndDelaysNoOther(t *testing.T) {
	const valueBytes = 100 << 10
	h := newStreamHarness(t, 1)
	stalled, prompt := h.startWatch(WatchOptions{Key: []byte("k")}), h.startWatch(WatchOptions{Key: []byte("k")})
	s := h.Streams[0]
	for version := uint64(11); version < 30; version++ {
		s.Push(newEventUpdate(s, 1, version, valueBytes))
		h.expectVersions(prompt, version)
		h.Advance(10 * roundTrip)
	}
	expectEqual(t, "the node's watch count", len(s.Keys), 1)
	h.expectCursor(stalled, "[{0 10}]")
	h.expectVersions(stalled, 11, 12, 13)
	h.expectAddition("[1] [13]")
}

func TestWatchesShareNoValue(t *testing.T) {
	h := newStreamHarness(t, 1)
	first, second := h.startWatch(WatchOptions{Key: []byte("k")}), h.startWatch(WatchOptions{Key: []byte("k")})
	h.Streams[0].Push(newEventUpdate(h.Streams[0], 1, 11, 1))
	changed, _ := first.Take()
	changed[0].Record.Value[0] = 1
	other, _ := second.Take()
	expectEqual(t, "the other watch's value", other[0].Record.Value[0], 0)
}

func TestProxyWatchWithoutABufferEndsOrPauses(t *testing.T) {
	h, usage := newStreamHarness(t, 1), &proxyUsage{maxBytes: 1500}
	watch, s := h.startWatch(WatchOptions{IsPrefix: true, Proxy: usage.newProxy()}), h.Streams[0]
	s.Push(newEventUpdate(s, 1, 11, 1000))
	s.Push(newEventUpdate(s, 1, 12, 1000))
	h.expectVersions(watch, 11)
	h.expectAddition("[1] [11]")
	h.Advance(10 * roundTrip)
	s = h.Streams[len(h.Streams)-1]
	s.Push(newEventUpdate(s, 1, 12, 1000))
	expectError(t, watch.Err(), errNoBuffer)
	h.expectIdle()
}

func TestStreamIsAcknowledgedOnRequestAndClosedWithItsLastWatch(t *testing.T) {
	h := newStreamHarness(t, 1)
	watch, s := h.startWatch(WatchOptions{IsPrefix: true}), h.Streams[0]
	h.Sent = nil
	s.Push(&api.StreamUpdate{SentBytes: 5})
	s.Push(&api.StreamUpdate{SentBytes: 7, NeedsAcknowledgment: true})
	h.Advance(10 * roundTrip)
	sent := h.GetSent(api.Operation_OPERATION_STREAM)
	expectEqual(t, "request count and acknowledged_bytes", fmt.Sprint(len(sent), sent[0].Stream.AcknowledgedBytes), "1 7")
	watch.Cancel(failure.ErrClosed)
	h.expectIdle()
	expectEqual(t, "IsClosed", s.IsClosed, true)
}

func TestWatchFollowsAFailoverAtOnceAfterALinkFailure(t *testing.T) {
	h := newStreamHarness(t, 1)
	h.startWatch(WatchOptions{Key: []byte("k")})
	h.Dead["a"] = true
	h.SetRoute(1, 2, "b", "c")
	failedAt := h.Time
	h.core.HandleLinkFailure("a", true, errors.New("connection reset"))
	h.RunUntil("a stream at the new owner", func() bool { return h.Streams[len(h.Streams)-1].Owner == "b" })
	expectAtMost(t, "the delay", h.Time-failedAt, time.Second)
}

func TestDeniedAdditionEndsOnlyTheDeniedWatch(t *testing.T) {
	h := newHarness(t, 4)
	h.ServesProbes = true
	h.Serve = func(sent attempt) *api.Response {
		isDenied := func(watch *api.StreamWatch) bool { return string(watch.Key) == "denied" }
		switch {
		case string(sent.Key) == "denied" || slices.ContainsFunc(sent.Stream.GetWatches(), isDenied):
			return &api.Response{Status: api.Status_STATUS_PERMISSION_DENIED}
		case sent.Stream != nil:
			return h.AnswerStream(sent, false)
		default:
			return &api.Response{}
		}
	}
	denied := h.core.Watch(WatchOptions{Key: []byte("denied"), IsPrefix: true}, func() {})
	allowed := h.startWatch(WatchOptions{Key: []byte("allowed"), IsPrefix: true})
	h.Advance(10 * roundTrip)
	expectError(t, denied.Err(), failure.ErrPermissionDenied)
	expectError(t, allowed.Err(), nil)
	expectEqual(t, "the count of streamed partitions", len(allowed.members[0].partitions), 4)
}

func TestWatchPollsAnOwnerOfRelease030UntilItsUpgrade(t *testing.T) {
	h := newHistory(t, 4)
	h.write("k", 1)
	h.Serve = func(sent attempt) *api.Response {
		if sent.Stream != nil {
			return &api.Response{Status: api.Status_STATUS_INVALID}
		}
		return h.serveRead(sent)
	}
	watch := h.startWatch(WatchOptions{Key: []byte("k"), IsPrefix: true})
	h.write("k", 20)
	expectRecords(t, h.takeEvents(watch, 20), h.records[1:])
	h.Sent = nil
	h.Advance(10 * longPollWait)
	expectAtMost(t, "the count of rejected requests", len(h.listAdditions()), 4*13)
	h.ServeStreams(false)
	h.Advance(2 * longPollWait)
	expectEqual(t, "the count of polled partitions", len(watch.sources), 0)
}

func TestStreamsOfDifferentScopesAreSeparate(t *testing.T) {
	h := newStreamHarness(t, 4)
	for _, scope := range []uint64{1, 2, 1, 2} {
		h.startWatch(WatchOptions{IsPrefix: true, Proxy: &Proxy{Scope: scope}})
	}
	expectEqual(t, "the stream count", len(h.Streams), 2)
	for index, s := range h.Streams {
		expectEqual(t, "the scope and the watch count", fmt.Sprint(s.Opening.Scope, len(s.Keys)), fmt.Sprint(index+1, 2))
	}
}

func TestWatchOfVeryManyPartitionsHasSeveralAdditions(t *testing.T) {
	h := newStreamHarness(t, api.MaxAddedPairs+1)
	watch := h.startWatch(WatchOptions{IsPrefix: true})
	expectEqual(t, "the stream count", len(h.Streams), 1)
	expectEqual(t, "cursor covers the prefix", watch.Cursor().covers(watch.scope, h.Layout), true)
}

// A node counts each watch of a stream against the connection's limit, which lists and locks share.
func TestPartitionsThatMoveOneByOneShareAStream(t *testing.T) {
	const watchCount, moveCount = 1000, 40
	h := newStreamHarness(t, 64)
	var watches []*Watch
	for index := range watchCount {
		watches = append(watches, h.core.Watch(WatchOptions{Key: fmt.Appendf(nil, "%d/", index), IsPrefix: true}, func() {}))
	}
	h.Advance(time.Second)
	for _, partition := range h.Layout.Roots()[:moveCount] {
		h.SetRoute(partition, 2, "b", "a", "c")
		h.Streams[0].Push(&api.StreamUpdate{DroppedPartitions: []uint64{uint64(partition)}})
		h.Advance(50 * time.Millisecond)
	}
	expectEqual(t, "the stream count", len(h.Streams), 2)
	expectEqual(t, "the new owner's watch count", len(h.Streams[1].Keys), watchCount)
	for _, watch := range watches {
		expectEqual(t, "partition counts", fmt.Sprint(len(watch.members[0].partitions), len(watch.members[1].partitions)), "24 40")
	}
}
