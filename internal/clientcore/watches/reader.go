package watches

import (
	"errors"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
	"github.com/epochkv/epochkv/internal/routing"
)

// partitionReader is the part of a list or a watch that reads one partition.
type partitionReader struct {
	position
	// hasVersion is false until the first response has set position.version.
	hasVersion bool
	call       *calls.Call

	// records, startAfter and startToken belong to a list. isExhausted is true after its last page.
	records     []*api.Record
	startAfter  []byte
	startToken  uint64
	isExhausted bool
	// minShare rises while the source's records keep a list's pages short.
	minShare int
	// omittedValueBytes is the size of the value before which the last page has ended, or 0.
	omittedValueBytes int
	// releaseValues ends the reservation for call.
	releaseValues func()
	// splitKey is startAfter at the source's last split. A sibling can hold the source's records up to it.
	splitKey []byte

	// events holds those that have arrived, up to arrivedVersion, and that Take has not returned yet.
	events         []*api.Event
	arrivedVersion uint64
	// byteCount is the EstimateBytes of events, and isBehind is true if further ones followed them.
	byteCount int
	isBehind  bool
	// isPushed marks a batch from a stream. It only has events, and the position before them.
	isPushed bool
}

// advance records that all events up to version have arrived. The position waits until Take has returned them.
func (s *partitionReader) advance(version uint64) {
	if s.arrivedVersion = max(s.arrivedVersion, version); len(s.events) == 0 {
		s.version = max(s.version, s.arrivedVersion)
	}
}

// reader is what a list and a watch share: the calls that read the partitions of a scope.
type reader struct {
	manager   *Manager
	scope     scope
	onReady   func()
	taskID    uint64
	clusterID uint64
	discovery *calls.Call
	// probes holds the calls of a cursorCheck.
	probes []*calls.Call
	// proxy is nil unless a proxy reads for its caller.
	proxy *Proxy
	// layout is 0 until it is known.
	layout  routing.Layout
	sources []*partitionReader
	// mergeTimer handles the sources whose split may be lost.
	mergeTimer scheduler.Timer
	// watch is nil for a list.
	watch *Watch
	err   error
}

// discover calls start once the cluster's layout is known.
func (r *reader) discover(start func(routing.Layout)) {
	r.taskID = r.manager.scheduler.AddTask(r.Cancel)
	request := r.scope.newRequest(api.Operation_OPERATION_ROUTES, r.clusterID, 0)
	r.discovery = r.manager.calls.Do(request, 0, func(result calls.Result) {
		if result.Err != nil {
			r.Cancel(result.Err)
			return
		}
		r.clusterID, r.layout = result.Response.ClusterId, routing.Layout(result.Response.RootCount)
		start(r.layout)
	})
}

// call sends request for source. It passes the response to handle. After a split it calls restart for both children.
func (r *reader) call(source *partitionReader, request *api.Request, handle func(*api.Response), restart func(*partitionReader)) {
	if r.err != nil {
		return
	}
	request.Scope = r.proxy.getScope()
	source.call = &calls.Call{Request: request, OnAncestorRoute: r.scheduleMerge, Handler: calls.HandlerFunc(func(result calls.Result) {
		source.call = nil
		switch {
		case r.err != nil:
		case result.Err == nil:
			handle(result.Response)
		case errors.Is(result.Err, failure.ErrPartitionSplit):
			// A REDIRECT may have advanced the version of a watch.
			source.advance(request.AfterVersion)
			for _, child := range r.split(source) {
				restart(child)
			}
		case errors.Is(result.Err, errMerged):
			source.advance(request.AfterVersion)
		default:
			r.Cancel(result.Err)
		}
	})}
	r.manager.calls.Start(source.call)
}

// Cancel stops all requests, and makes Take return cause. It has no effect after an earlier error.
func (r *reader) Cancel(cause error) {
	if r.err != nil {
		return
	}
	r.err = r.AddLastError(cause)
	r.manager.scheduler.RemoveTask(r.taskID)
	r.manager.scheduler.StopTimer(&r.mergeTimer)
	r.manager.calls.Cancel(r.discovery, cause)
	for _, probe := range r.probes {
		r.manager.calls.Cancel(probe, cause)
	}
	for _, source := range r.sources {
		r.manager.calls.Cancel(source.call, cause)
	}
	if r.watch != nil {
		r.watch.leaveStreams()
	}
	r.onReady()
}

// AddLastError appends to cause the reason for which a request is delayed, if there is one.
func (r *reader) AddLastError(cause error) error {
	if r.discovery != nil && r.discovery.IsActive() {
		return r.discovery.AddLastError(cause)
	}
	for _, source := range r.sources {
		if source.call != nil && source.call.GetLastError() != nil {
			return source.call.AddLastError(cause)
		}
	}
	if r.watch != nil {
		if call := r.watch.findDelayedCall(); call != nil {
			return call.AddLastError(cause)
		}
	}
	return cause
}

// Cursor returns the position of every source, or the zero Cursor if one has none yet.
func (r *reader) Cursor() Cursor {
	cursor := Cursor{
		clusterID: r.clusterID, scopeChecksum: r.scope.getChecksum(),
		positions: make([]position, 0, len(r.sources)),
	}
	for _, source := range r.sources {
		if !source.hasVersion {
			return Cursor{}
		}
		cursor.positions = append(cursor.positions, source.position)
	}
	return cursor
}

// split replaces parent by its children, which continue from its position.
func (r *reader) split(parent *partitionReader) []*partitionReader {
	left, right := *parent, *parent
	children := parent.partition.Children()
	left.partition, right.partition = children[0], children[1]
	right.records = nil // A list merges all buffers, so either child can hold the parent's.
	left.splitKey, right.splitKey = parent.startAfter, parent.startAfter
	index := slices.Index(r.sources, parent)
	r.sources = slices.Replace(r.sources, index, index+1, &left, &right)
	return []*partitionReader{&left, &right}
}
