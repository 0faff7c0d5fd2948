package loadgen

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxLatency = time.Hour
	// A run's histograms are exact to 0.1%. An interval's are exact to about 6%, because there are many.
	runDigits      = 3
	intervalDigits = 1
)

// histogram holds durations in microseconds. Its text form is HdrHistogram's compressed encoding.
type histogram struct{ values *hdrhistogram.Histogram }

func newHistogram(digits int) histogram {
	return histogram{hdrhistogram.New(1, maxLatency.Microseconds(), digits)}
}

func (h histogram) record(duration time.Duration) {
	_ = h.values.RecordValue(min(max(duration, 0), maxLatency).Microseconds()) // The value is in range.
}

func (h histogram) merge(other histogram) {
	if other.values != nil {
		h.values.Merge(other.values)
	}
}

func (h histogram) getPercentileMilliseconds(percentile float64) float64 {
	return float64(h.values.ValueAtPercentile(percentile)) / 1000
}

func (h histogram) MarshalText() ([]byte, error) { return h.values.EncodeV2() }

func (h *histogram) UnmarshalText(text []byte) (err error) {
	if h.values, err = hdrhistogram.Decode(text); err != nil {
		return fmt.Errorf("damaged histogram: %w", err)
	}
	return nil
}

// latencies holds the times from schedule to end of the operations of one period, failed ones included.
type latencies struct {
	Writes  histogram     `json:"writes"`
	Reads   histogram     `json:"reads"`
	MaxWait time.Duration `json:"max_wait_ns"`
	// MaxWriteWait is the same for the writes alone.
	MaxWriteWait time.Duration `json:"max_write_wait_ns"`
}

func newLatencies(digits int) latencies {
	return latencies{Writes: newHistogram(digits), Reads: newHistogram(digits)}
}

func (l *latencies) add(isRead bool, latency time.Duration) {
	if l.MaxWait = max(l.MaxWait, latency); isRead {
		l.Reads.record(latency)
	} else {
		l.Writes.record(latency)
		l.MaxWriteWait = max(l.MaxWriteWait, latency)
	}
}

func (l *latencies) merge(other *latencies) {
	l.Writes.merge(other.Writes)
	l.Reads.merge(other.Reads)
	l.MaxWait, l.MaxWriteWait = max(l.MaxWait, other.MaxWait), max(l.MaxWriteWait, other.MaxWriteWait)
}
