package loadgen

import (
	"fmt"
	"io"
	"math"
	"time"
)

const (
	// MaxStealPercent is the exclusive limit on the steal time of a valid run.
	MaxStealPercent = 1
	// MaxLagP99Ms is that on the generator's lag.
	MaxLagP99Ms = 2
)

// Summary is the output of a run. Scripts compare it between versions, so fields are only ever added.
type Summary struct {
	// OpsPerSecond counts the right answers that arrived within the measured time.
	OpsPerSecond float64 `json:"ops_per_second"`
	Percentiles
	Counts
	// IsValid is set if neither the steal time nor the generator's lag can have distorted the latencies.
	IsValid      bool    `json:"is_valid"`
	StealPercent float64 `json:"steal_percent"`
	// The lag is the generator's own part of the latency.
	LagP50Ms                  float64 `json:"lag_p50_ms"`
	LagP99Ms                  float64 `json:"lag_p99_ms"`
	LagP999Ms                 float64 `json:"lag_p999_ms"`
	GeneratorAllocationsPerOp float64 `json:"generator_allocations_per_op"`
	GeneratorGCCount          int64   `json:"generator_gc_count"`
	GeneratorCPUCores         float64 `json:"generator_cpu_cores"`
	GeneratorCPUUsPerOp       float64 `json:"generator_cpu_us_per_op"`
	ServerCPUCores            float64 `json:"server_cpu_cores,omitempty"`
	ServerCPUUsPerOp          float64 `json:"server_cpu_us_per_op,omitempty"`
	ServerRSSBytes            int64   `json:"server_rss_bytes,omitempty"`
	OperationCount            int64   `json:"operation_count"`
	ProcessCount              int     `json:"process_count"`
	// SentPacketsPerOp covers the generators' machines. If the servers run there too, it counts every packet.
	SentPacketsPerOp float64                 `json:"sent_packets_per_op,omitempty"`
	Stages           map[string]StageSummary `json:"stages"`
	// WorkerCount is below Settings.WorkerCount if the summary covers only some shards.
	WorkerCount     int        `json:"worker_count"`
	StartTime       time.Time  `json:"start_time"`
	DurationSeconds float64    `json:"duration_seconds"`
	SetupSeconds    float64    `json:"setup_seconds"`
	TTLSeconds      float64    `json:"ttl_seconds"`
	Settings        Settings   `json:"settings"`
	Intervals       []Interval `json:"intervals"`
}

// Percentiles describes the latency of the operations that were scheduled in one period.
type Percentiles struct {
	WriteP50Ms  float64 `json:"write_p50_ms"`
	WriteP99Ms  float64 `json:"write_p99_ms"`
	WriteP999Ms float64 `json:"write_p999_ms"`
	ReadP50Ms   float64 `json:"read_p50_ms"`
	ReadP99Ms   float64 `json:"read_p99_ms"`
	ReadP999Ms  float64 `json:"read_p999_ms"`
	MaxWaitMs   float64 `json:"max_wait_ms"`
}

// Interval is one point of the time series.
type Interval struct {
	// OffsetSeconds is the interval's start, counted from Summary.StartTime.
	OffsetSeconds float64 `json:"offset_seconds"`
	OpsPerSecond  float64 `json:"ops_per_second"`
	Percentiles
	FailureCount   int64 `json:"failure_count"`
	LeaseLossCount int64 `json:"lease_loss_count"`
}

// divide returns the quotient to three decimals, or 0 if the denominator is not positive.
func divide(numerator, denominator float64) float64 {
	if denominator <= 0 {
		return 0
	}
	return math.Round(1000*numerator/denominator) / 1000
}

func (l *latencies) getPercentiles() Percentiles {
	maxWait := toMilliseconds(l.MaxWait)
	get := func(h histogram, percentile float64) float64 {
		return min(h.getPercentileMilliseconds(percentile), maxWait)
	}
	return Percentiles{
		WriteP50Ms: get(l.Writes, 50), WriteP99Ms: get(l.Writes, 99), WriteP999Ms: get(l.Writes, 99.9),
		ReadP50Ms: get(l.Reads, 50), ReadP99Ms: get(l.Reads, 99), ReadP999Ms: get(l.Reads, 99.9), MaxWaitMs: maxWait,
	}
}

// Summarize computes the rates and percentiles.
func (m *Measurement) Summarize() Summary {
	s := Summary{
		Percentiles: m.getPercentiles(), Counts: m.Counts, Settings: m.Settings, ProcessCount: m.ProcessCount, StartTime: m.StartTime,
		LagP50Ms: m.Lag.getPercentileMilliseconds(50), LagP99Ms: m.Lag.getPercentileMilliseconds(99), ServerRSSBytes: m.ServerRSSBytes,
		LagP999Ms: m.Lag.getPercentileMilliseconds(99.9), GeneratorGCCount: m.GeneratorGCCount,
		DurationSeconds: divide(m.Duration.Seconds(), 1), SetupSeconds: divide(m.SetupDuration.Seconds(), 1),
		TTLSeconds: m.Settings.GetTTL().Seconds(), Intervals: make([]Interval, len(m.Intervals)),
	}
	for _, workers := range m.Workers {
		s.WorkerCount += workers.getLength()
	}
	for index := range m.Intervals {
		interval, offset := &m.Intervals[index], time.Duration(index)*m.Settings.Interval
		length := min(m.Settings.Interval, m.Settings.Duration-offset)
		s.OperationCount += interval.SuccessCount
		s.Intervals[index] = Interval{
			OffsetSeconds: offset.Seconds(), OpsPerSecond: divide(float64(interval.SuccessCount), length.Seconds()),
			Percentiles: interval.getPercentiles(), FailureCount: interval.FailureCount, LeaseLossCount: interval.LeaseLossCount,
		}
	}
	count, seconds := float64(s.OperationCount), m.Duration.Seconds()
	s.OpsPerSecond = divide(count, seconds)
	s.GeneratorCPUCores, s.GeneratorCPUUsPerOp = divide(m.GeneratorCPU.Seconds(), seconds), divide(m.GeneratorCPU.Seconds()*1e6, count)
	s.GeneratorAllocationsPerOp = divide(float64(m.GeneratorAllocationCount), count)
	s.ServerCPUCores, s.ServerCPUUsPerOp = divide(m.ServerCPU.Seconds(), seconds), divide(m.ServerCPU.Seconds()*1e6, count)
	s.SentPacketsPerOp, s.Stages = divide(float64(m.SentPacketCount), count), m.summarizeStages()
	s.StealPercent = divide(m.StealPercent, 1)
	s.IsValid = s.StealPercent < MaxStealPercent && s.LagP99Ms < MaxLagP99Ms
	return s
}

// WriteText writes the summary for a terminal, without the time series.
func (s *Summary) WriteText(output io.Writer) {
	settings := &s.Settings
	fmt.Fprintf(output, "profile     %s: %d leases with a TTL of %v, %d of %d workers, %d schedulers, seed %d\n", settings.Profile,
		settings.LeaseCount, settings.GetTTL(), s.WorkerCount, settings.WorkerCount, settings.SchedulerCount, settings.Seed)
	fmt.Fprintf(output, "throughput  %.0f ops/s of %.0f offered, for %g s\n", s.OpsPerSecond, settings.Rate, s.DurationSeconds)
	fmt.Fprintf(output, "writes      p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms\n", s.WriteP50Ms, s.WriteP99Ms, s.WriteP999Ms)
	fmt.Fprintf(output, "reads       p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms\n", s.ReadP50Ms, s.ReadP99Ms, s.ReadP999Ms)
	fmt.Fprintf(output, "max wait    %.3f ms\n", s.MaxWaitMs)
	fmt.Fprintf(output, "failures    %d errors, %d unknown, %d wrong, %d leases lost\n", s.ErrorCount, s.UnknownCount, s.WrongCount, s.LeaseLossCount)
	fmt.Fprintf(output, "generator   %d processes, %.2f cores, %.2f µs/op, %.3f allocations/op, %d collections, set-up %.1f s\n",
		s.ProcessCount, s.GeneratorCPUCores, s.GeneratorCPUUsPerOp, s.GeneratorAllocationsPerOp, s.GeneratorGCCount, s.SetupSeconds)
	fmt.Fprintf(output, "send lag    p50 %.3f ms, p99 %.3f ms, p99.9 %.3f ms\n", s.LagP50Ms, s.LagP99Ms, s.LagP999Ms)
	fmt.Fprintf(output, "valid       %v: steal time %.2f%%, expected under %d%%, and a lag p99 under %d ms\n",
		s.IsValid, s.StealPercent, MaxStealPercent, MaxLagP99Ms)
	if s.ServerRSSBytes != 0 {
		fmt.Fprintf(output, "servers     %.2f cores, %.2f µs/op, largest peak RSS %d MiB\n", s.ServerCPUCores, s.ServerCPUUsPerOp, s.ServerRSSBytes>>20)
	}
	if s.SentPacketsPerOp != 0 {
		fmt.Fprintf(output, "packets     %.2f/op sent by the generators' machines\n", s.SentPacketsPerOp)
	}
	s.writeStages(output)
	if s.FirstError != "" {
		fmt.Fprintf(output, "first error %s\n", s.FirstError)
	}
	if s.FirstWrongAnswer != "" {
		fmt.Fprintf(output, "first wrong %s\n", s.FirstWrongAnswer)
	}
}
