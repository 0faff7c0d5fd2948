package kv

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

const (
	// After partialAdditionTimeout an addition starts in its confirmed partitions, if it has any, and after
	// additionTimeout in any case.
	partialAdditionTimeout = 500 * time.Millisecond
	additionTimeout        = 3 * time.Second
	// An addition searches at most maxSearchedBytes of history, and reads the events of at most maxCatchUpCount pairs of
	// watch and partition, whose cursors are in the last maxCatchUpBlockCount blocks of changes. It leaves the others to
	// polls, which suspend no other shard.
	maxSearchedBytes     = 32 << 20
	maxCatchUpCount      = 512
	maxCatchUpBlockCount = 64
)

// addition is a change with watches, which starts once its partitions' epochs have been confirmed as for a read.
type addition struct {
	// watches is in ascending order of key.
	watches []addedWatch
	// sources holds the partitions of watches that the node served at beganAt.
	sources []*feedSource
	round   uint64
	beganAt time.Duration
	// The remaining fields count down while the addition starts.
	searchedBytes, catchUpCount, largeBytes int
}

type addedWatch struct {
	*streamWatch
	key       []byte
	positions *api.Positions
	// nextIndex is the index of the first position that has not been examined.
	nextIndex int
}

// startingPoint is the version after which a watch reports the events of one partition.
type startingPoint struct {
	*addedWatch
	after ids.Version
}

func (s *stream) beginAddition(change *api.StreamChange, now time.Duration) {
	f := s.feed
	added := &addition{beganAt: now, searchedBytes: maxSearchedBytes, catchUpCount: maxCatchUpCount, largeBytes: maxLargeBatchBytes}
	var partitions []uint64
	allPositions := make([]*api.Positions, len(change.Positions))
	for index, positions := range change.Positions {
		allPositions[index], partitions = positions.CloneVT(), append(partitions, positions.Partitions...)
	}
	for _, watch := range change.Watches {
		stored := s.getOrAddWatch(watch)
		added.watches = append(added.watches, addedWatch{stored, []byte(stored.group.name), allPositions[watch.PositionsIndex], 0})
	}
	slices.SortStableFunc(added.watches, func(a, b addedWatch) int { return cmp.Compare(a.group.name, b.group.name) })
	slices.Sort(partitions)
	for _, source := range f.sources {
		if _, isListed := slices.BinarySearch(partitions, uint64(source.partition)); isListed {
			added.sources, added.round = append(added.sources, source), source.RequestConfirmation()
		}
	}
	f.budget.charge(s.key, len(partitions)+len(added.watches)*len(added.sources))
	s.additionNumber, s.addition, f.adding = change.AdditionNumber, added, append(f.adding, s)
}

// isServing is false once the source has left its feed.
func (s *feedSource) isServing() bool { return s.evaluator.source == s }

func (a *addition) isConfirmed(source *feedSource) bool {
	return source.isServing() && source.GetConfirmedRound() >= a.round
}

func (a *addition) isDue(now time.Duration) bool {
	isAwaited := func(source *feedSource) bool { return source.isServing() && !a.isConfirmed(source) }
	return !slices.ContainsFunc(a.sources, isAwaited) || now-a.beganAt >= additionTimeout ||
		now-a.beganAt >= partialAdditionTimeout && slices.ContainsFunc(a.sources, a.isConfirmed)
}

// StartAdditions starts the added watches whose partitions have been confirmed, or have had enough time for that.
func (f *Feed) StartAdditions(now time.Duration, send UpdateSender) {
	f.adding = slices.DeleteFunc(f.adding, func(s *stream) bool {
		if s.addition != nil && s.addition.isDue(now) {
			f.publishAll()
			s.startAddition(send)
		}
		return s.addition == nil
	})
}

func (s *stream) startAddition(send UpdateSender) {
	added, fallbackCount := s.addition, s.feed.stats.FallbackCount
	added.watches = slices.DeleteFunc(added.watches, func(watch addedWatch) bool { return watch.isRemoved() })
	var points []startingPoint
	var topics topicIndex[[]startingPoint]
	for _, source := range added.sources {
		if !added.isConfirmed(source) {
			continue
		}
		points = added.joinSource(source, points[:0])
		eventCount := added.catchUp(source, points, &topics)
		s.feed.budget.charge(s.key, eventCount)
		s.slots.add(source.slot)
		s.addProgress(source.partition, source.getVersion())
		if !source.hasStreams {
			source.hasStreams, source.round = true, added.round
		}
	}
	s.feed.budget.charge(s.key, (maxCatchUpCount-added.catchUpCount)*catchUpWork+fallbackWork*int(s.feed.stats.FallbackCount-fallbackCount))
	s.update.AdditionNumber, s.addition = s.additionNumber, nil
	s.sendUpdate(send)
}

// joinSource adds source to the watches that list it, and appends those whose cursor is not its version to points.
// It must be called in ascending order of partition.
func (a *addition) joinSource(source *feedSource, points []startingPoint) []startingPoint {
	for index := range a.watches {
		watch := &a.watches[index]
		partitions, versions := watch.positions.Partitions, watch.positions.Versions
		for watch.nextIndex < len(partitions) && partitions[watch.nextIndex] < uint64(source.partition) {
			watch.nextIndex++
		}
		if watch.nextIndex == len(partitions) || partitions[watch.nextIndex] != uint64(source.partition) {
			continue
		}
		watch.slots.add(source.slot)
		if len(versions) > 0 && ids.Version(versions[watch.nextIndex]) != source.getVersion() {
			points = append(points, startingPoint{watch, ids.Version(versions[watch.nextIndex])})
		}
	}
	return points
}

// catchUp sends the events since each starting point. It searches each event log once for all points, since most have
// none. topics is a scratch index whose groups are empty.
func (a *addition) catchUp(source *feedSource, points []startingPoint, topics *topicIndex[[]startingPoint]) (eventCount int) {
	store := source.evaluator.store
	leases, changesAfter, renewalsAfter := leaseFinder{store: store}, store.version, store.version
	points = slices.DeleteFunc(points, func(point startingPoint) bool {
		needsRenewals := !point.group.skipsRenewals && leases.mayHaveRenewedLease(point.key, true, point.after)
		if point.after < store.history.getFloor(!needsRenewals) || point.after > store.version {
			a.readEvents(source, point)
			return true
		}
		if changesAfter = min(changesAfter, point.after); needsRenewals {
			renewalsAfter = min(renewalsAfter, point.after)
		}
		return false
	})
	readers := [...]eventReader{store.history.changes.readAfter(changesAfter), store.history.renewals.readAfter(renewalsAfter)}
	if !readers[0].hasEvent() && !readers[1].hasEvent() {
		return 0
	}
	for _, point := range points {
		group := topics.getOrAdd(point.group.topic)
		*group = append(*group, point)
	}
	for _, reader := range readers {
		for ; reader.hasEvent() && a.searchedBytes > 0; reader.advance() {
			event := reader.event
			eventCount++
			a.searchedBytes -= eventHeaderBytes + min(len(event.encoded), smallValueBytes)
			topics.visitMatches(records.DecodeKey(event.encoded).Name, event.kind, func(group *[]startingPoint) {
				a.readGroup(source, group, event.version)
			})
		}
	}
	for _, point := range points {
		group := topics.getOrAdd(point.group.topic)
		if a.searchedBytes <= 0 {
			a.readGroup(source, group, store.version)
		}
		*group = (*group)[:0]
	}
	return eventCount
}

// readGroup reads the events of the points below version, and removes those from group.
func (a *addition) readGroup(source *feedSource, group *[]startingPoint, version ids.Version) {
	*group = slices.DeleteFunc(*group, func(point startingPoint) bool {
		if point.after >= version {
			return false
		}
		a.readEvents(source, point)
		return true
	})
}

// readEvents adds the events after point to the update. Unless one poll would return them all, the watch leaves source.
func (a *addition) readEvents(source *feedSource, point startingPoint) {
	e, batch := source.evaluator, &eventBatch{after: point.after}
	changes := &e.store.history.changes
	isRecent := changes.blocks.Len()-changes.findBlock(point.after) <= maxCatchUpBlockCount
	if isRecent && a.catchUpCount > 0 && a.searchedBytes > 0 && point.after <= e.store.version {
		a.catchUpCount--
		var response api.Response
		e.beginCall(e.now)
		e.answerWatch(&query{
			key: point.key, isPrefix: point.group.isPrefix, skipsRenewals: point.group.skipsRenewals,
			after: point.after, limit: defaultPageLength,
		}, &response)
		if response.Status == api.Status_STATUS_OK && len(response.Events) == 0 {
			return
		}
		batch.byteCount = response.SizeVT()
		a.searchedBytes -= batch.byteCount
		if !response.HasMore {
			batch.events = response.CloneVT().Events
		}
	}
	point.addBatch(source, batch, &a.largeBytes)
}
