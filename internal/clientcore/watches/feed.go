package watches

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

const (
	// mergeDelay lets the checkpoints that a node has sent together arrive.
	mergeDelay = 10 * time.Millisecond
	// maxMergeAge bounds the age of the versions from which a merged subscription starts. It is below the time for
	// which a node keeps events beyond the history's budget.
	maxMergeAge = 100 * time.Millisecond
	// movedPrefixInterval is the time for which each prefix that has followed a moved partition delays the next ones.
	movedPrefixInterval = 500 * time.Microsecond
)

// feed holds the subscriptions that one node serves, and merges them.
type feed struct {
	manager *Manager
	id      uint64
	// subscriptions is in the order of their last responses.
	subscriptions list.List
	mergeTimer    scheduler.Timer
}

// feedSet is a client's state for subscriptions.
type feedSet struct {
	// byID holds the feeds that have a subscription.
	byID map[uint64]*feed
	// moved holds the segments that wait for movedTimer, which runs at movedOpenAt.
	moved       []*segment
	movedOpenAt time.Duration
	movedTimer  scheduler.Timer
}

// addMovedSegments subscribes to partitions that have left their node. Partitions move one at a time, and a node counts
// each prefix of each subscription against the connection's limit, so those of successive moves are joined.
func (m *Manager) addMovedSegments(segments []*segment) {
	feeds := &m.feeds
	switch feeds.moved = append(feeds.moved, segments...); {
	case len(segments) == 0:
	case m.scheduler.Now() >= feeds.movedOpenAt:
		m.subscribeMovedSegments()
	default:
		feeds.movedTimer.Value = scheduler.Func(m.subscribeMovedSegments)
		m.scheduler.SetTimer(&feeds.movedTimer, feeds.movedOpenAt)
	}
}

func (m *Manager) subscribeMovedSegments() {
	feeds, joined := &m.feeds, joinSegments(m.feeds.moved)
	m.scheduler.StopTimer(&feeds.movedTimer)
	feeds.moved, feeds.movedOpenAt = nil, m.scheduler.Now()+min(time.Duration(len(joined))*movedPrefixInterval, checkpointPeriod)
	m.subscribe(joined, subscriptionOptions{})
}

func (u *subscription) joinFeed(id uint64) {
	if u.feed != nil && u.feed.id == id {
		u.feed.subscriptions.MoveToBack(u.feedElement)
		return
	}
	u.leaveFeed()
	feeds := &u.manager.feeds
	if feeds.byID == nil {
		feeds.byID = map[uint64]*feed{}
	}
	if feeds.byID[id] == nil {
		added := &feed{manager: u.manager, id: id}
		added.mergeTimer.Value, feeds.byID[id] = scheduler.Func(added.mergeSubscriptions), added
	}
	u.feed = feeds.byID[id]
	u.feedElement = u.feed.subscriptions.PushBack(u)
}

func (u *subscription) leaveFeed() {
	f := u.feed
	if f == nil {
		return
	}
	f.subscriptions.Remove(u.feedElement)
	u.feed, u.feedElement = nil, nil
	if f.subscriptions.Len() == 0 {
		f.manager.scheduler.StopTimer(&f.mergeTimer)
		delete(f.manager.feeds.byID, f.id)
	}
}

// allowMerge follows a checkpoint.
func (u *subscription) allowMerge() {
	m, f := u.manager, u.feed
	u.mergeDeadline = m.scheduler.Now() + maxMergeAge
	if f.subscriptions.Len() > 1 && !f.mergeTimer.IsSet() {
		m.scheduler.SetTimer(&f.mergeTimer, m.scheduler.Now()+mergeDelay)
	}
}

// mergeSubscriptions merges the subscriptions that have just had a checkpoint.
func (f *feed) mergeSubscriptions() {
	byScope := map[uint64][]*subscription{}
	for element := f.subscriptions.Front(); element != nil; element = element.Next() {
		if u := element.Value.(*subscription); f.manager.scheduler.Now() < u.mergeDeadline {
			byScope[u.call.Request.Scope] = append(byScope[u.call.Request.Scope], u)
		}
	}
	for _, scope := range slices.Sorted(maps.Keys(byScope)) {
		f.mergeScope(byScope[scope])
	}
}

// mergeScope replaces subscriptions of one scope by fewer: all of them if that halves their prefixes, and otherwise
// those that are at most half full.
func (f *feed) mergeScope(merged []*subscription) {
	watches, prefixCount := map[*Watch]bool{}, 0
	for _, u := range merged {
		for _, g := range filterActive(u.segments) {
			watches[g.watch] = true
			prefixCount++
		}
	}
	if prefixCount < 2*len(watches) {
		merged = slices.DeleteFunc(merged, func(u *subscription) bool {
			active := filterActive(u.segments)
			return 2*len(active) > api.MaxSubscribedPrefixes || 2*countPairs(active) > api.MaxSubscribedPairs
		})
	}
	if len(merged) < 2 {
		return
	}
	var segments []*segment
	for _, u := range merged {
		segments = append(segments, u.segments...)
		u.stop()
	}
	f.manager.subscribe(joinSegments(segments), subscriptionOptions{})
}

// listFallbackPartitions returns, in random order, one partition of each node whose responses arrive in time.
func (m *Manager) listFallbackPartitions() (partitions []uint64) {
	for _, id := range slices.Sorted(maps.Keys(m.feeds.byID)) {
		call := &m.feeds.byID[id].subscriptions.Back().Value.(*subscription).call
		if dueAt, isRepeating := call.GetNextDueTime(); isRepeating && m.scheduler.Now() < dueAt+rerouteTimeout/4 {
			partitions = slices.Insert(partitions, m.scheduler.Random.IntN(len(partitions)+1), call.Request.Partition)
		}
	}
	return partitions
}
