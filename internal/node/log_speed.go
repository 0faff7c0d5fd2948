package node

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// speedDecay is the weight that the earlier writes keep at each write.
	speedDecay = 0.75
	// recoveryFactor exceeds the usual spread of the durations.
	recoveryFactor = 16
)

// logSpeed measures the writes of the log. Only the log's strand calls addWrite. Any strand may call the other methods.
type logSpeed struct {
	// byteCount and seconds are decaying sums over all writes.
	byteCount, seconds float64
	// smallWrites holds the durations of the last writes whose size was negligible, the oldest first.
	smallWrites [3]time.Duration

	bytesPerSecond, latency, lastDuration atomic.Int64
}

func (s *logSpeed) addWrite(byteCount int, duration time.Duration, maxSmallBytes int) {
	s.lastDuration.Store(int64(duration))
	s.byteCount = s.byteCount*speedDecay + float64(byteCount)
	s.seconds = s.seconds*speedDecay + max(duration, time.Microsecond).Seconds()
	s.bytesPerSecond.Store(int64(s.byteCount / s.seconds))
	// A busy node has no small writes. Its large ones still show that the disk has recovered.
	if byteCount <= maxSmallBytes || duration < s.getLatency()/recoveryFactor {
		s.smallWrites = [...]time.Duration{s.smallWrites[1], s.smallWrites[2], duration}
		sorted := s.smallWrites
		slices.Sort(sorted[:])
		s.latency.Store(int64(sorted[1]))
	}
}

// getLatency returns the duration of a small write. It is a median, so that one stall does not count.
func (s *logSpeed) getLatency() time.Duration { return time.Duration(s.latency.Load()) }

func (s *logSpeed) countBytesIn(duration time.Duration) int {
	return int(float64(s.bytesPerSecond.Load()) * duration.Seconds())
}
