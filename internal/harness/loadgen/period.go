package loadgen

import "time"

// Period summarizes a part of a run, to the precision of its intervals.
type Period struct {
	// Goodput is the right answers per second that arrived in the period.
	Goodput float64
	// The remaining fields describe the operations that were scheduled in the period, failed ones included.
	OperationCount, FailureCount int64
	Median, P99, MaxWait         time.Duration
	// WriteFailureCount and MaxWriteWait are for the writes alone.
	WriteFailureCount int64
	MaxWriteWait      time.Duration
	// WriteP99 counts a failed write as slower than all others. It is an hour if over 1% have failed.
	WriteP99 time.Duration
}

// GetPeriod summarizes the intervals that lie entirely between start and end.
func (m *Measurement) GetPeriod(start, end time.Time) Period {
	length := m.Settings.Interval
	firstIndex := int((max(0, start.Sub(m.StartTime)) + length - 1) / length)
	endIndex := int(min(end.Sub(m.StartTime), m.Duration) / length)
	total := intervalMeasurement{latencies: newLatencies(intervalDigits)}
	for index := firstIndex; index < min(endIndex, len(m.Intervals)); index++ {
		total.addInterval(&m.Intervals[index])
	}
	all := newHistogram(intervalDigits)
	all.merge(total.Reads)
	all.merge(total.Writes)
	getPercentile := func(h histogram, percentile float64) time.Duration {
		return min(time.Duration(h.values.ValueAtPercentile(percentile))*time.Microsecond, total.MaxWait)
	}
	period := Period{
		Goodput:        divide(float64(total.SuccessCount), float64(endIndex-firstIndex)*length.Seconds()),
		OperationCount: all.values.TotalCount(), FailureCount: total.FailureCount,
		Median: getPercentile(all, 50), P99: getPercentile(all, 99), MaxWait: total.MaxWait, WriteP99: maxLatency,
		WriteFailureCount: total.WriteFailureCount, MaxWriteWait: total.MaxWriteWait,
	}
	if percentile := 99 + divide(100*float64(total.WriteFailureCount), float64(total.Writes.values.TotalCount())); percentile <= 100 {
		period.WriteP99 = getPercentile(total.Writes, percentile)
	}
	return period
}
