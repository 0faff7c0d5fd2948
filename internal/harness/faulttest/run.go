package faulttest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/harness/faulttest/report"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

const (
	// maxOutage is the longest time for which a failover may delay or reject a request.
	maxOutage = 10 * time.Second
	// requestTimeout exceeds maxOutage, so that a late answer is still recorded.
	requestTimeout = 30 * time.Second
	// settleTimeout bounds the waits that no promise bounds, such as for a restart or a repair.
	settleTimeout = 2 * time.Minute
	pollInterval  = 10 * time.Millisecond
)

// run is one execution of a Scenario.
type run struct {
	Options
	// ctx ends when the run closes. tasks holds every goroutine that the run has started.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// random belongs to the scenario's goroutine.
	random *rand.Rand

	setup    setup
	network  *faultnet.Network
	observer *observer
	cluster  *localcluster.Cluster
	recorder *recorder
	// At most one of load and fleet is set.
	load  *load
	fleet *fleet
	// peak is set beside fleet in a scenario with zones.
	peak *peak
	// expectedSymptoms are expected failures instead of violations.
	expectedSymptoms symptoms
	// probe sends the scenario's own requests.
	probe *caller
	// checkedOperations is the history of load, once checkHistory has run.
	checkedOperations []history.Operation

	// mutex guards the remaining fields.
	mutex     sync.Mutex
	result    *report.Result
	processes map[string]processState
	clients   []*client.Client
}

func newRun(ctx context.Context, name string, options Options) *run {
	r := &run{
		Options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), recorder: newRecorder(), processes: map[string]processState{},
		result: &report.Result{Scenario: name, Seed: options.Seed, IsShort: options.IsShort, Violations: []report.Violation{}},
	}
	r.expectedSymptoms = r.getKnownSymptoms()
	r.result.ExpectsFailure = r.expectedSymptoms != 0
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.observer = &observer{addFailure: r.addFailure}
	r.network = faultnet.New(r.observer.observeEnvelope)
	return r
}

// chooseForm returns the value for the run's form.
func chooseForm[T any](r *run, short, full T) T {
	if r.IsShort {
		return short
	}
	return full
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (r *run) readClock() time.Duration { return r.recorder.readClock() }

// addFailure fails the run, which goes on. Any goroutine may call it.
func (r *run) addFailure(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.AddFailure(fmt.Sprintf("at %.2f s: ", r.readClock().Seconds()) + fmt.Sprintf(format, arguments...))
}

// expect calls addFailure unless condition holds.
func (r *run) expect(condition bool, format string, arguments ...any) {
	if !condition {
		r.addFailure(format, arguments...)
	}
}

// require is like expect, but a failure also ends the calling goroutine.
func (r *run) require(condition bool, format string, arguments ...any) {
	if r.expect(condition, format, arguments...); !condition {
		runtime.Goexit()
	}
}

func (r *run) requireNoError(err error) { r.require(err == nil, "%v", err) }

// addEvent records a fault for the report, and returns its time.
func (r *run) addEvent(format string, arguments ...any) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.readClock()
	r.result.Events = append(r.result.Events, report.Event{At: now, Description: fmt.Sprintf(format, arguments...)})
	return now
}

func (r *run) addFigure(name string, value float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Figures = append(r.result.Figures, report.Figure{Name: name, Value: value})
}

func (r *run) addCount(name string, count int) { r.addFigure(name, float64(count)) }

func (r *run) addDuration(name string, duration time.Duration) {
	r.addFigure(name+"_ms", 1000*duration.Seconds())
}

// addLoadAverage records how busy the machine was, on a system that says so.
func (r *run) addLoadAverage() {
	content, _ := os.ReadFile("/proc/loadavg")
	field, _, _ := strings.Cut(string(content), " ")
	if average, err := strconv.ParseFloat(field, 64); err == nil {
		r.addFigure("machine_load_average", average)
	}
}

// sleepContext returns false if ctx ends first.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func (r *run) sleep(duration time.Duration) {
	r.require(sleepContext(r.ctx, duration), "the run was interrupted")
}

// waitUntil requires that isDone becomes true within timeout. description names what it waits for.
func (r *run) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	r.waitForSuccess(timeout, func() error {
		if isDone() {
			return nil
		}
		return fmt.Errorf("waiting for %s", description)
	})
}

// waitForSuccess requires that check returns nil within timeout.
func (r *run) waitForSuccess(timeout time.Duration, check func() error) {
	var err error
	hasSucceeded := r.waitWithin(timeout, func() bool {
		err = check()
		return err == nil
	})
	r.require(hasSucceeded, "timeout after %v: %v", timeout, err)
}

// waitWithin returns true once isDone does, or false after timeout.
func (r *run) waitWithin(timeout time.Duration, isDone func() bool) bool {
	for start := time.Now(); !isDone(); r.sleep(min(pollInterval+time.Since(start)/50, 10*pollInterval)) {
		if time.Since(start) >= timeout {
			return false
		}
	}
	return true
}

// close stops everything that the run has started.
func (r *run) close() {
	r.cancel()
	if r.cluster != nil {
		if r.hasFailed() {
			r.saveLogs()
		}
		err := r.cluster.Stop()
		r.expect(err == nil, "stopping the cluster: %v", err)
	}
	for _, c := range r.clients {
		c.Close()
	}
	r.network.Close()
	r.tasks.Wait()
	if r.peak != nil {
		r.peak.zones.Close()
	}
	if counts := &r.network.Datagrams; counts.Received.Load() > 0 {
		r.addCount("datagrams", int(counts.Received.Load()))
		r.addCount("datagrams_lost", int(counts.Lost.Load()))
	}
	r.result.Duration = r.readClock()
}

func (r *run) hasFailed() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.result.ViolationCount > 0
}
