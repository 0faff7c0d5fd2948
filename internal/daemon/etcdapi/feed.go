package etcdapi

import (
	"context"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// A long poll ends at the first multiple of feedPeriod after minFeedWait, so that those of idle feeds share their batches.
	feedPeriod  = 5 * time.Second
	minFeedWait = 500 * time.Millisecond
	// pollMargin is the time that a long poll has beyond its wait. A move restarts the wait, so a timeout proves no outage.
	pollMargin = 500 * time.Millisecond
	// leaderTimeout is that of the read that follows a failed poll. After it, the namespace counts as having no leader.
	leaderTimeout  = 3 * time.Second
	feedRetryDelay = 100 * time.Millisecond
	// maxQueuedBytes bounds the events that wait for one stream. A watch beyond it reads them from the owner instead.
	maxQueuedBytes = 8 << 20
	// maxQueueAgeBytes bounds those of all streams, which share them: a queue is dropped once the feed has queued this
	// much since its first event.
	maxQueueAgeBytes = 3 * maxQueuedBytes
)

var allKeys = &wire.KeyRange{End: []byte{0}}

// feed reads every event of one namespace with one long poll, and queues it for each of this server's watches that it
// matches. The tenant's mutex guards it.
type feed struct {
	tenant      *tenant
	namespaceID uint64
	// nextRevision is the first revision whose events have not been queued.
	nextRevision int64
	// lastResult has the cluster and the epoch for the headers of responses.
	lastResult *namespace.Result
	streams    map[*watchStream]bool
	// progressWaiters holds the streams that wait for nextRevision to rise.
	progressWaiters map[*watchStream]bool
	index           watchIndex
	// queuedOffset is the size of all events that have been queued, and checkedOffset its value at the last search for old queues.
	queuedOffset, checkedOffset int64
	// err is set once the namespace is gone.
	err error
	// hasFailed is set while the last read has had no result. Only the feed's goroutine uses it.
	hasFailed bool
}

// joinFeedLocked adds stream to the feed of the namespace that has the head in result, and starts that feed if needed.
func (s *Server) joinFeedLocked(stream *watchStream, result *namespace.Result) {
	t := stream.tenant
	if t.feed == nil || t.feed.namespaceID != result.Head.Id {
		t.feed = &feed{
			tenant: t, namespaceID: result.Head.Id, nextRevision: result.Revision + 1, lastResult: result,
			streams: map[*watchStream]bool{}, progressWaiters: map[*watchStream]bool{},
		}
		go t.feed.run(s.config.Stopping, t.feed.nextRevision)
	}
	stream.feed = t.feed
	t.feed.streams[stream] = true
}

// run polls until the feed has no stream at the end of a poll.
func (f *feed) run(ctx context.Context, nextRevision int64) {
	for isNeeded := true; isNeeded && ctx.Err() == nil; {
		result, lacksPrevious, err := f.readRevisions(ctx, nextRevision)
		if nextRevision, isNeeded = f.handlePoll(result, lacksPrevious, err); result == nil {
			time.Sleep(feedRetryDelay)
		}
	}
}

// readRevisions returns the events of the next whole revisions. The previous values of one revision can be as large as
// the namespace, so it omits them once they exceed maxQueuedBytes.
func (f *feed) readRevisions(ctx context.Context, firstRevision int64) (_ *namespace.Result, lacksPrevious bool, _ error) {
	watch := &wire.NamespaceWatch{Keys: allKeys, FirstRevision: firstRevision, AcceptsCompacted: true, NamespaceId: f.namespaceID}
	var events []*wire.NamespaceEvent
	for byteCount := 0; ; {
		result, err := f.pollPage(ctx, watch)
		if err != nil {
			return result, false, err
		}
		for _, event := range result.Events {
			if watch.OmitsPrevious {
				event = &wire.NamespaceEvent{Current: event.Current.CloneVT()} // The page of an owner of release 0.4.0 has them still.
			}
			events, byteCount = append(events, event), byteCount+len(event.Previous.GetValue())
		}
		if result.NextSequence == 0 {
			result.Events = events
			return result, watch.OmitsPrevious, nil
		}
		watch.FirstSequence, watch.OmitsPrevious = result.NextSequence, byteCount > maxQueuedBytes
	}
}

// pollPage returns the next page of watch. It returns no result only if a read without a wait has got none.
func (f *feed) pollPage(ctx context.Context, watch *wire.NamespaceWatch) (*namespace.Result, error) {
	if !f.hasFailed {
		wait := minFeedWait + feedPeriod - time.Duration(time.Now().Add(minFeedWait).UnixNano())%feedPeriod
		pollContext, cancel := context.WithTimeout(ctx, wait+pollMargin)
		defer cancel()
		if result, err := f.tenant.watches.Watch(pollContext, watch, wait); result != nil {
			return result, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	result, err := f.tenant.watches.Watch(ctx, watch, 0)
	f.hasFailed = result == nil
	return result, err
}

func (f *feed) handlePoll(result *namespace.Result, lacksPrevious bool, err error) (nextRevision int64, isNeeded bool) {
	f.tenant.mutex.Lock()
	defer f.tenant.mutex.Unlock()
	switch {
	case err == nil:
		f.publishLocked(result, lacksPrevious)
	case result == nil:
		for stream := range f.streams {
			if stream.lacksLeader = stream.requiresLeader; stream.lacksLeader {
				stream.wake()
			}
		}
	case result.Failure == wire.NamespaceFailure_NAMESPACE_FAILURE_COMPACTED:
		// Each watch learns from its own read whether it has lost events.
		for stream := range f.streams {
			for _, w := range stream.watches {
				w.dropQueueLocked(result.Revision + 1)
			}
		}
		f.nextRevision = result.Revision + 1
	default:
		f.err = err
		for stream := range f.streams {
			stream.wake()
		}
	}
	if isNeeded = len(f.streams) > 0 && f.err == nil; !isNeeded && f.tenant.feed == f {
		f.tenant.feed = nil
	}
	return f.nextRevision, isNeeded
}

// publishLocked queues the events of result. With lacksPrevious, a watch that needs previous states reads them from the owner.
func (f *feed) publishLocked(result *namespace.Result, lacksPrevious bool) {
	var overflowing []*watch
	for _, event := range result.Events {
		var plain, withPrevious *watchEvent
		f.index.visitMatches(event.Current.Key, func(w *watch) {
			if w.isOverflowing || !w.selectsLocked(event) {
				return
			}
			if w.request.PrevKv && lacksPrevious || w.stream.queuedBytes > maxQueuedBytes {
				w.isOverflowing, overflowing = true, append(overflowing, w)
				return
			}
			shared := &plain
			if w.request.PrevKv {
				shared = &withPrevious
			}
			if *shared == nil {
				*shared = newWatchEvent(event, w.request.PrevKv)
				(*shared).offset, f.queuedOffset = f.queuedOffset, f.queuedOffset+int64((*shared).byteCount)
			}
			w.enqueueLocked(*shared)
		})
	}
	for _, w := range overflowing {
		w.dropQueueLocked(result.NextRevision)
	}
	f.dropOldQueuesLocked(result.NextRevision)
	result.Events = nil
	f.nextRevision, f.lastResult = result.NextRevision, result
	for stream := range f.progressWaiters {
		stream.wake()
	}
}

// dropOldQueuesLocked enforces maxQueueAgeBytes, once for each maxQueuedBytes of events.
func (f *feed) dropOldQueuesLocked(queueRevision int64) {
	if f.queuedOffset-f.checkedOffset < maxQueuedBytes {
		return
	}
	f.checkedOffset = f.queuedOffset
	for stream := range f.streams {
		for _, w := range stream.watches {
			if len(w.queue) > 0 && f.queuedOffset-w.queue[0].offset > maxQueueAgeBytes {
				w.dropQueueLocked(queueRevision)
			}
		}
	}
}

// watchIndex finds the watches of a key. Each watch is under the longest prefix that all its keys share, so an event
// costs one lookup for each distinct length.
type watchIndex struct {
	byPrefix map[string]map[*watch]bool
	// lengths is sorted, and lengthCounts counts the watches for each.
	lengths      []int
	lengthCounts map[int]int
}

func getSharedPrefix(keys *wire.KeyRange) string {
	if len(keys.End) == 0 {
		return string(keys.Key)
	}
	length := 0
	for !keys.IsUnbounded() && length < min(len(keys.Key), len(keys.End)) && keys.Key[length] == keys.End[length] {
		length++
	}
	return string(keys.Key[:length])
}

func (x *watchIndex) add(w *watch) {
	if x.byPrefix == nil {
		x.byPrefix, x.lengthCounts = map[string]map[*watch]bool{}, map[int]int{}
	}
	prefix := getSharedPrefix(w.keys)
	if x.byPrefix[prefix] == nil {
		x.byPrefix[prefix] = map[*watch]bool{}
	}
	x.byPrefix[prefix][w] = true
	if position, isFound := slices.BinarySearch(x.lengths, len(prefix)); !isFound {
		x.lengths = slices.Insert(x.lengths, position, len(prefix))
	}
	x.lengthCounts[len(prefix)]++
}

func (x *watchIndex) remove(w *watch) {
	prefix := getSharedPrefix(w.keys)
	if delete(x.byPrefix[prefix], w); len(x.byPrefix[prefix]) == 0 {
		delete(x.byPrefix, prefix)
	}
	if x.lengthCounts[len(prefix)]--; x.lengthCounts[len(prefix)] == 0 {
		delete(x.lengthCounts, len(prefix))
		x.lengths = slices.DeleteFunc(x.lengths, func(length int) bool { return length == len(prefix) })
	}
}

// visitMatches visits a superset of the watches whose range contains key.
func (x *watchIndex) visitMatches(key []byte, visit func(*watch)) {
	for _, length := range x.lengths {
		if length > len(key) {
			return
		}
		for w := range x.byPrefix[string(key[:length])] {
			visit(w)
		}
	}
}
