package node

import (
	"testing"
	"time"
)

func TestHistogramBoundsAreInclusive(t *testing.T) {
	lastBound := FirstBucketBound << (BucketCount - 1)
	for duration, index := range map[time.Duration]int{
		0: 0, FirstBucketBound: 0, FirstBucketBound + 1: 1, time.Millisecond: 3, time.Millisecond + 1: 4,
		lastBound: BucketCount - 1, lastBound + 1: BucketCount, time.Hour: BucketCount,
	} {
		var histogram Histogram
		histogram.add(duration)
		if histogram.Counts[index] != 1 {
			t.Errorf("add(%v): counts %v, expected 1 at index %d", duration, histogram.Counts, index)
		}
	}
}

func BenchmarkHistogramAdd(b *testing.B) {
	var histogram Histogram
	for duration := time.Duration(0); b.Loop(); duration += 7919 {
		histogram.add(duration & (1<<24 - 1))
	}
}
