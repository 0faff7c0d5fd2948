package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// noWatchID is the ID in a response that concerns the whole stream, or a watch that was not created.
	noWatchID = -1
	// progressInterval is the period of the notifications of a watch with progress_notify.
	progressInterval = 5 * time.Second
	// maxWatchResponseBytes ends a response at the next revision, or at once if the watch accepts fragments.
	maxWatchResponseBytes = 1 << 20
	// A stream takes no further queue once it has taken maxTakenBytes. While its write blocks, only queues can be dropped.
	maxTakenBytes = 64 << 10
)

type watchMessages = messageStream[etcdserverpb.WatchRequest, etcdserverpb.WatchResponse]

// watchStream serves one Watch call, in one goroutine.
type watchStream struct {
	*caller
	server   *Server
	messages watchMessages
	wakeUps  chan struct{}
	nextID   int64
	// progressRevision is the revision that the answer to a progress request must reach, or 0.
	progressRevision int64
	// progressTicks is nil until a watch asks for notifications.
	progressTicks <-chan time.Time

	// The tenant's mutex guards the fields below. Only the stream's goroutine changes feed and watches.

	// feed is nil until the first watch.
	feed    *feed
	watches map[int64]*watch
	// due holds the watches that have queued events, or are behind.
	due         []*watch
	queuedBytes int
	lacksLeader bool
}

// Watch implements etcdserverpb.WatchServer.
func (s *Server) Watch(stream etcdserverpb.Watch_WatchServer) error { return s.serveWatches(stream) }

func (s *Server) serveWatches(messages watchMessages) (err error) {
	ctx := messages.Context()
	stream := &watchStream{caller: getCaller(ctx), server: s, messages: messages, wakeUps: make(chan struct{}, 1), watches: map[int64]*watch{}}
	defer stream.close()
	requests, receiveErrors := make(chan *etcdserverpb.WatchRequest), make(chan error, 1)
	go receiveWatchRequests(messages, requests, receiveErrors)
	for err == nil {
		select {
		case request := <-requests:
			err = stream.handleRequest(ctx, request)
		case <-stream.wakeUps:
			err = stream.sendDue(ctx, false)
		case <-stream.progressTicks:
			err = stream.sendDue(ctx, true)
		case err = <-receiveErrors:
		case <-ctx.Done():
			err = rpctypes.ErrGRPCWatchCanceled
		}
	}
	return err
}

// receiveWatchRequests reports no error for the end of the requests, because the watches outlast it.
func receiveWatchRequests(messages watchMessages, requests chan<- *etcdserverpb.WatchRequest, receiveErrors chan<- error) {
	for {
		request, err := messages.Recv()
		if err != nil {
			if !errors.Is(err, io.EOF) {
				receiveErrors <- err
			}
			return
		}
		select {
		case requests <- request:
		case <-messages.Context().Done():
			return
		}
	}
}

func (s *watchStream) wake() {
	select {
	case s.wakeUps <- struct{}{}:
	default:
	}
}

func (s *watchStream) close() {
	for _, w := range s.watches {
		s.removeWatch(w)
	}
	if s.feed != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.feed.streams, s)
		delete(s.feed.progressWaiters, s)
	}
}

func (s *watchStream) removeWatch(w *watch) {
	s.server.watches.Release(s.calls.Name(), 1)
	s.server.counters.watchCount.Add(-1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.watches, w.id)
	s.feed.index.remove(w)
	w.takeQueueLocked(math.MaxInt)
	if w.isDue {
		s.due = slices.DeleteFunc(s.due, func(other *watch) bool { return other == w })
	}
}

// callOwner runs call within requestTimeout. Without an answer, the stream ends, and its client resumes elsewhere.
func (s *watchStream) callOwner(ctx context.Context, call func(context.Context) (*namespace.Result, error)) (*namespace.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	result, err := call(ctx)
	if result == nil && s.requiresLeader {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	if result == nil {
		return nil, rpctypes.ErrGRPCTimeout
	}
	return result, err
}

func (s *watchStream) handleRequest(ctx context.Context, request *etcdserverpb.WatchRequest) error {
	if cancellation := request.GetCancelRequest(); cancellation != nil {
		return s.cancelWatch(cancellation.WatchId)
	}
	if request.GetCreateRequest() == nil && (request.GetProgressRequest() == nil || len(s.watches) == 0) {
		return nil
	}
	result, err := s.callOwner(ctx, s.calls.ReadHead)
	if err != nil {
		return err
	}
	if creation := request.GetCreateRequest(); creation != nil {
		return s.createWatch(creation, result)
	}
	s.progressRevision = result.Revision
	return s.sendDue(ctx, false)
}

// findRejection returns the reason for which request creates no watch, in etcd's words where it has them, or "".
func (s *watchStream) findRejection(request *etcdserverpb.WatchCreateRequest, keys *wire.KeyRange) string {
	switch {
	case request.StartRevision < 0:
		return rpctypes.ErrCompacted.Error()
	case len(keys.End) > 0 && !keys.IsUnbounded() && bytes.Compare(keys.Key, keys.End) >= 0:
		return "mvcc: watcher range is empty"
	case request.WatchId != 0 && s.watches[request.WatchId] != nil:
		return "mvcc: duplicate watch ID provided on the WatchStream"
	case max(len(keys.Key), len(keys.End), len(request.Filters)) > mvcc.MaxKeyBytes:
		return fmt.Sprintf("epochkv: the key, the range end or the filters exceed the limit of %d bytes", mvcc.MaxKeyBytes)
	default:
		return ""
	}
}

// createWatch takes a result with the namespace's present head.
func (s *watchStream) createWatch(request *etcdserverpb.WatchCreateRequest, result *namespace.Result) error {
	w := &watch{id: request.WatchId, stream: s, request: request, keys: &wire.KeyRange{Key: request.Key, End: request.RangeEnd}}
	if len(request.Key) == 0 {
		w.keys.Key = []byte{0}
	}
	response := &etcdserverpb.WatchResponse{Header: s.server.newHeader(s.tenant, result, result.Revision), Created: true}
	if response.CancelReason = s.findRejection(request, w.keys); response.CancelReason == "" {
		if err := s.server.watches.Acquire(s.calls.Name(), 1); err != nil {
			response.CancelReason = "epochkv: " + err.Error()
		}
	}
	if response.CancelReason != "" {
		response.WatchId, response.Canceled = noWatchID, true
		return s.messages.Send(response)
	}
	if w.id == 0 {
		for s.watches[s.nextID] != nil {
			s.nextID++
		}
		w.id = s.nextID
		s.nextID++
	}
	if w.nextRevision = request.StartRevision; w.nextRevision == 0 {
		w.nextRevision = result.Revision + 1
	}
	w.wasCurrent = w.nextRevision > result.Revision // The feed can have passed that head by now.
	if request.ProgressNotify && s.progressTicks == nil {
		s.progressTicks = time.Tick(progressInterval)
	}
	s.addWatch(w, result)
	response.WatchId = w.id
	return s.messages.Send(response)
}

func (s *watchStream) addWatch(w *watch, result *namespace.Result) {
	s.server.counters.watchCount.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.feed == nil {
		s.server.joinFeedLocked(s, result)
	}
	s.watches[w.id], w.queueRevision = w, s.feed.nextRevision
	if s.feed.index.add(w); w.isBehindLocked() {
		w.markDueLocked()
	}
}

func (s *watchStream) cancelWatch(id int64) error {
	w := s.watches[id]
	if w == nil {
		return nil
	}
	s.removeWatch(w)
	s.mutex.Lock()
	header := s.newFeedHeaderLocked()
	s.mutex.Unlock()
	return s.messages.Send(&etcdserverpb.WatchResponse{Header: header, WatchId: id, Canceled: true})
}

// newFeedHeaderLocked returns a header with the revision up to which the feed has queued all events.
func (s *watchStream) newFeedHeaderLocked() *etcdserverpb.ResponseHeader {
	return s.server.newHeader(s.tenant, s.feed.lastResult, s.feed.nextRevision-1)
}

// eventBatch holds the queued events that a watch has up to the revision in header.
type eventBatch struct {
	watch  *watch
	events []*watchEvent
	header *etcdserverpb.ResponseHeader
}

// dueWork is what a stream has to send, as of the revision in header.
type dueWork struct {
	header  *etcdserverpb.ResponseHeader
	batches []eventBatch
	behind  []*watch
	// progressIDs holds the IDs that get a progress response after the batches.
	progressIDs []int64
}

func (s *watchStream) takeDue(isProgressDue bool) (work dueWork, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lacksLeader {
		return work, rpctypes.ErrGRPCNoLeader
	}
	work.header = s.newFeedHeaderLocked()
	due, takenBytes := s.due, 0
	for s.due = nil; len(due) > 0 && takenBytes < maxTakenBytes; due = due[1:] {
		w := due[0]
		if w.isDue = false; w.isBehindLocked() {
			work.behind = append(work.behind, w)
			continue
		}
		events, byteCount := w.takeQueueLocked(maxWatchResponseBytes)
		batch := eventBatch{w, events, work.header}
		if len(w.queue) == 0 {
			w.nextRevision = max(w.nextRevision, s.feed.nextRevision)
		} else {
			w.nextRevision = w.queue[0].getRevision()
			batch.header = s.server.newHeader(s.tenant, s.feed.lastResult, w.nextRevision-1)
			w.markDueLocked()
		}
		if takenBytes += byteCount; len(events) > 0 {
			work.batches, w.hasSentEvents = append(work.batches, batch), true
		}
	}
	if len(due) > 0 {
		s.due = append(due, s.due...)
		s.wake()
	}
	if isProgressDue {
		work.progressIDs = s.listQuietWatchesLocked()
	}
	if s.progressRevision != 0 && len(work.behind)+len(s.due) == 0 && s.takeProgressRequestLocked() {
		work.progressIDs = append(work.progressIDs, noWatchID)
	}
	return work, s.feed.err
}

// mayReportProgressLocked is false for a watch that starts later. Its client would resume from the reported revision.
func (w *watch) mayReportProgressLocked() bool {
	return !w.isBehindLocked() && len(w.queue) == 0 && w.nextRevision <= w.stream.feed.nextRevision
}

// listQuietWatchesLocked returns the IDs of the watches that get a periodic notification, and starts the next period.
func (s *watchStream) listQuietWatchesLocked() (ids []int64) {
	for id, w := range s.watches {
		if w.request.ProgressNotify && !w.hasSentEvents && w.mayReportProgressLocked() {
			ids = append(ids, id)
		}
		w.hasSentEvents = false
	}
	return ids
}

// takeProgressRequestLocked ends the progress request once the feed has reached its revision, and reports whether it gets
// a response. No watch may be behind.
func (s *watchStream) takeProgressRequestLocked() (isAnswered bool) {
	if s.feed.nextRevision <= s.progressRevision {
		s.feed.progressWaiters[s] = true
		return false
	}
	delete(s.feed.progressWaiters, s)
	s.progressRevision = 0
	for _, w := range s.watches {
		if !w.mayReportProgressLocked() {
			return false
		}
	}
	return len(s.watches) > 0
}

// sendDue sends the queued events, then the progress responses, and then one page for each watch that is behind.
func (s *watchStream) sendDue(ctx context.Context, isProgressDue bool) error {
	work, err := s.takeDue(isProgressDue)
	for index := 0; index < len(work.batches) && err == nil; index++ {
		batch := work.batches[index]
		err = s.sendEvents(batch.watch, batch.events, batch.header)
	}
	for index := 0; index < len(work.progressIDs) && err == nil; index++ {
		err = s.messages.Send(&etcdserverpb.WatchResponse{Header: work.header, WatchId: work.progressIDs[index]})
	}
	for index := 0; index < len(work.behind) && err == nil; index++ {
		err = s.catchUp(ctx, work.behind[index])
	}
	return err
}

// sendEvents sends events, which are all that w has up to the revision in header.
func (s *watchStream) sendEvents(w *watch, events []*watchEvent, header *etcdserverpb.ResponseHeader) error {
	first, responseBytes := 0, 0
	for index, event := range events {
		responseBytes += event.byteCount
		responseHeader, isWithinRevision := header, false
		if revision := event.getRevision(); index+1 < len(events) {
			isWithinRevision = events[index+1].getRevision() == revision
			if responseBytes < maxWatchResponseBytes || isWithinRevision && !w.request.Fragment {
				continue
			}
			responseHeader = &etcdserverpb.ResponseHeader{
				ClusterId: header.ClusterId, MemberId: header.MemberId, RaftTerm: header.RaftTerm, Revision: revision,
			}
		}
		if err := s.sendResponse(w, events[first:index+1], responseHeader, isWithinRevision); err != nil {
			return err
		}
		first, responseBytes = index+1, 0
	}
	return nil
}

func (s *watchStream) sendResponse(w *watch, events []*watchEvent, header *etcdserverpb.ResponseHeader, isFragment bool) error {
	s.server.counters.eventCount.Add(uint64(len(events)))
	response := &etcdserverpb.WatchResponse{Header: header, WatchId: w.id, Fragment: isFragment, Events: make([]*mvccpb.Event, len(events))}
	for index, event := range events {
		response.Events[index] = event.message
	}
	return s.messages.Send(response)
}
