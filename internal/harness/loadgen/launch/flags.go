// Package launch runs a workload from a command line, in as many processes as it needs.
package launch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

// Flags holds the command line of a run.
type Flags struct {
	// settingFlags is the part of the flags that a workload file can set.
	settingFlags *pflag.FlagSet
	settings     loadgen.Settings
	plan         Plan
	workloadPath string
	shard        string
	startAt      string
}

// AddFlags adds the flags of a run to set.
func AddFlags(set *pflag.FlagSet) *Flags {
	f := &Flags{settings: loadgen.NewSettings(loadgen.ProfileFleet, loadgen.DefaultLeaseCount)}
	f.settingFlags = newSettingFlags(&f.settings)
	set.SortFlags = false
	set.AddFlagSet(f.settingFlags)
	set.StringVar(&f.workloadPath, "workload", "", "JSON `FILE` with any of the settings above, by flag name; the command line wins")
	set.StringVar(&f.plan.HistoryPath, "history", "", "record every operation and a final read in `FILE`")
	set.StringVar(&f.plan.ResultPath, "result", "", "write the histograms to `FILE`, for merging")
	set.IntVar(&f.plan.ProcessCount, "processes", 0, "generator processes (default: by the rate, the cores and the open-file limit)")
	set.StringVar(&f.shard, "shard", "", "generate part `I/N` of the load, from 0/N; needs --seed and --start-at")
	set.StringVar(&f.startAt, "start-at", "", "start the warm-up at `TIME`, in RFC 3339 or Unix seconds (default: after the set-up)")
	set.BoolVar(&f.plan.StoresRecordsOnly, "records-only", false, "store the --records, and exit")
	set.IntSliceVar(&f.plan.ServerPIDs, "server-pids", nil, "report the CPU time and memory of these local processes (Linux)")
	set.StringVar(&f.plan.CPUProfilePath, "cpu-profile", "", "write a CPU profile of the first generator process to `FILE`")
	return f
}

func newSettingFlags(s *loadgen.Settings) *pflag.FlagSet {
	set := pflag.NewFlagSet("workload", pflag.ContinueOnError)
	set.SortFlags = false
	set.StringVar(&s.Profile, "profile", s.Profile, "fleet (a client for each worker and scheduler) or batched (4 clients)")
	set.Float64Var(&s.Rate, "rate", s.Rate, "offered operations per second, over all shards")
	set.DurationVar(&s.Duration, "duration", s.Duration, "measured time")
	set.DurationVar(&s.Warmup, "warmup", s.Warmup, "time under load before the measurement")
	set.DurationVar(&s.Interval, "interval", s.Interval, "resolution of the time series")
	set.Uint64Var(&s.Seed, "seed", 0, "seed of the keys, values and schedule (default: a new one)")
	set.IntVar(&s.LeaseCount, "leases", s.LeaseCount, "number of leases")
	set.IntVar(&s.WorkerCount, "workers", 0, "clients that renew (default: fleet one for 60 leases, batched 4)")
	set.IntVar(&s.SchedulerCount, "schedulers", 0, "clients that read; with 0 the workers read (default: fleet one for 6000 leases, batched 0)")
	set.Float64Var(&s.ReadShare, "read-share", s.ReadShare, "share of the operations that are reads")
	set.Float64Var(&s.Skew, "skew", s.Skew, "Zipf exponent of the reads; 0 is uniform")
	set.IntVar(&s.MinValueBytes, "min-value-bytes", 0, "smallest lease value (default 128)")
	set.IntVar(&s.MaxValueBytes, "max-value-bytes", 0, "largest lease value (default: fleet 512, batched 128)")
	set.IntVar(&s.RecordCount, "records", s.RecordCount, "background records to store first")
	set.IntVar(&s.RecordBytes, "record-bytes", s.RecordBytes, "size of a background record")
	set.StringVar(&s.RenewalPhase, "renewal-phase", s.RenewalPhase,
		"spread (evenly), worker (each worker's leases at once), burst (all workers together) or handles (lease handles)")
	set.DurationVar(&s.BurstPeriod, "burst-period", s.BurstPeriod, "time between bursts")
	set.Float64Var(&s.BurstShare, "burst-share", s.BurstShare, "share of the burst period that a burst lasts")
	set.DurationVar(&s.TTL, "ttl", 0, "lease TTL (default: 20s, or four renewal periods if that is longer)")
	set.BoolVar(&s.StartsCold, "cold-start", false, "connect and acquire the leases in the first second of the load, not in the set-up")
	return set
}

// Plan describes one machine's part of a run.
type Plan struct {
	Settings loadgen.Settings
	Shard    loadgen.Shard
	// StartAt is zero for a start right after the set-up.
	StartAt time.Time
	// StoresRecordsOnly asks for loadgen.StoreRecords instead of Run.
	StoresRecordsOnly bool
	// ProcessCount is 0 for an automatic choice.
	ProcessCount int
	ServerPIDs   []int
	// Each path is empty if the file is not to be written.
	HistoryPath, ResultPath, CPUProfilePath string
}

// BuildPlan combines the parsed flags, the workload file and the profile's defaults. Every error is a usage error.
func (f *Flags) BuildPlan() (Plan, error) {
	if f.workloadPath != "" {
		if err := applyWorkloadFile(f.workloadPath, f.settingFlags); err != nil {
			return Plan{}, err
		}
	}
	plan := f.plan
	plan.Settings = f.getSettings()
	err := plan.Settings.Validate()
	if err != nil {
		return Plan{}, err
	}
	if plan.StartAt, err = parseStartTime(f.startAt); err != nil {
		return Plan{}, err
	}
	if plan.Shard, err = f.getShard(&plan.Settings); err != nil {
		return Plan{}, err
	}
	if plan.ProcessCount < 0 || plan.ProcessCount > plan.Shard.GetWorkerCount() {
		return Plan{}, fmt.Errorf("processes %d: expected 1 to the number of workers, %d", plan.ProcessCount, plan.Shard.GetWorkerCount())
	}
	return plan, nil
}

// getSettings fills in the defaults that depend on other settings.
func (f *Flags) getSettings() loadgen.Settings {
	s, isSet := f.settings, f.settingFlags.Changed
	defaults := loadgen.NewSettings(s.Profile, s.LeaseCount)
	if !isSet("workers") {
		s.WorkerCount = defaults.WorkerCount
	}
	if !isSet("schedulers") {
		s.SchedulerCount = defaults.SchedulerCount
	}
	if !isSet("max-value-bytes") {
		s.MaxValueBytes = max(defaults.MaxValueBytes, s.MinValueBytes)
	}
	if !isSet("min-value-bytes") {
		s.MinValueBytes = min(defaults.MinValueBytes, s.MaxValueBytes)
	}
	if !isSet("seed") {
		s.Seed = rand.Uint64()
	}
	return s
}

func (f *Flags) getShard(settings *loadgen.Settings) (loadgen.Shard, error) {
	if f.shard == "" {
		return settings.GetWholeShard(), nil
	}
	indexText, countText, _ := strings.Cut(f.shard, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count || count > settings.WorkerCount {
		return loadgen.Shard{}, fmt.Errorf("shard %q: expected I/N with I from 0 to N-1, and N at most the %d workers", f.shard, settings.WorkerCount)
	}
	if !f.settingFlags.Changed("seed") || f.startAt == "" && !f.plan.StoresRecordsOnly {
		return loadgen.Shard{}, errors.New("--shard needs the same --seed and --start-at on every machine")
	}
	return settings.GetWholeShard().Split(index, count), nil
}

func parseStartTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if seconds, secondsErr := strconv.ParseInt(text, 10, 64); secondsErr == nil {
		start = time.Unix(seconds, 0)
	} else if err != nil {
		return time.Time{}, fmt.Errorf("start-at %q: expected RFC 3339 or Unix seconds", text)
	}
	if wait := time.Until(start); wait < 0 || wait > 24*time.Hour {
		return time.Time{}, fmt.Errorf("start-at %q is %v: expected a time within the next 24 hours", text, start.UTC())
	}
	return start, nil
}
