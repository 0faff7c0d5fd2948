package clientcore

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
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
	session *Session
	id      uint64
	// subscriptions is in the order of their last responses.
	subscriptions list.List
	mergeTimer    timer
}

// feedSet is a Session's state for subscriptions.
type feedSet struct {
	// byID holds the feeds that have a subscription.
	byID map[uint64]*feed
	// moved holds the segments that wait for movedTimer, which runs at movedOpenAt.
	moved       []*segment
	movedOpenAt time.Duration
	movedTimer  timer
}

// addMovedSegments subscribes to partitions that have left their node. Partitions move one at a time, and a node counts
// each prefix of each subscription against the connection's limit, so those of successive moves are joined.
func (s *Session) addMovedSegments(segments []*segment) {
	feeds := &s.feeds
	switch feeds.moved = append(feeds.moved, segments...); {
	case len(segments) == 0:
	case s.host.Now() >= feeds.movedOpenAt:
		s.subscribeMovedSegments()
	default:
		feeds.movedTimer.handler = timerFunc(s.subscribeMovedSegments)
		s.timers.set(&feeds.movedTimer, feeds.movedOpenAt)
	}
}

func (s *Session) subscribeMovedSegments() {
	feeds, joined := &s.feeds, joinSegments(s.feeds.moved)
	s.timers.stop(&feeds.movedTimer)
	feeds.moved, feeds.movedOpenAt = nil, s.host.Now()+min(time.Duration(len(joined))*movedPrefixInterval, checkpointPeriod)
	s.subscribe(joined, subscriptionOptions{})
}

func (u *subscription) joinFeed(id uint64) {
	if u.feed != nil && u.feed.id == id {
		u.feed.subscriptions.MoveToBack(u.feedElement)
		return
	}
	u.leaveFeed()
	feeds := &u.session.feeds
	if feeds.byID == nil {
		feeds.byID = map[uint64]*feed{}
	}
	if feeds.byID[id] == nil {
		added := &feed{session: u.session, id: id}
		added.mergeTimer.handler, feeds.byID[id] = timerFunc(added.mergeSubscriptions), added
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
		f.session.timers.stop(&f.mergeTimer)
		delete(f.session.feeds.byID, f.id)
	}
}

// allowMerge follows a checkpoint.
func (u *subscription) allowMerge() {
	s, f := u.session, u.feed
	u.mergeDeadline = s.host.Now() + maxMergeAge
	if f.subscriptions.Len() > 1 && !f.mergeTimer.isSet() {
		s.timers.set(&f.mergeTimer, s.host.Now()+mergeDelay)
	}
}

// mergeSubscriptions merges the subscriptions that have just had a checkpoint.
func (f *feed) mergeSubscriptions() {
	byScope := map[uint64][]*subscription{}
	for element := f.subscriptions.Front(); element != nil; element = element.Next() {
		if u := element.Value.(*subscription); f.session.host.Now() < u.mergeDeadline {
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
	f.session.subscribe(joinSegments(segments), subscriptionOptions{})
}

// listDetours returns, in random order, one partition of each node whose responses arrive in time.
func (s *Session) listDetours() (partitions []uint64) {
	for _, id := range slices.Sorted(maps.Keys(s.feeds.byID)) {
		call := &s.feeds.byID[id].subscriptions.Back().Value.(*subscription).call
		if call.state == stateInFlight && call.repetition.count > 0 && s.host.Now() < call.dueAt+readdressTimeout/4 {
			partitions = slices.Insert(partitions, s.config.Random.IntN(len(partitions)+1), call.Request.Partition)
		}
	}
	return partitions
}
