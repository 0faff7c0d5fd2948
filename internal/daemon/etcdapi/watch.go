package etcdapi

import (
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/epochkv/epochkv/internal/wire"
)

// watch is one watch of a stream. The feed queues its events from queueRevision on, and the stream reads any earlier ones
// from the owner. So it has no gap, whichever node owns the namespace meanwhile.
type watch struct {
	id      int64
	stream  *watchStream
	request *etcdserverpb.WatchCreateRequest
	keys    *wire.KeyRange

	// Only the stream's goroutine uses the next three fields.

	// hasSentEvents is cleared at each period of progress notifications.
	hasSentEvents bool
	// hasLargeRevision is set while the watch is behind, and its next revision exceeds maxQueuedBytes.
	hasLargeRevision bool
	// needsFragments replaces it if no response can hold that revision.
	needsFragments bool

	// The tenant's mutex guards the fields below.

	// nextRevision is a revision below which the stream has taken all events.
	nextRevision, queueRevision int64
	queue                       []*watchEvent
	// isDue is set while the watch is in stream.due, and isOverflowing while the feed is about to drop its queue.
	isDue, isOverflowing bool
	// wasCurrent is set if the watch has started after the head, or once the feed has dropped its queue while it was not behind.
	// Like the feed, it may then read compacted events.
	wasCurrent bool
}

func (w *watch) isBehindLocked() bool { return w.nextRevision < w.queueRevision }

func (w *watch) isFiltered(event *wire.NamespaceEvent) bool {
	filter := etcdserverpb.WatchCreateRequest_NOPUT
	if isDeletion(event) {
		filter = etcdserverpb.WatchCreateRequest_NODELETE
	}
	return slices.Contains(w.request.Filters, filter)
}

func (w *watch) selectsLocked(event *wire.NamespaceEvent) bool {
	return event.Current.ModRevision >= w.nextRevision && w.keys.Contains(event.Current.Key) && !w.isFiltered(event)
}

func (w *watch) enqueueLocked(event *watchEvent) {
	w.queue = append(w.queue, event)
	w.stream.queuedBytes += event.byteCount
	w.markDueLocked()
}

func (w *watch) markDueLocked() {
	if !w.isDue {
		w.isDue, w.stream.due = true, append(w.stream.due, w)
		w.stream.wake()
	}
}

// takeQueueLocked removes and returns the first whole revisions that have maxBytes, or all.
func (w *watch) takeQueueLocked(maxBytes int) (events []*watchEvent, byteCount int) {
	count := 0
	for ; count < len(w.queue) && (byteCount < maxBytes || w.queue[count].getRevision() == w.queue[count-1].getRevision()); count++ {
		byteCount += w.queue[count].byteCount
	}
	w.stream.queuedBytes -= byteCount
	if count == len(w.queue) {
		events, w.queue = w.queue, nil
	} else {
		events, w.queue = slices.Clone(w.queue[:count]), slices.Delete(w.queue, 0, count)
	}
	return events, byteCount
}

// dropQueueLocked makes the watch read its events below queueRevision from the owner.
func (w *watch) dropQueueLocked(queueRevision int64) {
	w.wasCurrent = w.wasCurrent || !w.isBehindLocked()
	if events, _ := w.takeQueueLocked(math.MaxInt); !w.isBehindLocked() && len(events) > 0 {
		w.nextRevision = events[0].getRevision()
	} else if !w.isBehindLocked() {
		w.nextRevision = max(w.nextRevision, w.stream.feed.nextRevision)
	}
	w.queueRevision, w.isOverflowing = queueRevision, false
	w.markDueLocked()
}
