package recorder

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/epochkv/epochkv/audit/access"
	"github.com/epochkv/epochkv/audit/trace"
)

const (
	maxWatchDuration = 40 * time.Second
	maxReaderStall   = 20 * time.Second
)

// watchSession follows one key or prefix through several streams and endpoints.
type watchSession struct {
	*recorder
	watch  *trace.Watch
	cursor string
	// stream is nil until it is open, and after it has failed.
	stream access.Stream
	// streamStart and readerStall describe the current stream, and responseTimes the current delivery.
	streamStart   trace.Time
	readerStall   time.Duration
	responseTimes []trace.Time
	// versions has the highest version received for each tag.
	versions map[string]uint64
	// writeMarker makes a change that the watch must report. It returns the key and the version, or 0 after a failure.
	writeMarker func() (string, uint64)
}

func (r *recorder) startWatchWorkers() {
	r.startWorkers(1, time.Second, func() {
		r.followWatch(&trace.Watch{Key: r.registers.prefix, IsPrefix: true}, func() (string, uint64) { return r.putMarker(r.registers.pickGroup().keys[0]) })
	})
	r.startWorkers(1, time.Second, func() {
		r.followWatch(&trace.Watch{Key: r.prefix + trace.LeaseDirectory, IsPrefix: true}, r.acquireMarker)
	})
	r.startWorkers(4, time.Second, func() {
		generation := r.registers.pickGeneration()
		target := pickRandom(generation.groups)
		switch rand.N(4) {
		case 0:
			r.followWatch(&trace.Watch{Key: target.keys[0]}, func() (string, uint64) { return r.putMarker(target.keys[0]) })
		case 1:
			r.followWatch(&trace.Watch{Key: target.prefix, IsPrefix: true, IsFromList: true}, func() (string, uint64) { return r.putMarker(pickRandom(target.keys[:])) })
		default:
			r.followWatch(&trace.Watch{Key: generation.prefix, IsPrefix: true, IsFromList: true}, func() (string, uint64) { return r.putMarker(pickRandom(generation.groups).keys[0]) })
		}
	})
}

func (r *recorder) putMarker(key string) (string, uint64) {
	return key, r.execute(r.pickDirect(), &trace.Request{Kind: trace.Put, Key: key, Value: r.newLabel()}).Record.Version
}

func (r *recorder) acquireMarker() (string, uint64) {
	key := r.newLeaseKey()
	return key, r.execute(r.pickDirect(), &trace.Request{Kind: trace.Acquire, Key: key, Holder: r.newLabel(), TTL: time.Second}).Record.Version
}

func (r *recorder) followWatch(watch *trace.Watch, writeMarker func() (string, uint64)) {
	session := &watchSession{recorder: r, watch: watch, versions: map[string]uint64{}, writeMarker: writeMarker}
	if watch.IsFromList {
		list := r.execute(r.pickStore(), &trace.Request{Kind: trace.List, Key: watch.Key})
		if list.Outcome != trace.OK {
			return
		}
		watch.Started, watch.Listed, session.cursor = r.getTime(), list.Records, list.Cursor
	}
	watch.Outcome = trace.OK
	for end := r.getTime() + rand.N(maxWatchDuration); r.getTime() < end && r.sleep(rand.N(time.Second)); {
		if errors.Is(session.readStream(r.pickStore()), access.ErrHistoryLost) {
			watch.Outcome = trace.HistoryLost
			break
		}
	}
	r.writer.Append(trace.Entry{Watch: watch})
}

// readStream opens a stream at the session's cursor, and reads it up to each of several markers.
func (s *watchSession) readStream(through *endpoint) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s.stream, s.streamStart, s.readerStall = nil, s.getTime(), 0
	err := s.recordDelivery(ctx, cancel, through, "", 0)
	if err == nil && drawPercent(15) {
		s.readerStall = rand.N(maxReaderStall)
		s.sleep(s.readerStall)
	}
	for markerCount := 1 + rand.N(30); err == nil && markerCount > 0 && s.sleep(rand.N(200*time.Millisecond)); markerCount-- {
		writtenAt := s.getTime()
		key, version := s.writeMarker()
		if err = s.recordDelivery(ctx, cancel, through, trace.GetTag(key), version); err == nil && version != 0 {
			s.streamStart = writtenAt // The stream has outlasted every earlier fault.
		}
	}
	return err
}

// recordDelivery records the wait for version of tag, and calls cancel if it takes longer than the default timeout.
func (s *watchSession) recordDelivery(ctx context.Context, cancel func(), through *endpoint, tag string, version uint64) error {
	operation := s.beginOperation(through, &trace.Request{Kind: trace.Delivery, Key: s.watch.Key})
	defer time.AfterFunc(defaultTimeout, cancel).Stop()
	s.responseTimes = nil
	err := s.readUpTo(ctx, through, tag, version)
	for shouldRetry(ctx, operation, access.ConvertWatchResult(err)) {
		err = s.readUpTo(ctx, through, tag, version)
	}
	operation.IsBounded, operation.StreamStart = true, s.streamStart
	operation.ReaderStall, operation.ResponseTimes = s.readerStall, s.responseTimes
	s.finishOperation(operation, access.ConvertWatchResult(err))
	return err
}

// readUpTo opens a stream unless one is open, and reads it until tag has reached version.
func (s *watchSession) readUpTo(ctx context.Context, through *endpoint, tag string, version uint64) error {
	if s.stream == nil {
		stream, cursor, err := through.executor.(access.Store).Watch(ctx, s.watch.Key, s.watch.IsPrefix, s.cursor)
		if err != nil {
			return err
		}
		if s.cursor == "" {
			s.watch.Started = s.getTime()
		}
		s.stream, s.cursor = stream, cursor
	}
	for s.versions[tag] < version {
		events, cursor, err := s.stream()
		if err != nil {
			s.stream = nil
			return err
		}
		s.responseTimes = append(s.responseTimes, s.getTime())
		for _, event := range events {
			event.Received = s.getTime()
			s.watch.Events = append(s.watch.Events, event)
			s.versions[trace.GetTag(event.Record.Key)] = event.Record.Version
		}
		s.cursor = cursor
	}
	return nil
}
