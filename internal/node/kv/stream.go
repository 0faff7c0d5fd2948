package kv

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// streamWindowBytes bounds a stream's unacknowledged events. From acknowledgmentBytes on, it asks for an acknowledgment.
	streamWindowBytes   = 1 << 20
	acknowledgmentBytes = streamWindowBytes / 8
	// A stream that has had no change asks for an acknowledgment after acknowledgmentInterval, and ends after streamTimeout.
	acknowledgmentInterval = 15 * time.Second
	streamTimeout          = 25 * time.Second
	// streamWeight is the charge for a stream, and 1 plus the key's length in keyWeightBytes that for a watch.
	streamWeight   = 1
	keyWeightBytes = 128
	maxFeedWeight  = 1 << 20
)

// ErrUnknownStream means that a change names a stream that has ended, or that another connection has opened.
var ErrUnknownStream = errors.New("the stream has ended")

// stream is one client's watches at this node.
type stream struct {
	feed *Feed
	// key has the stream's ID as its CallID.
	key     CallRef
	watches map[uint64]*streamWatch
	// slots holds the sources whose progress the stream sends. It includes those of all its watches.
	slots slotSet
	// additionNumber is that of the last addition, and addition is nil once that has started.
	additionNumber    uint64
	addition          *addition
	acknowledgedBytes uint64
	// changedAt is the time of the last STREAM request, and progressAt that of the last progress in all sources.
	changedAt, progressAt time.Duration
	isClosed              bool
	// update is the next update. Outside the Feed's and evaluators' calls, it has only its ID and counts.
	update   api.StreamUpdate
	progress api.Positions
	// lastBatch is the origin of the last element of update.Batches.
	lastBatch *eventBatch
}

type streamWatch struct {
	stream     *stream
	id         uint64
	group      *watchGroup
	groupIndex int
	// slots holds the sources in which the stream sends the watch's events.
	slots slotSet
}

// ChangeStream applies a valid STREAM, and does not retain change. Any other error than ErrUnknownStream means overload.
func (f *Feed) ChangeStream(change *api.StreamChange, callRef CallRef, now time.Duration, send UpdateSender) error {
	key := callRef
	if key.Weight = 0; change.StreamId != 0 {
		key.CallID = change.StreamId
	}
	s := f.byKey[key]
	switch {
	case s == nil && change.StreamId != 0:
		return ErrUnknownStream
	case len(change.Watches) == 0:
		s.acknowledge(change, now, send)
		return nil
	case s != nil && change.AdditionNumber <= s.additionNumber:
		return nil
	case s != nil && s.addition != nil:
		s.close()
		return fmt.Errorf("%w: addition %d precedes the start of addition %d", ErrUnknownStream, change.AdditionNumber, s.additionNumber)
	case f.weight >= maxFeedWeight:
		return fmt.Errorf("the node already has %d streams with %d watches", f.stats.StreamCount, f.stats.WatchCount)
	case !f.budget.admit(key, now):
		return errors.New("the node is starting too many watches")
	case s == nil:
		s = f.openStream(key, now)
	}
	s.changedAt = now
	s.beginAddition(change, now)
	return nil
}

func (f *Feed) openStream(key CallRef, now time.Duration) *stream {
	s := &stream{feed: f, key: key, watches: map[uint64]*streamWatch{}, progressAt: now}
	s.update.StreamId, s.update.Progress = key.CallID, &s.progress
	if f.byKey == nil {
		f.byKey = map[CallRef]*stream{}
	}
	f.byKey[key], f.streams = s, append(f.streams, s)
	f.stats.StreamCount++
	s.charge(streamWeight)
	return s
}

func (s *stream) charge(weight int) {
	charged := s.key
	charged.Weight = weight
	s.feed.weight += weight
	s.feed.Charge(charged)
}

func (s *stream) acknowledge(change *api.StreamChange, now time.Duration, send UpdateSender) {
	if change.IsClosed {
		s.close()
		return
	}
	s.changedAt = now
	s.acknowledgedBytes = min(max(s.acknowledgedBytes, change.AcknowledgedBytes), s.update.SentBytes)
	for _, id := range change.RemovedIds {
		if watch := s.watches[id]; watch != nil {
			watch.remove()
		}
	}
	s.feed.publishAll()
	s.sendProgress(now, send)
}

func (s *stream) close() {
	for _, watch := range s.watches {
		watch.remove()
	}
	s.charge(-streamWeight)
	delete(s.feed.byKey, s.key)
	s.feed.stats.StreamCount--
	s.slots, s.addition, s.isClosed = nil, nil, true
}

func (s *stream) addProgress(partition routing.Partition, version ids.Version) {
	s.progress.Partitions = append(s.progress.Partitions, uint64(partition))
	s.progress.Versions = append(s.progress.Versions, uint64(version))
}

func (s *stream) sendProgress(now time.Duration, send UpdateSender) {
	for _, source := range s.feed.sources {
		if s.slots.contains(source.slot) {
			s.addProgress(source.partition, source.getVersion())
		}
	}
	s.progressAt, s.update.NeedsAcknowledgment = now, now-s.changedAt >= acknowledgmentInterval
	s.sendUpdate(send)
}

func (s *stream) sendUpdate(send UpdateSender) {
	update := &s.update
	update.Sequence++
	update.NeedsAcknowledgment = update.NeedsAcknowledgment || update.SentBytes-s.acknowledgedBytes >= acknowledgmentBytes
	send(s.key, update)
	update.AdditionNumber, update.Batches, update.DroppedPartitions, update.NeedsAcknowledgment = 0, nil, nil, false
	s.progress.Partitions, s.progress.Versions, s.lastBatch = s.progress.Partitions[:0], s.progress.Versions[:0], nil
}

func (s *stream) getOrAddWatch(added *api.StreamWatch) *streamWatch {
	if watch := s.watches[added.Id]; watch != nil {
		return watch
	}
	subject := topic{name: string(added.Key), isPrefix: added.IsPrefix, skipsRenewals: added.SkipRenewals}
	group := s.feed.topics.getOrAdd(subject)
	watch := &streamWatch{stream: s, id: added.Id, group: group, groupIndex: len(group.watches)}
	group.topic, group.watches, s.watches[watch.id] = subject, append(group.watches, watch), watch
	s.feed.stats.WatchCount++
	s.charge(watch.getWeight())
	return watch
}

func (w *streamWatch) getWeight() int { return 1 + len(w.group.name)/keyWeightBytes }

func (w *streamWatch) isRemoved() bool { return w.stream.watches[w.id] != w }

func (w *streamWatch) remove() {
	s, group := w.stream, w.group
	last := len(group.watches) - 1
	group.watches[last].groupIndex = w.groupIndex
	group.watches[w.groupIndex], group.watches[last] = group.watches[last], nil
	if group.watches = group.watches[:last]; last == 0 {
		s.feed.topics.remove(group.topic)
	}
	delete(s.watches, w.id)
	s.feed.stats.WatchCount--
	s.charge(-w.getWeight())
}

// addBatch adds batch to the next update. If the window or largeBytes has no room for it, the watch leaves source instead.
func (w *streamWatch) addBatch(source *feedSource, batch *eventBatch, largeBytes *int) {
	s := w.stream
	if s.lastBatch != batch {
		encoded := &api.EventBatch{Partition: uint64(source.partition)}
		isLarge := batch.byteCount > maxSmallBatchBytes
		sentBytes := s.update.SentBytes + uint64(batch.byteCount)
		if len(batch.events) == 0 || sentBytes-s.acknowledgedBytes > streamWindowBytes || isLarge && batch.byteCount > *largeBytes {
			encoded.AfterVersion = uint64(batch.after)
		} else if encoded.Events, s.update.SentBytes = batch.events, sentBytes; isLarge {
			*largeBytes -= batch.byteCount
		}
		s.lastBatch, s.update.Batches = batch, append(s.update.Batches, encoded)
	}
	encoded := s.update.Batches[len(s.update.Batches)-1]
	if encoded.WatchIds = append(encoded.WatchIds, w.id); len(encoded.Events) == 0 {
		w.slots.remove(source.slot)
		s.feed.stats.FallbackCount++
	}
}
