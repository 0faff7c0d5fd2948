package node

import (
	"math/bits"
	"time"
)

const (
	// FirstBucketBound is the upper bound of a Histogram's first bucket. Each further bound is twice the previous one.
	FirstBucketBound = 125 * time.Microsecond
	// BucketCount is the number of bounded buckets. The last bound is 4.096 s.
	BucketCount = 16
)

// Histogram counts durations without a lock or an allocation, so that every request can be counted.
type Histogram struct {
	// Counts is not cumulative. Its last element counts the durations above all bounds.
	Counts [BucketCount + 1]uint64
	// SumMicroseconds is not in nanoseconds, which a million waits of 5 ms a second would overflow in three weeks.
	SumMicroseconds uint64
}

func (h *Histogram) add(duration time.Duration) {
	h.Counts[min(bits.Len64(uint64((duration-1)/FirstBucketBound)), BucketCount)]++
	h.SumMicroseconds += uint64(duration / time.Microsecond)
}
