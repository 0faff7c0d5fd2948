package etcdapi

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// A long poll ends at the first multiple of feedPeriod after minFeedWait, so that those of idle feeds share their batches.
	feedPeriod  = 5 * time.Second
	minFeedWait = 500 * time.Millisecond
	// leaderTimeout is the further time after which a namespace counts as having no leader.
	leaderTimeout  = 3 * time.Second
	feedRetryDelay = 100 * time.Millisecond
	// maxQueuedBytes bounds the events that wait for one stream. A watch beyond it reads them from the owner instead.
	maxQueuedBytes = 8 << 20
	// eventOverheadBytes estimates the encoding of an event without its keys and values.
	eventOverheadBytes = 64
)

var allKeys = &wire.KeyRange{End: []byte{0}}

// newEvent returns event with its previous state if withPrevious is set.
func newEvent(event *wire.NamespaceEvent, withPrevious bool) *mvccpb.Event {
	converted := &mvccpb.Event{Kv: newKeyValue(event.Current)}
	if isDeletion(event) {
		converted.Type = mvccpb.Event_DELETE
	}
	if withPrevious {
		converted.PrevKv = newKeyValue(event.Previous)
	}
	return converted
}

func isDeletion(event *wire.NamespaceEvent) bool { return event.Current.Version == 0 }

func estimateEventBytes(event *wire.NamespaceEvent) int {
	return eventOverheadBytes + 2*len(event.Current.Key) + len(event.Current.Value) + len(event.Previous.GetValue())
}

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
	// err is set once the namespace is gone.
	err error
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
		wait := minFeedWait + feedPeriod - time.Duration(time.Now().Add(minFeedWait).UnixNano())%feedPeriod
		pollContext, cancel := context.WithTimeout(ctx, wait+leaderTimeout)
		watch := &wire.NamespaceWatch{Keys: allKeys, FirstRevision: nextRevision, AcceptsCompacted: true, NamespaceId: f.namespaceID}
		result, err := f.tenant.watches.Watch(pollContext, watch, wait)
		cancel()
		if nextRevision, isNeeded = f.handlePoll(result, err); result == nil {
			time.Sleep(feedRetryDelay)
		}
	}
}

func (f *feed) handlePoll(result *namespace.Result, err error) (nextRevision int64, isNeeded bool) {
	f.tenant.mutex.Lock()
	defer f.tenant.mutex.Unlock()
	switch {
	case err == nil:
		f.publishLocked(result)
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

func (f *feed) publishLocked(result *namespace.Result) {
	var overflowing []*watch
	for _, event := range result.Events {
		f.index.visitMatches(event.Current.Key, func(w *watch) {
			if w.enqueueLocked(event) && w.stream.queuedBytes > maxQueuedBytes && !w.isOverflowing {
				w.isOverflowing, overflowing = true, append(overflowing, w)
			}
		})
	}
	for _, w := range overflowing {
		w.dropQueueLocked(result.NextRevision)
	}
	result.Events = nil
	f.nextRevision, f.lastResult = result.NextRevision, result
	for stream := range f.progressWaiters {
		stream.wake()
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
