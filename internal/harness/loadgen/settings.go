// Package loadgen generates the main job: workers renew leases and schedulers read them.
//
// The load is open loop: every operation has a scheduled time, from which its latency counts. Every answer is checked.
package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

// The profiles.
const (
	// ProfileFleet gives every worker and scheduler its own client.
	ProfileFleet = "fleet"
	// ProfileBatched sends everything through four clients.
	ProfileBatched = "batched"
)

// The renewal phases.
const (
	// PhaseSpread spaces all renewals evenly.
	PhaseSpread = "spread"
	// PhaseWorker makes each worker renew all its leases at once.
	PhaseWorker = "worker"
	// PhaseBurst sends each burst period's renewals in the first part of it.
	PhaseBurst = "burst"
	// PhaseHandles leaves the renewals to the client's lease handles. They are neither timed, counted nor recorded.
	PhaseHandles = "handles"
)

const (
	// DefaultLeaseCount is the number of leases in both profiles.
	DefaultLeaseCount  = 600_000
	leasesPerWorker    = 60
	leasesPerScheduler = 6000
	maxItemCount       = 99_999_999
	maxIntervalCount   = 100_000
	maxRate            = 1e9
	coldStartSpread    = time.Second
)

// Settings describes a whole run, over all its processes and machines. Durations are nanoseconds in JSON.
type Settings struct {
	Profile string `json:"profile"`
	// Rate is the offered operations per second, and ReadShare the part of them that are reads.
	Rate      float64 `json:"rate"`
	ReadShare float64 `json:"read_share"`
	// Duration is measured, and follows Warmup.
	Duration time.Duration `json:"duration_ns"`
	Warmup   time.Duration `json:"warmup_ns"`
	// Interval is the resolution of the time series.
	Interval time.Duration `json:"interval_ns"`
	// Seed determines the keys, the values and the schedule.
	Seed        uint64 `json:"seed,string"`
	LeaseCount  int    `json:"leases"`
	WorkerCount int    `json:"workers"`
	// SchedulerCount is the number of clients that read. With 0, the workers' clients read.
	SchedulerCount int `json:"schedulers"`
	MinValueBytes  int `json:"min_value_bytes"`
	MaxValueBytes  int `json:"max_value_bytes"`
	// Skew is the Zipf exponent of the reads. 0 is uniform.
	Skew float64 `json:"skew"`
	// RecordCount records of RecordBytes each are stored before the load, which does not touch them.
	RecordCount  int           `json:"records"`
	RecordBytes  int           `json:"record_bytes"`
	RenewalPhase string        `json:"renewal_phase"`
	BurstPeriod  time.Duration `json:"burst_period_ns"`
	BurstShare   float64       `json:"burst_share"`
	// TTL is the leases' time to live. With 0, GetTTL chooses it.
	TTL time.Duration `json:"ttl_ns"`
	// StartsCold makes the workers connect and acquire their leases within the load's first coldStartSpread, not in the set-up.
	StartsCold bool `json:"cold_start,omitempty"`
}

// NewSettings returns the settings of profile, scaled to leaseCount leases. The caller sets Seed.
func NewSettings(profile string, leaseCount int) Settings {
	settings := Settings{
		Profile: profile, Rate: 10_000, ReadShare: 400.0 / 520, Duration: time.Minute, Warmup: 2 * time.Second, Interval: time.Second,
		LeaseCount: leaseCount, WorkerCount: max(1, leaseCount/leasesPerWorker), SchedulerCount: max(1, leaseCount/leasesPerScheduler),
		MinValueBytes: 128, MaxValueBytes: 512, Skew: 0.99, RecordBytes: 2048,
		RenewalPhase: PhaseSpread, BurstPeriod: time.Second, BurstShare: 0.2,
	}
	if profile == ProfileBatched {
		settings.WorkerCount, settings.SchedulerCount, settings.MaxValueBytes = max(1, min(4, leaseCount)), 0, 128
	}
	return settings
}

// Validate returns an error that names the first setting out of range, by its flag.
func (s *Settings) Validate() error {
	if s.Profile != ProfileFleet && s.Profile != ProfileBatched {
		return fmt.Errorf("profile %q: expected fleet or batched", s.Profile)
	}
	if !slices.Contains([]string{PhaseSpread, PhaseWorker, PhaseBurst, PhaseHandles}, s.RenewalPhase) {
		return fmt.Errorf("renewal-phase %q: expected spread, worker, burst or handles", s.RenewalPhase)
	}
	if s.StartsCold && s.RenewalPhase == PhaseHandles {
		return errors.New("cold-start excludes renewal-phase handles")
	}
	err := cmp.Or(
		checkRange("rate", s.Rate, 0.001, maxRate),
		checkRange("read-share", s.ReadShare, 0, 1),
		checkRange("duration", s.Duration, time.Millisecond, 24*time.Hour),
		checkRange("warmup", s.Warmup, 0, time.Hour),
		checkRange("interval", s.Interval, max(time.Millisecond, s.Duration/maxIntervalCount), 24*time.Hour),
		checkRange("leases", s.LeaseCount, 1, maxItemCount),
		checkRange("workers", s.WorkerCount, 1, s.LeaseCount),
		checkRange("schedulers", s.SchedulerCount, 0, maxItemCount),
		checkRange("min-value-bytes", s.MinValueBytes, valueHeaderBytes, api.MaxValueBytes),
		checkRange("max-value-bytes", s.MaxValueBytes, s.MinValueBytes, api.MaxValueBytes),
		checkRange("skew", s.Skew, 0, 10),
		checkRange("records", s.RecordCount, 0, maxItemCount),
		checkRange("record-bytes", s.RecordBytes, valueHeaderBytes, api.MaxValueBytes),
		checkRange("burst-period", s.BurstPeriod, time.Millisecond, time.Hour),
		checkRange("burst-share", s.BurstShare, 0, 1),
	)
	if err != nil || s.TTL == 0 {
		return err
	}
	if gap := s.getRenewalGap(); s.TTL < 2*gap {
		return fmt.Errorf("ttl %v is below twice the %v between a lease's renewals: raise ttl or rate, or lower leases", s.TTL, gap)
	}
	return checkRange("ttl", s.TTL, api.MinTTL, api.MaxTTL)
}

func checkRange[T cmp.Ordered](name string, value, lowest, highest T) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%s %v: expected %v to %v", name, value, lowest, highest)
}

// getRenewalGap returns the longest time for which the load leaves a lease without a renewal.
func (s *Settings) getRenewalGap() time.Duration {
	seconds := float64(s.LeaseCount) / (s.Rate * (1 - s.ReadShare))
	if s.RenewalPhase == PhaseBurst {
		seconds += s.BurstPeriod.Seconds()
	}
	return time.Duration(min(seconds, (s.Warmup+s.Duration).Seconds()) * float64(time.Second)).Round(time.Millisecond)
}

// GetTTL returns TTL if it is set. Otherwise it returns the default TTL, or four renewal periods if that is longer.
func (s *Settings) GetTTL() time.Duration {
	return cmp.Or(s.TTL, max(api.DefaultTTL, 4*s.getRenewalGap()))
}

// Range is the indexes from First up to, but not including, End.
type Range struct {
	First int `json:"first"`
	End   int `json:"end"`
}

func (r Range) getLength() int { return r.End - r.First }

func (r Range) split(index, count int) Range {
	return Range{First: r.First + r.getLength()*index/count, End: r.First + r.getLength()*(index+1)/count}
}

// Shard is the part of a run that one process or machine generates.
type Shard struct {
	Workers, Schedulers, Records Range
}

// GetWholeShard returns the shard that is the whole run.
func (s *Settings) GetWholeShard() Shard {
	return Shard{Workers: Range{End: s.WorkerCount}, Schedulers: Range{End: s.SchedulerCount}, Records: Range{End: s.RecordCount}}
}

// Split returns part index of count. count must not exceed GetWorkerCount.
func (s Shard) Split(index, count int) Shard {
	return Shard{s.Workers.split(index, count), s.Schedulers.split(index, count), s.Records.split(index, count)}
}

// GetWorkerCount returns the number of the shard's workers.
func (s Shard) GetWorkerCount() int { return s.Workers.getLength() }

// GetClientCount returns the number of the shard's workers and schedulers.
func (s Shard) GetClientCount() int { return s.Workers.getLength() + s.Schedulers.getLength() }
