package watches

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
	"github.com/epochkv/epochkv/internal/routing"
)

// WatchOptions describes a watch.
type WatchOptions struct {
	Key          []byte
	IsPrefix     bool
	SkipRenewals bool
	// After is the position after which events are reported. If it is zero, they start when IsStarted becomes true.
	After Cursor
	Proxy *Proxy
}

// Watch follows the changes of a key or a prefix. It holds at most the responses to one poll for each partition,
// and asks for no more until Take has returned them.
//
// A watch of all partitions polls only those with recent events. A subscription tells it when another has one.
type Watch struct {
	reader
	options WatchOptions
	// ready lists the streams that have events, in order of arrival.
	ready []*stream
	// The remaining fields are for a Proxy. readyBytes is the size of the events in ready.
	readyBytes, countedPollCount int
	deferred                     []deferredStream
	deferralTimer                scheduler.Timer
	// unmergedCount counts the idle streams that still have a subscription of their own, which is as large as a poll.
	unmergedCount int
}

// Watch starts a watch. onReady is called whenever IsStarted or Take may have a new result.
// The caller ends a watch with Cancel.
func (m *Manager) Watch(options WatchOptions, onReady func()) *Watch {
	target := scope{options.Key, options.IsPrefix}
	w := &Watch{options: options, reader: reader{
		manager: m, scope: target, onReady: onReady, clusterID: options.After.clusterID, proxy: options.Proxy,
	}}
	if w.err = calls.Validate(w.newRequest(position{})); w.err == nil {
		w.discover(w.start)
	}
	return w
}

func (w *Watch) start(layout routing.Layout) {
	after := w.options.After
	positions := slices.Clone(after.positions)
	if after.IsZero() {
		for _, partition := range w.scope.getPartitions(layout) {
			positions = append(positions, position{partition: partition})
		}
	} else if !after.covers(w.scope, layout) {
		w.Cancel(fmt.Errorf("%w: the cursor does not belong to a watch of %q with is_prefix %t",
			failure.ErrInvalid, w.scope.key, w.scope.isPrefix))
		return
	}
	if w.scope.isSingle() {
		w.streams = []*stream{{position: positions[0], hasVersion: !after.IsZero()}}
		w.poll(w.streams[0])
		w.onReady()
		return
	}
	w.checkCursor(after.getSortedPositions(), func() {
		w.subscribe(encodePositions(positions, !after.IsZero()))
		w.onReady()
	})
}

func (w *Watch) subscribe(positions *api.Positions) {
	w.manager.subscribe([]*segment{w.addSegment(positions)}, subscriptionOptions{})
}

func (w *Watch) hasPartitions() bool { return len(w.streams)+len(w.segments) > 0 }

// IsStarted reports whether every partition has a position, so that every later change will be reported.
func (w *Watch) IsStarted() bool {
	return w.hasPartitions() && !slices.ContainsFunc(w.segments, (*segment).lacksVersions) &&
		!slices.ContainsFunc(w.streams, func(source *stream) bool { return !source.hasVersion })
}

// Cursor returns the position after the events that Take has returned. Before the start, that is WatchOptions.After.
func (w *Watch) Cursor() Cursor {
	if !w.hasPartitions() {
		return w.options.After
	}
	cursor := w.reader.Cursor()
	if len(cursor.positions) > 1 {
		cursor.layout = w.layout
	}
	return cursor
}

// Err returns the error that has ended the watch, or nil.
func (w *Watch) Err() error { return w.err }

// IsReady reports whether Take would return events or an error.
func (w *Watch) IsReady() bool { return len(w.ready) > 0 || w.err != nil }

// Take returns one partition's next events, in version order, or none if none have arrived.
// It returns the error that ended the watch after all events that arrived before it.
func (w *Watch) Take() ([]*api.Event, error) {
	if len(w.ready) == 0 {
		return nil, w.err
	}
	source := w.ready[0]
	events := source.events
	w.ready, source.events = slices.Delete(w.ready, 0, 1), nil
	source.advance(source.arrivedVersion)
	if len(w.deferred) > 0 && source.call == nil {
		w.deferred = append(w.deferred, deferredStream{source: source}) // A busy partition must not starve the others.
	} else {
		w.poll(source)
	}
	if w.proxy != nil {
		byteCount := EstimateBytes(events...)
		w.readyBytes -= byteCount
		w.pollDeferred(byteCount)
	}
	return events, nil
}

func (w *Watch) newRequest(after position) *api.Request {
	request := w.scope.newRequest(api.Operation_OPERATION_WATCH, w.clusterID, after.partition)
	request.IsPrefix, request.SkipRenewals, request.AfterVersion = w.scope.isPrefix, w.options.SkipRenewals, after.version
	request.WaitMs = uint32(w.manager.scheduler.AddJitter(longPollWait).Milliseconds())
	// The count varies so that the watchers of one key do not all poll after the same event.
	request.RepeatCount = 1 + w.manager.scheduler.Random.Uint32N(api.MaxRepeatCount)
	return request
}

func (w *Watch) pollAll(streams []*stream) {
	for _, source := range streams {
		w.poll(source)
	}
}

// poll sends the next request of source, unless one is active or events wait for Take.
func (w *Watch) poll(source *stream) {
	w.countPolls()
	if source.call != nil || len(source.events) > 0 {
		return
	}
	if !source.hasVersion {
		request := w.scope.newRequest(api.Operation_OPERATION_PROBE, w.clusterID, source.partition)
		request.Key, request.IsPrefix = w.scope.key, w.scope.isPrefix // They let the node reject a forbidden watch before its start.
		w.call(source, request, func(response *api.Response) {
			source.version, source.hasVersion = response.CommitVersion, true
			w.poll(source)
			w.onReady()
		}, w.poll)
		return
	}
	source.isIdle = true
	w.call(source, w.newRequest(source.position), func(response *api.Response) { w.handleEvents(source, response) }, w.poll)
}

func (w *Watch) handleEvents(source *stream, response *api.Response) {
	if !w.admitEvents(source, response.Events) {
		return
	}
	becomesReady := len(source.events) == 0 && len(response.Events) > 0
	source.events = append(source.events, response.Events...)
	source.advance(response.CommitVersion)
	source.isIdle = source.isIdle && len(response.Events) == 0
	switch {
	case becomesReady:
		w.ready = append(w.ready, source)
		w.onReady()
	case source.isIdle && source.call == nil && !w.scope.isSingle():
		w.streams = slices.DeleteFunc(w.streams, func(other *stream) bool { return other == source })
		w.subscribe(encodePositions([]position{source.position}, true))
		w.unmergedCount++
		w.countPolls()
	default:
		w.poll(source)
	}
}
