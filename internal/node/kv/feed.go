package kv

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// feedTickInterval lets the periodic work of many streams share one visit.
	feedTickInterval = 250 * time.Millisecond
	// A source with watches confirms its epoch once in confirmationInterval, and drops them if that takes
	// sourceConfirmationTimeout. Otherwise a replaced owner could send progress for ever, and no event.
	confirmationInterval      = time.Second
	sourceConfirmationTimeout = 2 * time.Second
	// One call of PublishEvents sends at most maxLargeBatchBytes in batches above maxSmallBatchBytes.
	maxSmallBatchBytes = 4 << 10
	maxLargeBatchBytes = 4 << 20
)

// Feed serves the streams of a node. It indexes the watches of all owned partitions together, so a watch costs one bit
// for each partition. See journal/push-streams.md.
//
// The now parameters of its methods are the node's clock, not a lease clock.
// Its evaluators may run in parallel with each other, but not with JoinFeed or a method of the Feed.
type Feed struct {
	// Charge adds CallRef.Weight, which can be negative, to the waiting requests of a stream's client.
	Charge func(CallRef)

	// mutex guards all that evaluators change.
	mutex sync.Mutex
	// sources is in ascending order of partition, and usedSlots holds their slots.
	sources   []*feedSource
	usedSlots slotSet
	topics    topicIndex[watchGroup]
	byKey     map[CallRef]*stream
	// adding holds the streams whose addition awaits confirmations. Both lists can hold closed streams.
	streams, adding []*stream
	// weight is the sum of all charges.
	weight   int
	budget   streamBudget
	tickedAt time.Duration
	stats    FeedStats
}

// FeedStats describes a Feed.
type FeedStats struct {
	StreamCount, WatchCount int
	// FallbackCount counts the times that a watch has had to read a partition's history by polls.
	FallbackCount uint64
}

// UpdateSender sends update, which is valid during the call, to the client of a stream.
type UpdateSender func(client CallRef, update *api.StreamUpdate)

// Owner is what a Feed needs of a partition's owner.
type Owner interface {
	// RequestConfirmation returns a round whose confirmation covers a read that arrives now.
	RequestConfirmation() (round uint64)
	GetConfirmedRound() uint64
	// SendUpdate is the UpdateSender for the calls of the partition's evaluator.
	SendUpdate(client CallRef, update *api.StreamUpdate)
}

// feedSource is a partition while the node serves one of its epochs.
type feedSource struct {
	Owner
	feed      *Feed
	partition routing.Partition
	evaluator *Evaluator
	// slot is a small number that no other source has at the same time.
	slot int
	// hasStreams is false only if no stream covers the source.
	hasStreams bool
	// round is the last periodic confirmation, which was requested at requestedAt.
	round       uint64
	requestedAt time.Duration
	// unpublished holds the events that have been applied since the last publish. byGroup indexes it.
	unpublished []*eventBatch
	byGroup     map[*watchGroup]*eventBatch
}

// watchGroup holds the watches of one topic.
type watchGroup struct {
	topic
	watches []*streamWatch
}

// eventBatch holds one group's events above after. They are incomplete if byteCount exceeds streamWindowBytes.
type eventBatch struct {
	group     *watchGroup
	after     ids.Version
	events    []*api.Event
	byteCount int
}

// GetStats returns the present numbers.
func (f *Feed) GetStats() FeedStats { return f.stats }

// JoinFeed makes feed report the store's events as those of partition, until Close.
func (e *Evaluator) JoinFeed(feed *Feed, partition routing.Partition, owner Owner) {
	e.source = &feedSource{
		Owner: owner, feed: feed, partition: partition, evaluator: e, byGroup: map[*watchGroup]*eventBatch{},
	}
	for feed.usedSlots.contains(e.source.slot) {
		e.source.slot++
	}
	feed.usedSlots.add(e.source.slot)
	index, _ := feed.searchSource(partition)
	feed.sources = slices.Insert(feed.sources, index, e.source)
}

func (f *Feed) searchSource(partition routing.Partition) (index int, isFound bool) {
	return slices.BinarySearchFunc(f.sources, partition, func(source *feedSource, target routing.Partition) int {
		return cmp.Compare(source.partition, target)
	})
}

func (s *feedSource) getVersion() ids.Version { return s.evaluator.store.version }

func (s *feedSource) leaveFeed() {
	s.dropWatches(s.getVersion())
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	index, _ := s.feed.searchSource(s.partition)
	s.feed.sources = slices.Delete(s.feed.sources, index, index+1)
	s.feed.usedSlots.remove(s.slot)
}

// dropWatches removes the source from all streams. version is that of the last event that collectEvent has seen, or later.
func (s *feedSource) dropWatches(version ids.Version) {
	s.publish(version)
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	s.hasStreams = false
	for _, covering := range s.feed.streams {
		if !covering.slots.contains(s.slot) {
			continue
		}
		covering.slots.remove(s.slot)
		for _, watch := range covering.watches {
			watch.slots.remove(s.slot)
		}
		covering.addProgress(s.partition, version)
		covering.update.DroppedPartitions = append(covering.update.DroppedPartitions, uint64(s.partition))
		covering.sendUpdate(s.SendUpdate)
	}
}

// collectEvent keeps a copy of the event that the store has just applied, if a watch matches it.
func (s *feedSource) collectEvent(record *records.Record, kind api.EventType, encoded []byte) {
	if !s.hasStreams {
		return
	}
	var event *api.Event
	s.feed.topics.visitMatches(record.Key.Name, kind, func(group *watchGroup) {
		batch := s.byGroup[group]
		if batch == nil {
			batch = &eventBatch{group: group, after: s.getVersion() - 1}
			s.byGroup[group], s.unpublished = batch, append(s.unpublished, batch)
		}
		if batch.byteCount += len(encoded); batch.byteCount > streamWindowBytes {
			return
		}
		if event == nil {
			var copied records.Record
			copied.MustDecode(slices.Clone(encoded))
			event = &api.Event{Record: &api.Record{}}
			setEvent(event, kind, &copied)
		}
		batch.events = append(batch.events, event)
	})
}

// PublishEvents sends the events that Apply has applied since the last call to the streams that watch them.
func (e *Evaluator) PublishEvents() {
	if e.source != nil {
		e.source.publish(e.store.version)
	}
}

func (s *feedSource) publish(version ids.Version) {
	if len(s.unpublished) == 0 {
		return
	}
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	var receivers []*stream
	largeBytes := maxLargeBatchBytes
	for _, batch := range s.unpublished {
		for _, watch := range batch.group.watches {
			if !watch.slots.contains(s.slot) {
				continue
			}
			if len(watch.stream.update.Batches) == 0 {
				receivers = append(receivers, watch.stream)
			}
			watch.addBatch(s, batch, &largeBytes)
		}
	}
	for _, receiver := range receivers {
		receiver.addProgress(s.partition, version)
		receiver.sendUpdate(s.SendUpdate)
	}
	s.unpublished = nil
	clear(s.byGroup)
}

// publishAll must precede any progress that the Feed reads from the stores.
func (f *Feed) publishAll() {
	for _, source := range f.sources {
		source.publish(source.getVersion())
	}
}

// Tick sends the progress that is due, closes abandoned streams, and drops the partitions that have no quorum.
func (f *Feed) Tick(now time.Duration, send UpdateSender) {
	if len(f.streams) == 0 || now < f.tickedAt+feedTickInterval {
		return
	}
	f.tickedAt = now
	f.publishAll()
	for _, source := range f.sources {
		source.checkEpoch(now)
	}
	f.streams = slices.DeleteFunc(f.streams, func(s *stream) bool { return s.isClosed })
	for _, s := range f.streams {
		switch {
		case now-s.changedAt >= streamTimeout:
			s.close()
		case now-s.progressAt >= api.StreamProgressInterval:
			s.sendProgress(now, send)
		}
	}
}

func (s *feedSource) checkEpoch(now time.Duration) {
	switch isConfirmed := s.GetConfirmedRound() >= s.round; {
	case !s.hasStreams:
	case isConfirmed && now-s.requestedAt >= confirmationInterval:
		s.round, s.requestedAt = s.RequestConfirmation(), now
	case !isConfirmed && now-s.requestedAt >= sourceConfirmationTimeout:
		s.dropWatches(s.getVersion())
	}
}
