package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

const (
	// reservedFileCount is the part of the open-file limit that is not for the clients' connections.
	reservedFileCount = 200
	// StartDelay lets every process learn the start time before it.
	StartDelay = 100 * time.Millisecond
	// RunningMessage starts the line of the log that follows the set-up.
	RunningMessage = "running for"
	// gcPercent trades the generator's memory for fewer collections, which would show as the store's latency.
	gcPercent = 800
)

// Target is the store under test.
type Target struct {
	Driver loadgen.Driver
	// ConnectionsPerClient is the most connections that one client opens.
	ConnectionsPerClient int
	// UsesDatagrams is set if a client needs those connections only where UDP is blocked.
	UsesDatagrams bool
	// ChildArguments makes this program call RunChild with the same Driver.
	ChildArguments []string
	// MetricsURLs lists the nodes whose stages are measured, with MetricsClient.
	MetricsURLs   []string
	MetricsClient *http.Client
}

// Run runs plan, writes its files, and returns the merged measurement. It writes progress to log.
func Run(ctx context.Context, plan Plan, target Target, log io.Writer) (*loadgen.Measurement, error) {
	// A bad path or PID should fail before the run, not after it.
	for _, path := range []string{plan.ResultPath, plan.HistoryPath} {
		if path != "" {
			if err := os.WriteFile(path, nil, 0o666); err != nil {
				return nil, err
			}
		}
	}
	if _, err := ReadUsage(plan.ServerPIDs); err != nil {
		return nil, err
	}
	processCount, err := chooseProcessCount(&plan, target.ConnectionsPerClient, target.UsesDatagrams)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(log, "setting up %d clients in %d processes, with a lease TTL of %v\n", plan.Shard.GetClientCount(), processCount, plan.Settings.GetTTL())

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var counters *observer
	chooseStart := func() (time.Time, error) {
		start, err := plan.chooseStart()
		if err == nil {
			fmt.Fprintf(log, RunningMessage+" %v after a warm-up of %v\n", plan.Settings.Duration, plan.Settings.Warmup)
			counters = startObserver(ctx, &plan, &target, start.Add(plan.Settings.Warmup))
		}
		return start, err
	}
	var measurement *loadgen.Measurement
	if processCount == 1 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(loadgen.ProcessorsPerSender * runtime.GOMAXPROCS(0)))
		measurement, err = runProcess(ctx, plan, target.Driver, chooseStart)
	} else {
		measurement, err = runChildren(ctx, plan, processCount, target.ChildArguments, chooseStart)
	}
	if err != nil {
		return nil, err
	}
	counters.addTo(measurement, log)
	return measurement, writeResult(plan.ResultPath, measurement)
}

func (p *Plan) chooseStart() (time.Time, error) {
	earliest := time.Now().Add(StartDelay)
	if p.StartAt.IsZero() {
		return earliest, nil
	}
	if p.StartAt.Before(earliest) {
		return time.Time{}, fmt.Errorf("the set-up ended %v too late for --start-at", earliest.Sub(p.StartAt).Round(time.Millisecond))
	}
	return p.StartAt, nil
}

// countNeededProcesses returns the least number of processes whose connections stay within fileLimit.
func countNeededProcesses(plan *Plan, connectionsPerClient, fileLimit int) int {
	// A worker that only renews connects to its leases' members, and to a node that it asks for routes.
	const connectionsPerLease = 4
	connectionsPerWorker := connectionsPerClient
	if settings := &plan.Settings; settings.SchedulerCount > 0 && settings.RecordCount == 0 {
		connectionsPerWorker = min(connectionsPerClient, connectionsPerLease*(settings.LeaseCount/settings.WorkerCount+1))
	}
	workerCount := plan.Shard.GetWorkerCount()
	total := workerCount*connectionsPerWorker + (plan.Shard.GetClientCount()-workerCount)*connectionsPerClient
	// A process can get one worker and one scheduler more than the mean.
	perProcess := max(connectionsPerClient, fileLimit-reservedFileCount-connectionsPerWorker-connectionsPerClient)
	return (total + perProcess - 1) / perProcess
}

func chooseProcessCount(plan *Plan, connectionsPerClient int, usesDatagrams bool) (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the open-file limit: %w", err)
	}
	fileLimit := int(min(limit.Cur, math.MaxInt32))
	needed := countNeededProcesses(plan, connectionsPerClient, fileLimit)
	if usesDatagrams && needed > cmp.Or(plan.ProcessCount, runtime.GOMAXPROCS(0)) {
		connectionsPerClient = 2 // Its UDP socket, and the connection for its ticket
		needed = countNeededProcesses(plan, connectionsPerClient, fileLimit)
	}
	count, workerCount := plan.ProcessCount, plan.Shard.GetWorkerCount()
	if count == 0 {
		// A sender with a process and a core of its own never waits for another sender, and shares no memory with one.
		count = min(max(needed, plan.Settings.ChooseSenderCount(plan.Shard, runtime.GOMAXPROCS(0))), workerCount)
		// A few workers carry equal loads only if they divide evenly.
		for workerCount < 10*count && workerCount%count != 0 {
			count++
		}
	}
	if count < needed {
		return 0, fmt.Errorf("%d clients with %d connections each need %d processes under the open-file limit of %d, not %d",
			plan.Shard.GetClientCount(), connectionsPerClient, needed, limit.Cur, count)
	}
	return count, nil
}

// runProcess runs all of plan in this process. It calls getStart after the set-up.
func runProcess(ctx context.Context, plan Plan, driver loadgen.Driver, getStart func() (time.Time, error)) (_ *loadgen.Measurement, err error) {
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	config := loadgen.Config{Settings: plan.Settings, Shard: plan.Shard, Driver: driver}
	if plan.HistoryPath != "" {
		if config.History, err = history.Create(plan.HistoryPath); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, config.History.Close()) }()
	}
	generator, err := loadgen.Prepare(ctx, config)
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	start, err := getStart()
	if err != nil {
		return nil, err
	}
	if plan.CPUProfilePath != "" {
		file, err := os.Create(plan.CPUProfilePath)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	return generator.Run(ctx, start)
}

func writeResult(path string, measurement *loadgen.Measurement) error {
	if path == "" {
		return nil
	}
	data, err := json.Marshal(measurement)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o666)
}

// MergeResults merges the files that the shards of one run have written to their Plan.ResultPath.
func MergeResults(paths []string) (*loadgen.Measurement, error) {
	parts := make([]*loadgen.Measurement, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		parts[index] = &loadgen.Measurement{}
		if err := json.Unmarshal(data, parts[index]); err != nil {
			return nil, fmt.Errorf("%q is not a complete file from --result: %w", path, err)
		}
	}
	return loadgen.Merge(parts)
}
