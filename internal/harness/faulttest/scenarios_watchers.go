package faulttest

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/client"
)

const (
	watchersPerClient = 20
	// maxIdleWatcherCPUShare bounds the CPU time that idle watchers add to that of the main job.
	maxIdleWatcherCPUShare = 0.1
	// watcherSettleDuration keeps the start of the watches out of the measurement.
	watcherSettleDuration = 10 * time.Second
)

// idleWatchers is a set of Go clients, each of whose watchers has a prefix of its own.
type idleWatchers struct {
	clients    []*client.Client
	eventCount atomic.Int64
	// failureCount counts the watches that have ended.
	failureCount atomic.Int64
	lastFailure  atomic.Value
}

func formatIdlePrefix(clientIndex, watcherIndex int) string {
	return fmt.Sprintf("idle/%d/%d/", clientIndex, watcherIndex)
}

// visitClients calls action for all clients, a few at a time, until one fails or settleTimeout has passed.
func (w *idleWatchers) visitClients(ctx context.Context, action func(context.Context, int, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(128)
	for index, store := range w.clients {
		group.Go(func() error { return action(ctx, index, store) })
	}
	return group.Wait()
}

func (w *idleWatchers) startWatchers(r *run, clientCount int) {
	for range clientCount {
		store, err := client.New(client.Config{Endpoints: r.cluster.ListEndpoints()})
		r.requireNoError(err)
		w.clients = append(w.clients, store)
	}
	var startedCount atomic.Int64
	start := r.addEvent("start %d watchers in %d clients", clientCount*watchersPerClient, clientCount)
	err := w.visitClients(r.ctx, func(ctx context.Context, clientIndex int, store *client.Client) error {
		for index := range watchersPerClient {
			watcher, err := store.Watch(ctx, formatIdlePrefix(clientIndex, index), client.WatchOptions{Prefix: true})
			if err != nil {
				return err
			}
			startedCount.Add(1)
			r.tasks.Go(func() { w.countEvents(watcher) })
		}
		return nil
	})
	r.require(err == nil, "only %d of %d watchers started: %v", startedCount.Load(), clientCount*watchersPerClient, err)
	r.addDuration("start_of_watchers", r.readClock()-start)
}

func (w *idleWatchers) countEvents(watcher *client.Watcher) {
	events, err := watcher.Next(context.Background())
	for ; err == nil; events, err = watcher.Next(context.Background()) {
		w.eventCount.Add(int64(len(events)))
	}
	if !errors.Is(err, client.ErrClosed) {
		w.lastFailure.Store(err.Error())
		w.failureCount.Add(1)
	}
}

func (w *idleWatchers) closeClients() {
	for _, store := range w.clients {
		store.Close()
	}
}

// expectEvents writes to one prefix of each client, and expects exactly those events, and no end of any watch.
func (w *idleWatchers) expectEvents(r *run) {
	r.requireNoError(w.visitClients(r.ctx, func(ctx context.Context, index int, store *client.Client) error {
		_, err := store.Put(ctx, formatIdlePrefix(index, index%watchersPerClient)+"key", nil)
		return err
	}))
	expectedCount := int64(len(w.clients))
	r.waitUntil(requestTimeout, "the watchers' events", func() bool {
		return w.eventCount.Load()+w.failureCount.Load() >= expectedCount
	})
	r.expect(w.eventCount.Load() == expectedCount && w.failureCount.Load() == 0,
		"the watchers had %d events and %d failures, expected %d and none; the last failure was: %v",
		w.eventCount.Load(), w.failureCount.Load(), expectedCount, w.lastFailure.Load())
}

// measureNodeLoad returns the nodes' CPU time and responses for each second of the next duration.
func (r *run) measureNodeLoad(duration time.Duration) (coreCount, responseRate float64) {
	const counter = "epochkv_responses_total"
	responseCount := r.readNodeCounters()[counter]
	start, cpuTime := r.readClock(), r.readNodeUsage().CPU
	r.sleep(duration)
	seconds, cpuTime := (r.readClock() - start).Seconds(), r.readNodeUsage().CPU-cpuTime
	return cpuTime.Seconds() / seconds, (r.readNodeCounters()[counter] - responseCount) / seconds
}

func runIdleWatchers(r *run) {
	s := newFleetSetup()
	// On a saturated core, the nodes' CPU time could not rise.
	s.PartitionCount, s.nodeCoreCount = 512, 3
	f, clientCount, duration := r.startFleet(s), chooseForm(r, 200, 2000), chooseForm(r, 4*time.Second, 32*time.Second)
	mainJob := f.startJob(f.newJobSpec(chooseForm(r, 3000.0, 10_000), mainJobReadShare))
	coresBefore, responsesBefore := r.measureNodeLoad(duration)

	var watchers idleWatchers
	defer watchers.closeClients()
	watchers.startWatchers(r, clientCount)
	r.sleep(watcherSettleDuration)
	cores, responses := r.measureNodeLoad(duration)
	r.addFigure("node_cores_before", coresBefore)
	r.addFigure("node_cores_with_watchers", cores)
	r.addFigure("added_responses_per_second", responses-responsesBefore)
	// The short form runs on shared machines, where only the count is stable.
	r.expect(cores < (1+maxIdleWatcherCPUShare)*coresBefore || r.IsShort,
		"the watchers raised the nodes' CPU time from %.2f to %.2f cores, expected under %.0f%% more",
		coresBefore, cores, 100*maxIdleWatcherCPUShare)
	r.expect(responses-responsesBefore <= float64(clientCount*s.NodeCount),
		"the watchers added %.0f responses a second, expected at most one for each client and node", responses-responsesBefore)

	victim := r.listNodes()[0]
	killedAt := r.kill(victim)
	r.sleep(recoveryDelay)
	r.restart(victim)
	r.waitForSuccess(settleTimeout, r.checkStatus)
	watchers.expectEvents(r)
	mainJob.stop()
	r.addDuration("longest_wait_in_failover", mainJob.measure(period{killedAt, killedAt + recoveryDelay}).MaxWait)
}
