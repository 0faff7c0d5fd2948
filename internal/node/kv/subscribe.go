package kv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
)

// Bounds on the subscribed prefixes of a Feed.
const (
	maxSubscriberCount = 1 << 20
	maxPrefixBytes     = 64 << 20
)

// startingPoint is the version after which a subscriber watches a partition.
type startingPoint struct {
	member *subscriber
	prefix []byte
	after  ids.Version
}

// Subscribe starts a valid SUBSCRIBE that is addressed to one of the feed's partitions, and does not retain request.
// All responses come from TakeReady. It fails if the feed is full, or has recently started too many.
func (f *Feed) Subscribe(request *api.Request, callRef CallRef, now time.Duration) error {
	if f.subscriberCount >= maxSubscriberCount || f.prefixBytes >= maxPrefixBytes {
		return fmt.Errorf("the node already has %d subscribed prefixes of %d bytes", f.subscriberCount, f.prefixBytes)
	}
	if !f.budget.admit(callRef, now) {
		return errors.New("the node is starting too many subscriptions")
	}
	addressedIndex, _ := f.searchSource(routing.Partition(request.Partition))
	period := min(max(time.Duration(request.WaitMs)*time.Millisecond, checkpointGranularity), api.MaxWait)
	period = period.Truncate(checkpointGranularity)
	s := &subscription{
		feed: f, callRef: callRef, addressed: f.sources[addressedIndex], period: period,
		repeatCount:     min(request.RepeatCount, api.MaxRepeatCount),
		checkpointCount: 1 + min(request.Subscription.CheckpointCount, uint32(api.MaxSubscriptionDuration/period)),
	}
	s.slots.add(s.addressed.slot)
	for _, prefix := range request.Subscription.Prefixes {
		f.addSubscriber(s, prefix)
	}
	examinedCount := s.addPartitions(request.Subscription)
	s.dropUnserved(request.Subscription.Positions)
	f.budget.charge(callRef, examinedCount+len(s.dropped)+notificationWork*len(s.notifications))
	f.subscriptions = append(f.subscriptions, s)
	s.startCheckpoint(now)
	return nil
}

// addPartitions arms the subscribers in those of their partitions that the feed has.
// It returns the number of pairs and events that it has examined.
func (s *subscription) addPartitions(argument *api.Subscription) (examinedCount int) {
	var topics topicIndex[[]startingPoint]
	// nextIndexes holds, for each prefix, the index of the first of its partitions that has not been examined.
	nextIndexes := make([]int, len(argument.Prefixes))
	prefixOrder := make([]int, len(argument.Prefixes))
	for index := range prefixOrder {
		prefixOrder[index] = index
	}
	slices.SortFunc(prefixOrder, func(a, b int) int {
		return bytes.Compare(argument.Prefixes[a].Prefix, argument.Prefixes[b].Prefix)
	})
	var points []startingPoint
	for _, source := range s.feed.sources {
		points = points[:0]
		for _, prefixIndex := range prefixOrder {
			prefix := argument.Prefixes[prefixIndex]
			positions, index := argument.Positions[prefix.PositionsIndex], &nextIndexes[prefixIndex]
			for *index < len(positions.Partitions) && positions.Partitions[*index] < uint64(source.partition) {
				*index++
			}
			if *index == len(positions.Partitions) || positions.Partitions[*index] != uint64(source.partition) {
				continue
			}
			member := s.subscribers[prefixIndex]
			member.arm(source)
			if len(positions.Versions) > 0 && ids.Version(positions.Versions[*index]) != source.store.version {
				points = append(points, startingPoint{member, prefix.Prefix, ids.Version(positions.Versions[*index])})
			}
		}
		examinedCount += len(prefixOrder) + source.notifyOfHistory(points, &topics)
	}
	return examinedCount
}

// dropUnserved drops the listed partitions that the feed lacks.
func (s *subscription) dropUnserved(allPositions []*api.Positions) {
	var partitions []uint64
	for _, positions := range allPositions {
		partitions = append(partitions, positions.Partitions...)
	}
	slices.Sort(partitions)
	sources := s.feed.sources
	for _, number := range slices.Compact(partitions) {
		partition := routing.Partition(number)
		for len(sources) > 0 && sources[0].partition < partition {
			sources = sources[1:]
		}
		if len(sources) == 0 || sources[0].partition != partition {
			s.dropped = append(s.dropped, droppedPartition{partition: partition})
		}
	}
}

// notifyOfHistory notifies each subscriber that has had an event since its starting point, or may have had one.
// It reads each event log at most once. topics is a scratch index whose groups are empty.
func (s *feedSource) notifyOfHistory(points []startingPoint, topics *topicIndex[[]startingPoint]) (eventCount int) {
	store, leases := s.store, leaseFinder{store: s.store}
	changesAfter, renewalsAfter := store.version, store.version
	for _, point := range points {
		needsRenewals := !point.member.group.skipsRenewals && leases.mayHaveRenewedLease(point.prefix, true, point.after)
		if point.after < store.history.getFloor(!needsRenewals) || point.after > store.version {
			point.member.notify(s, point.after)
			continue
		}
		changesAfter = min(changesAfter, point.after)
		if needsRenewals {
			renewalsAfter = min(renewalsAfter, point.after)
		}
	}
	changes, renewals := store.history.changes.readAfter(changesAfter), store.history.renewals.readAfter(renewalsAfter)
	if !changes.hasEvent() && !renewals.hasEvent() {
		return 0
	}
	for _, point := range points {
		group := topics.getOrAdd(point.member.group.topic)
		*group = append(*group, point)
	}
	for _, reader := range [...]*eventReader{&changes, &renewals} {
		for ; reader.hasEvent(); reader.advance() {
			event := reader.event
			eventCount++
			topics.visitMatches(records.DecodeKey(event.encoded).Name, event.kind, func(group *[]startingPoint) {
				for _, point := range *group {
					if event.version > point.after {
						point.member.notify(s, point.after)
					}
				}
				*group = slices.DeleteFunc(*group, func(point startingPoint) bool { return !point.member.isArmed(s) })
			})
		}
	}
	for _, group := range topics.groups {
		*group = (*group)[:0]
	}
	return eventCount
}
