package eventloop

import (
	"slices"

	"github.com/epochkv/epochkv/internal/transport"
)

// Source is a socket without a stream of frames. Its event loop calls all its methods.
type Source interface {
	GetDescriptor() int
	// ReadInput reads a bounded amount without blocking. With hasMoreInput it is called again in the next round.
	ReadInput(reading *Reading) (hasMoreInput bool)
	// Close follows the removal of the source.
	Close() error
}

// Reading is an event loop's state for one Source.
type Reading struct {
	// ArrivedAt precedes the input of the current call.
	ArrivedAt ArrivalTime

	source      Source
	isReady     bool
	period      int64
	callerCount int
}

// CountCallers counts frameCount frames of one connection toward the Pace. countedPeriod belongs to that connection.
func (r *Reading) CountCallers(countedPeriod *int64, frameCount int) {
	if *countedPeriod != r.period {
		*countedPeriod = r.period
		r.callerCount += min(frameCount, maxCallersPerConnection)
	}
}

// sourceSet holds the Sources of one event loop, to which it belongs.
type sourceSet struct {
	// readings is indexed by descriptor.
	readings, ready []*Reading
	count           int
}

// taskFunc is a function as a Task.
type taskFunc func()

func (f taskFunc) Run(*[]*transport.Outbox) (hasMoreWork bool) {
	f()
	return false
}

// AddSource makes an event loop read source. A call of remove, before the Poller is closed, closes source.
func (p *Poller[T]) AddSource(loopIndex int, source Source) (remove func()) {
	l, descriptor := p.loops[loopIndex], source.GetDescriptor()
	set, reading := &l.sources, &Reading{source: source}
	p.Post(loopIndex, taskFunc(func() {
		set.readings = append(set.readings, make([]*Reading, max(descriptor+1-len(set.readings), 0))...)
		set.readings[descriptor] = reading
		set.count++
		_ = l.selector.add(descriptor) // After a failure the source gets no input, as if that were lost.
	}))
	return func() {
		p.Post(loopIndex, taskFunc(func() {
			l.selector.remove(descriptor)
			set.readings[descriptor] = nil
			set.count--
			set.ready = slices.DeleteFunc(set.ready, func(other *Reading) bool { return other == reading })
			_ = source.Close()
		}))
	}
}

// handleEvent reports whether descriptor is that of a Source.
func (s *sourceSet) handleEvent(descriptor int) (isSource bool) {
	if descriptor >= len(s.readings) || s.readings[descriptor] == nil {
		return false
	}
	reading := s.readings[descriptor]
	if !reading.isReady {
		reading.isReady, s.ready = true, append(s.ready, reading)
	}
	return true
}

// readSources reads each ready Source once, and reports whether one has further input.
func (l *loop) readSources() (hasMoreInput bool) {
	period, callerCount := getPeriod(l.polledAt), 0
	for _, reading := range l.sources.ready {
		reading.ArrivedAt, reading.period, reading.callerCount = ArrivalTime(l.polledAt), period, 0
		reading.isReady = reading.source.ReadInput(reading)
		callerCount += reading.callerCount
	}
	l.sources.ready = slices.DeleteFunc(l.sources.ready, func(reading *Reading) bool { return !reading.isReady })
	if callerCount > 0 && l.config.CountsCallers {
		l.config.Pace.addCallers(period, callerCount)
	}
	return len(l.sources.ready) > 0
}
