package watches

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// longPollWait is the wait_ms of WATCH. It bounds the time to notice a silent owner.
	longPollWait = 2 * time.Second
	// A watch leaves a stream that pushes events while it has maxUnreadBytes, or maxSingleUnreadBytes with one routing key.
	maxUnreadBytes       = 4 << 20
	maxSingleUnreadBytes = 256 << 10
	// maxMergedBytes is the size up to which pushed events join the unread ones of their partition.
	maxMergedBytes = 256 << 10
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

// Watch follows the changes of a key or a prefix. Each of its partitions is in exactly one of three states:
// a stream pushes its events (members), it is on its way into a stream (segments), or the watch has fallen behind there,
// and polls the history as fast as Take returns the events (sources).
type Watch struct {
	reader
	options  WatchOptions
	members  []*member
	segments []*segment
	// isUnassigned is true while Manager.unassigned has the watch.
	isUnassigned bool
	// isPaused keeps the watch from returning to a stream, until Take has returned all events.
	isPaused bool
	// unpolled holds the sources whose first poll handleUpdate has yet to send.
	unpolled []*partitionReader
	// ready lists the sources and the pushed batches that have events, in order of arrival. readyBytes is their size.
	ready      []*partitionReader
	readyBytes int
	// The remaining fields are for a Proxy. rejection is an error of its AddBytes that ends the watch.
	rejection        error
	countedPollCount int
	deferred         []deferredSource
	deferralTimer    scheduler.Timer
}

// Watch starts a watch. onReady is called whenever IsStarted or Take may have a new result.
// The caller ends a watch with Cancel.
func (m *Manager) Watch(options WatchOptions, onReady func()) *Watch {
	target := scope{options.Key, options.IsPrefix}
	w := &Watch{options: options, reader: reader{
		manager: m, scope: target, onReady: onReady, clusterID: options.After.clusterID, proxy: options.Proxy,
	}}
	w.watch, w.mergeTimer.Value = w, scheduler.Func(w.stopLostPolls)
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
	begin := func() {
		w.addSegment(positions, !after.IsZero())
		w.options.After = Cursor{}
		w.onReady()
	}
	if w.scope.isSingle() {
		begin()
	} else {
		w.checkCursor(after.getSortedPositions(), begin)
	}
}

// leaveStreams follows the end of the watch. The watch keeps its positions.
func (w *Watch) leaveStreams() {
	for _, left := range slices.Clone(w.members) {
		left.remove()
	}
	w.manager.scheduleAssignment()
}

// findDelayedCall returns a call for which a segment waits, and that has had an error, or nil.
func (w *Watch) findDelayedCall() *calls.Call {
	isDelayed := func(call *calls.Call) bool { return call != nil && call.IsActive() && call.GetLastError() != nil }
	for _, g := range w.segments {
		if g.stream != nil && isDelayed(g.stream.addition) {
			return g.stream.addition
		}
		for _, p := range g.positions {
			if awaited := w.manager.probes[p.partition]; awaited != nil && isDelayed(&awaited.Call) {
				return &awaited.Call
			}
		}
	}
	return nil
}

func (w *Watch) hasPartitions() bool { return len(w.sources)+len(w.segments)+len(w.members) > 0 }

// IsStarted reports whether every partition has a position, so that every later change will be reported.
func (w *Watch) IsStarted() bool {
	return w.hasPartitions() && !slices.ContainsFunc(w.segments, func(g *segment) bool { return !g.hasVersions }) &&
		!slices.ContainsFunc(w.sources, func(source *partitionReader) bool { return !source.hasVersion })
}

// Cursor returns the position after the events that Take has returned. Before the start, that is WatchOptions.After.
func (w *Watch) Cursor() Cursor {
	if !w.IsStarted() {
		return w.options.After
	}
	cursor := w.reader.Cursor()
	for _, g := range w.segments {
		cursor.positions = append(cursor.positions, g.positions...)
	}
	for _, m := range w.members {
		cursor.positions = slices.Grow(cursor.positions, len(m.partitions))
		for _, partition := range m.partitions {
			cursor.positions = append(cursor.positions, position{routing.Partition(partition), m.stream.versions[partition]})
		}
	}
	if w.scope.isSingle() {
		cursor.positions[0].partition = 0
	} else if len(cursor.positions) > 1 {
		cursor.layout = w.layout
	}
	w.rewindToUnread(cursor.positions)
	return cursor
}

// rewindToUnread moves positions before the pushed events that Take has not returned. Those can precede a split.
func (w *Watch) rewindToUnread(positions []position) {
	unread, lowest := map[routing.Partition]uint64{}, ^routing.Partition(0)
	for _, batch := range slices.Backward(w.ready) {
		if batch.isPushed {
			unread[batch.partition], lowest = batch.version, min(lowest, batch.partition)
		}
	}
	for index := range positions {
		p := &positions[index]
		for ancestor := p.partition; ancestor >= lowest; ancestor /= 2 {
			if version, isUnread := unread[ancestor]; isUnread {
				p.version = min(p.version, version)
			}
			if ancestor == 0 {
				break
			}
		}
	}
}

// RequestProgress asks the nodes of the watch's streams for their versions, and calls onDone once they have answered or
// their streams have ended.
func (w *Watch) RequestProgress(onDone func()) {
	pendingCount := len(w.members) + 1
	finishStep := func() {
		if pendingCount--; pendingCount == 0 {
			onDone()
		}
	}
	for _, m := range w.members {
		m.stream.onProgress = append(m.stream.onProgress, finishStep)
	}
	w.manager.scheduleAssignment()
	finishStep()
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
	events, byteCount := source.events, source.byteCount
	w.ready, source.events, source.byteCount = slices.Delete(w.ready, 0, 1), nil, 0
	if w.readyBytes -= byteCount; w.isPaused && len(w.ready) == 0 {
		w.isPaused = false
		w.requestAssignment()
	}
	switch source.advance(source.arrivedVersion); {
	case source.isPushed:
	case len(w.deferred) > 0 && source.isBehind:
		w.deferred = append(w.deferred, deferredSource{source: source}) // A busy partition must not starve the others.
	default:
		w.continueSource(source)
	}
	if w.proxy != nil {
		w.pollDeferred(byteCount)
	}
	return events, nil
}

// admitPushedBytes reports whether the watch keeps events of byteCount. Otherwise it pauses.
func (w *Watch) admitPushedBytes(byteCount int) bool {
	if byteCount == 0 {
		return true
	}
	isFull := w.readyBytes >= maxUnreadBytes || w.readyBytes >= maxSingleUnreadBytes && w.scope.isSingle()
	if !isFull && w.proxy != nil {
		err := w.proxy.AddBytes(byteCount)
		if isFull = err != nil; len(w.ready) == 0 {
			w.rejection = err
		}
	}
	w.isPaused = w.isPaused || isFull
	return !isFull
}

// addPushedEvents takes admitted events. With isShared, another watch has them too.
func (w *Watch) addPushedEvents(partition routing.Partition, events []*api.Event, isShared bool) {
	if w.scope.isSingle() {
		partition = 0
	}
	byteCount := EstimateBytes(events...)
	index := len(w.ready) - 1
	for index >= 0 && w.ready[index].partition != partition {
		index--
	}
	if index < 0 || !w.ready[index].isPushed || w.ready[index].byteCount+byteCount > maxMergedBytes {
		index = len(w.ready)
		w.ready = append(w.ready, &partitionReader{position: position{partition, events[0].GetRecord().GetVersion() - 1}, isPushed: true})
	}
	batch := w.ready[index]
	for _, event := range events {
		if isShared && w.proxy == nil {
			event = event.CloneVT() // A program may change the value.
		}
		batch.events = append(batch.events, event)
	}
	batch.byteCount, w.readyBytes = batch.byteCount+byteCount, w.readyBytes+byteCount
}

// addSource makes the next handleUpdate poll the partition of after.
func (w *Watch) addSource(after position, hasVersion bool) {
	if w.scope.isSingle() {
		after.partition = 0
	}
	source := &partitionReader{position: after, hasVersion: hasVersion}
	w.sources, w.unpolled = append(w.sources, source), append(w.unpolled, source)
}

// handleUpdate starts the calls and runs the callbacks that follow from a change of the watch's positions.
func (w *Watch) handleUpdate() {
	if w.rejection != nil {
		w.Cancel(w.rejection)
	}
	unpolled := w.unpolled
	w.unpolled = nil
	for _, source := range unpolled {
		w.poll(source)
	}
	w.onReady()
}

func (w *Watch) newRequest(after position) *api.Request {
	request := w.scope.newRequest(api.Operation_OPERATION_WATCH, w.clusterID, after.partition)
	request.IsPrefix, request.SkipRenewals, request.AfterVersion = w.scope.isPrefix, w.options.SkipRenewals, after.version
	request.WaitMs = uint32(w.manager.scheduler.AddJitter(longPollWait).Milliseconds())
	return request
}

// poll sends the next request of source, which has no call and no events.
func (w *Watch) poll(source *partitionReader) {
	w.countPolls()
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
	w.call(source, w.newRequest(source.position), func(response *api.Response) { w.handleEvents(source, response) }, w.poll)
}

func (w *Watch) handleEvents(source *partitionReader, response *api.Response) {
	byteCount := EstimateBytes(response.Events...)
	if !w.admitEvents(source, response.Events, byteCount) {
		return
	}
	source.events, source.byteCount, source.isBehind = response.Events, byteCount, response.HasMore
	if source.advance(response.CommitVersion); len(source.events) == 0 {
		w.continueSource(source)
		return
	}
	w.ready, w.readyBytes = append(w.ready, source), w.readyBytes+byteCount
	w.onReady()
}

// continueSource polls again if the last page was full, and otherwise returns the partition to its stream.
func (w *Watch) continueSource(source *partitionReader) {
	if source.isBehind {
		w.poll(source)
		return
	}
	w.returnToStream(source)
}

// returnToStream leaves source, which has no call and no events, to the next assignment.
func (w *Watch) returnToStream(source *partitionReader) {
	w.sources = slices.DeleteFunc(w.sources, func(other *partitionReader) bool { return other == source })
	w.addSegment([]position{source.position}, source.hasVersion)
	w.countPolls()
}
