package etcdapi

import (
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
	// hasSentEvents is cleared at each period of progress notifications. Only the stream's goroutine uses it.
	hasSentEvents bool

	// The tenant's mutex guards the fields below.

	// nextRevision is a revision below which the stream has taken all events.
	nextRevision, queueRevision int64
	queue                       []*wire.NamespaceEvent
	queuedBytes                 int
	// isDue is set while the watch is in stream.due, and isOverflowing while the feed is about to drop its queue.
	isDue, isOverflowing bool
}

func (w *watch) isBehindLocked() bool { return w.nextRevision < w.queueRevision }

func (w *watch) isFiltered(event *wire.NamespaceEvent) bool {
	filter := etcdserverpb.WatchCreateRequest_NOPUT
	if isDeletion(event) {
		filter = etcdserverpb.WatchCreateRequest_NODELETE
	}
	return slices.Contains(w.request.Filters, filter)
}

// enqueueLocked queues event if the watch selects it.
func (w *watch) enqueueLocked(event *wire.NamespaceEvent) (isQueued bool) {
	if event.Current.ModRevision < w.nextRevision || !w.keys.Contains(event.Current.Key) || w.isFiltered(event) {
		return false
	}
	eventBytes := estimateEventBytes(event)
	w.queue = append(w.queue, event)
	w.queuedBytes += eventBytes
	w.stream.queuedBytes += eventBytes
	w.markDueLocked()
	return true
}

func (w *watch) markDueLocked() {
	if !w.isDue {
		w.isDue, w.stream.due = true, append(w.stream.due, w)
		w.stream.wake()
	}
}

func (w *watch) takeQueueLocked() []*wire.NamespaceEvent {
	events := w.queue
	w.stream.queuedBytes -= w.queuedBytes
	w.queue, w.queuedBytes = nil, 0
	return events
}

// dropQueueLocked makes the watch read its events below queueRevision from the owner.
func (w *watch) dropQueueLocked(queueRevision int64) {
	if events := w.takeQueueLocked(); !w.isBehindLocked() && len(events) > 0 {
		w.nextRevision = events[0].Current.ModRevision
	} else if !w.isBehindLocked() {
		w.nextRevision = max(w.nextRevision, w.stream.feed.nextRevision)
	}
	w.queueRevision, w.isOverflowing = queueRevision, false
	w.markDueLocked()
}
