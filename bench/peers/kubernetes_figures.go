package main

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/epochkv/epochkv/internal/harness/loadgen"
	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
)

// durationSet is safe for concurrent use.
type durationSet struct {
	mutex     sync.Mutex
	durations []time.Duration
}

func (s *durationSet) record(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durations = append(s.durations, duration)
}

func (s *durationSet) getSorted() []time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slices.Sort(s.durations)
	return s.durations
}

func (s *durationSet) getQuantileMs(quantile float64) float64 {
	sorted := s.getSorted()
	if len(sorted) == 0 {
		return 0
	}
	return roundToHundredths(sorted[int(quantile*float64(len(sorted)-1))].Seconds() * 1000)
}

func roundToHundredths(number float64) float64 { return math.Round(number*100) / 100 }

func raiseTo(highest *atomic.Int64, number int64) {
	for current := highest.Load(); number > current && !highest.CompareAndSwap(current, number); {
		current = highest.Load()
	}
}

// kubernetesFigures holds the times from an update's due time until its answer, its events and its start.
type kubernetesFigures struct {
	updates, events, lags durationSet
	// answerTimes holds the time of each answer within the measured time.
	answerTimes            durationSet
	errorCount, wrongCount atomic.Int64
}

func (f *kubernetesFigures) recordUpdate(dueAt, now, end time.Duration, err error) {
	if f.updates.record(now - dueAt); err != nil {
		f.errorCount.Add(1)
	} else if now <= end {
		f.answerTimes.record(now)
	}
}

type usageSample struct {
	servers, generator launch.Usage
	machine            procfs.Stat
}

// kubernetesSummary has the fields of a run's JSON that bench/run reads. The events take the place of the reads.
type kubernetesSummary struct {
	OpsPerSecond      float64 `json:"ops_per_second"`
	WriteP50Ms        float64 `json:"write_p50_ms"`
	WriteP99Ms        float64 `json:"write_p99_ms"`
	WriteP999Ms       float64 `json:"write_p999_ms"`
	ReadP50Ms         float64 `json:"read_p50_ms"`
	ReadP99Ms         float64 `json:"read_p99_ms"`
	ReadP999Ms        float64 `json:"read_p999_ms"`
	LongestGapMs      int64   `json:"longest_gap_ms"`
	ErrorCount        int64   `json:"error_count"`
	UnknownCount      int64   `json:"unknown_count"`
	LeaseLossCount    int64   `json:"lease_loss_count"`
	WrongCount        int64   `json:"wrong_count"`
	ServerCPUUsPerOp  float64 `json:"server_cpu_us_per_op"`
	ServerRSSBytes    int64   `json:"server_rss_bytes"`
	GeneratorCPUCores float64 `json:"generator_cpu_cores"`
	LagP99Ms          float64 `json:"lag_p99_ms"`
	StealPercent      float64 `json:"steal_percent"`
	IsValid           bool    `json:"is_valid"`
}

// summarize takes the samples from the start and the end of the measured duration.
func (f *kubernetesFigures) summarize(duration time.Duration, samples [2]usageSample) kubernetesSummary {
	answerTimes, first, last := f.answerTimes.getSorted(), samples[0], samples[1]
	s := kubernetesSummary{
		OpsPerSecond: math.Round(float64(len(answerTimes)) / duration.Seconds()),
		WriteP50Ms:   f.updates.getQuantileMs(0.5), WriteP99Ms: f.updates.getQuantileMs(0.99), WriteP999Ms: f.updates.getQuantileMs(0.999),
		ReadP50Ms: f.events.getQuantileMs(0.5), ReadP99Ms: f.events.getQuantileMs(0.99), ReadP999Ms: f.events.getQuantileMs(0.999),
		ErrorCount: f.errorCount.Load(), WrongCount: f.wrongCount.Load(), ServerRSSBytes: last.servers.PeakRSSBytes,
		ServerCPUUsPerOp:  roundToHundredths(float64(max(last.servers.CPU-first.servers.CPU, 0).Microseconds()) / float64(max(len(answerTimes), 1))),
		GeneratorCPUCores: roundToHundredths((last.generator.CPU - first.generator.CPU).Seconds() / duration.Seconds()),
		LagP99Ms:          f.lags.getQuantileMs(0.99),
		StealPercent:      roundToHundredths(launch.GetStealPercent(first.machine.CPUTotal, last.machine.CPUTotal)),
	}
	for index := 1; index < len(answerTimes); index++ {
		s.LongestGapMs = max(s.LongestGapMs, (answerTimes[index] - answerTimes[index-1]).Milliseconds())
	}
	s.IsValid = s.StealPercent < loadgen.MaxStealPercent && s.LagP99Ms < loadgen.MaxLagP99Ms
	return s
}
