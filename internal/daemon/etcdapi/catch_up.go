package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxCatchUpCount bounds a namespace's watches that hold events from the owner which are not yet encoded. Each holds
	// about maxQueuedBytes at most. Only one watch of the server at a time holds more.
	maxCatchUpCount = 8
	// revisionLimitDivisor gives the part of the node's buffers that one response may take, so that it also fits as JSON.
	revisionLimitDivisor = 3
)

// errLargeRevision ends the read of a revision whose events exceed the reader's limit.
var errLargeRevision = errors.New("the revision is too large")

// catchUp sends the next events of a watch that is behind, from the owner.
func (s *watchStream) catchUp(ctx context.Context, w *watch) error {
	defer s.endCatchUpRead()
	s.mutex.Lock()
	request := &wire.NamespaceWatch{
		Keys: w.keys, FirstRevision: w.nextRevision, NamespaceId: s.feed.namespaceID, OmitsPrevious: !w.request.PrevKv, AcceptsCompacted: w.wasCurrent,
	}
	s.mutex.Unlock()
	if !s.beginCatchUpRead(ctx, w) {
		s.resumeCatchUp(w, 0)
		return nil
	}
	result, events, err := s.readRevisions(ctx, w, request)
	switch {
	case errors.Is(err, errLargeRevision) && !w.hasLargeRevision:
		w.hasLargeRevision = true
		s.resumeCatchUp(w, 0)
		return nil
	case errors.Is(err, errLargeRevision) && s.mergesFragments:
		w.hasLargeRevision, w.needsFragments = false, true
		s.resumeCatchUp(w, 0)
		return nil
	case errors.Is(err, errLargeRevision):
		return s.endWatch(w, result, &etcdserverpb.WatchResponse{CancelReason: fmt.Sprintf(
			"epochkv: the events of revision %d exceed the limit of %d bytes for one response: watch with fragment, or without prev_kv",
			request.FirstRevision, s.getRevisionLimit(w))})
	case namespace.GetFailure(err) == wire.NamespaceFailure_NAMESPACE_FAILURE_COMPACTED:
		return s.endWatch(w, result, &etcdserverpb.WatchResponse{CompactRevision: result.Head.CompactRevision})
	case err != nil:
		return err
	}
	w.hasLargeRevision, w.needsFragments = false, false
	end := s.resumeCatchUp(w, result.NextRevision)
	events = slices.DeleteFunc(events, func(event *watchEvent) bool { return event.getRevision() >= end })
	return s.sendEvents(w, events, s.server.newHeader(s.tenant, result, end-1))
}

// beginCatchUpRead waits for the right to hold events of w. It gives up after requestTimeout, so that the stream can
// handle its other work.
func (s *watchStream) beginCatchUpRead(ctx context.Context, w *watch) (hasBegun bool) {
	readers := s.catchUps
	if w.hasLargeRevision {
		readers = s.server.largeCatchUps
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if hasBegun = readers.Acquire(ctx, 1) == nil; hasBegun {
		s.afterEncoding = sync.OnceFunc(func() { readers.Release(1) })
	}
	return hasBegun
}

func (s *watchStream) endCatchUpRead() {
	if s.afterEncoding != nil {
		s.afterEncoding()
		s.afterEncoding = nil
	}
}

func (s *watchStream) getRevisionLimit(w *watch) int {
	if w.hasLargeRevision {
		return int(s.server.config.Buffers.GetMaxBytes() / revisionLimitDivisor)
	}
	return maxQueuedBytes
}

// readRevisions returns the events of the next whole revisions, with the result of the last page. If w accepts fragments,
// it sends the first events of a large revision itself.
func (s *watchStream) readRevisions(ctx context.Context, w *watch, request *wire.NamespaceWatch) (*namespace.Result, []*watchEvent, error) {
	var events []*watchEvent
	sendsFragments := w.request.Fragment || w.needsFragments
	for byteCount := 0; ; {
		result, err := s.callOwner(ctx, func(ctx context.Context) (*namespace.Result, error) { return s.calls.Watch(ctx, request, 0) })
		if err != nil {
			return result, nil, err
		}
		for _, event := range result.Events {
			if !w.isFiltered(event) {
				events = append(events, newWatchEvent(event, w.request.PrevKv))
				byteCount += events[len(events)-1].byteCount
			}
		}
		switch result.Events, request.FirstSequence = nil, result.NextSequence; {
		case result.NextSequence == 0:
			return result, events, nil
		case !sendsFragments && byteCount > s.getRevisionLimit(w):
			return result, nil, errLargeRevision
		case sendsFragments && byteCount >= maxWatchResponseBytes && len(events) > 1:
			// The last event stays, because the response that ends the revision needs one.
			last := events[len(events)-1]
			header := s.server.newHeader(s.tenant, result, request.FirstRevision)
			if err := s.sendResponse(w, events[:len(events)-1], header, true); err != nil {
				return nil, nil, err
			}
			if events, byteCount = []*watchEvent{last}, last.byteCount; !s.beginCatchUpRead(ctx, w) {
				return nil, nil, rpctypes.ErrGRPCTimeout // The client drops the fragments, and resumes before them.
			}
		}
	}
}

// resumeCatchUp makes w due. It continues at nextRevision, or at its queue if that is earlier, and never goes back.
func (s *watchStream) resumeCatchUp(w *watch, nextRevision int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.nextRevision = max(w.nextRevision, min(nextRevision, w.queueRevision))
	w.markDueLocked()
	return w.nextRevision
}

// endWatch removes w, and sends its cancellation with the reason in response.
func (s *watchStream) endWatch(w *watch, result *namespace.Result, response *etcdserverpb.WatchResponse) error {
	s.removeWatch(w)
	s.wake() // A progress request can have waited for this watch.
	response.Header, response.WatchId, response.Canceled = s.server.newHeader(s.tenant, result, 0), w.id, true
	return s.messages.Send(response)
}
