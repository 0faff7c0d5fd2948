package loadgen

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// ProcessorsPerSender is the part of GOMAXPROCS for each sending goroutine. That goroutine keeps its processor while it
// sleeps in the kernel, so timers and dials need another.
const ProcessorsPerSender = 2

// Config describes one process's part of a run.
type Config struct {
	Settings
	// Shard is the part of the run to generate. The zero value means all of it.
	Shard  Shard
	Driver Driver
	// History, if not nil, receives every operation, each holding interval, and a final read of every key written.
	// Its times count from the Unix epoch.
	History *history.Writer
}

// Generator generates the load of one process. Lease i belongs to worker i mod WorkerCount.
type Generator struct {
	config Config
	clock  clock
	// validity is the time for which a worker relies on a renewal.
	ttl, validity         time.Duration
	leaseData, recordData *dataset
	leaseKeys             keyTable
	popularity            zipf
	// leases covers the whole run.
	leases []lease
	// handles is nil except in PhaseHandles. The mutex of the lease with the same index guards each.
	handles             []*client.Lease
	workers, schedulers []Client
	senders             []*sender
	callPool            sync.Pool
	lossMutex           sync.Mutex
	lossTimes           []time.Duration
	// untimed counts the failures of the set-up's renewals and of the final read.
	untimed       tally
	setupDuration time.Duration
	// stopKeepAlive returns once the set-up's renewals have ended.
	stopKeepAlive func()
}

// Prepare creates the clients, stores the records and acquires the leases, which it keeps alive until Run.
// If it succeeds, the caller must call Close.
func Prepare(ctx context.Context, config Config) (*Generator, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if config.Shard == (Shard{}) {
		config.Shard = config.GetWholeShard()
	}
	g := newGenerator(config)
	if err := g.setUp(ctx); err != nil {
		g.Close()
		return nil, err
	}
	runtime.GC() // The set-up's garbage would otherwise be collected under load.
	g.setupDuration = time.Since(g.clock.origin)
	return g, nil
}

func newGenerator(config Config) *Generator {
	g := &Generator{
		config: config, clock: newClock(), ttl: config.GetTTL(), validity: client.GetLeaseValidity(config.GetTTL()),
		leaseData:     newDataset("lease", config.Seed, config.MinValueBytes, config.MaxValueBytes),
		recordData:    newDataset("record", config.Seed, config.RecordBytes, config.RecordBytes),
		popularity:    newZipf(config.LeaseCount, config.Skew),
		leases:        make([]lease, config.LeaseCount),
		stopKeepAlive: func() {},
	}
	g.leaseKeys = g.leaseData.buildKeyTable(config.LeaseCount)
	if config.RenewalPhase == PhaseHandles {
		g.handles = make([]*client.Lease, config.LeaseCount)
	}
	senderCount := config.ChooseSenderCount(config.Shard, runtime.GOMAXPROCS(0)/ProcessorsPerSender)
	for index := range senderCount {
		g.senders = append(g.senders, newSender(g, config.Shard.Split(index, senderCount)))
	}
	return g
}

// listLeases yields the indexes of the leases of workers, worker by worker.
func (g *Generator) listLeases(workers Range) iter.Seq[int] {
	return func(yield func(int) bool) {
		for worker := workers.First; worker < workers.End; worker++ {
			for index := worker; index < g.config.LeaseCount; index += g.config.WorkerCount {
				if !yield(index) {
					return
				}
			}
		}
	}
}

func (g *Generator) getClient(clientID int) Client {
	if clientID < g.config.WorkerCount {
		return g.workers[clientID-g.config.Shard.Workers.First]
	}
	return g.schedulers[clientID-g.config.WorkerCount-g.config.Shard.Schedulers.First]
}

// Run starts the warm-up at startAt, and returns once every operation has ended. It can be called once.
// If ctx ends, the load ends early, and the measurement covers the time until then.
func (g *Generator) Run(ctx context.Context, startAt time.Time) (*Measurement, error) {
	start := time.Duration(startAt.UnixNano())
	window := window{start: start + g.config.Warmup, end: start + g.config.Warmup + g.config.Duration, interval: g.config.Interval}
	var group sync.WaitGroup
	for _, l := range g.senders {
		l.recorder.setWindow(window)
		group.Go(func() { l.run(ctx, start, window.end) })
	}
	g.sleepUntil(ctx, start)
	g.stopKeepAlive()
	g.sleepUntil(ctx, window.start)
	costAtStart, stagesAtStart := readProcessCost(), readClientStages()
	g.sleepUntil(ctx, window.end)
	cost, loadEnd := readProcessCost(), min(g.clock.read(), window.end)
	cost.addCost(costAtStart, -1)
	group.Wait()
	stagesAtEnd := readClientStages()
	if loadEnd <= window.start {
		return nil, fmt.Errorf("stopped before the warm-up had ended: %w", context.Cause(ctx))
	}
	g.endAllHolds(loadEnd)
	if g.config.History != nil {
		g.readFinalState(context.WithoutCancel(ctx))
	}
	measurement := g.Measure()
	for _, lossTime := range g.getLossTimes() {
		offset := max(0, min(lossTime, loadEnd-1)-window.start)
		measurement.getInterval(int(offset/g.config.Interval)).LeaseLossCount++
	}
	measurement.Stages.AddProcess(stagesAtStart, stagesAtEnd)
	measurement.StartTime, measurement.Duration, measurement.GeneratorCost = time.Unix(0, int64(window.start)).UTC(), loadEnd-window.start, cost
	return measurement, nil
}

func (g *Generator) sleepUntil(ctx context.Context, instant time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(instant - g.clock.read()):
	}
}

// Measure returns the counts and latencies so far. It may be called during Run.
func (g *Generator) Measure() *Measurement {
	total := newMeasurement(g.config.Settings)
	total.Workers, total.ProcessCount, total.SetupDuration = []Range{g.config.Shard.Workers}, 1, g.setupDuration
	total.Counts = g.untimed.getCounts()
	total.LeaseLossCount = int64(len(g.getLossTimes()))
	for _, l := range g.senders {
		l.recorder.addTo(total)
	}
	return total
}

// Close closes the clients. The leases expire by themselves.
func (g *Generator) Close() error {
	g.stopKeepAlive()
	var errs []error
	for _, clients := range [][]Client{g.workers, g.schedulers} {
		for _, c := range clients {
			errs = append(errs, c.Close())
		}
	}
	for _, l := range g.senders {
		if l.poller != nil {
			l.poller.Close()
		}
	}
	return errors.Join(errs...)
}
