// Package sim runs the production nodes, controller members and client core on a simulated network, disks and clocks,
// injects faults, and checks every promise. A seed determines a run completely. docs/internals/simulator.md explains its use.
package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// Result describes a run.
type Result struct {
	// Err is the first violation, or nil.
	Err error
	// TraceHash is a hash of every message that a server received, and of its time.
	TraceHash uint64
	Counters  Counters
}

// Run runs scenario with seed. If trace is not nil, it receives the faults, the epochs and all processes' logs.
func Run(scenario Scenario, seed uint64, trace io.Writer) (result Result) {
	s := newSimulation(seed, trace)
	defer func() {
		result = Result{TraceHash: s.traceHash, Counters: s.counters}
		switch cause := recover().(type) {
		case nil:
		case violation:
			result.Err = fmt.Errorf("at %v: %s", s.now, cause)
		default:
			result.Err = fmt.Errorf("at %v: panic: %v\n%s", s.now, cause, debug.Stack())
		}
	}()
	s.config = s.drawBaseConfig()
	scenario.run(s)
	s.finish()
	return result
}

// simulation is the state of one run.
type simulation struct {
	scheduler
	config    config
	trace     io.Writer
	traceHash uint64
	counters  Counters

	// machines holds controllers and nodes, retired ones included.
	machines, controllers, nodes []*machine
	machinesByAddress            map[string]*machine
	clients                      []*client
	observer                     *observer
	operator                     *operator
	recorder                     *recorder
	receiveBuffer                []byte

	names
	load
	datagramConfig
	// isUnrestricted removes the random scenario's bounds on its load, and makes anyNodeAddress a last resort.
	isUnrestricted bool
	// isHealed ends all faults.
	isHealed bool
	// toleratesLostIncarnations permits the exit of a node whose peers know a later, lost incarnation. It then starts again.
	toleratesLostIncarnations bool
}

func newSimulation(seed uint64, trace io.Writer) *simulation {
	s := &simulation{
		scheduler:         scheduler{random: rand.New(rand.NewPCG(seed, 0))},
		trace:             trace,
		counters:          Counters{},
		machinesByAddress: map[string]*machine{},
	}
	s.observer, s.operator, s.recorder = newObserver(s), newOperator(s), newRecorder(s)
	return s
}

// violation is the panic value that ends a failed run.
type violation string

func (s *simulation) fail(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (s *simulation) require(condition bool, format string, arguments ...any) {
	if !condition {
		s.fail(format, arguments...)
	}
}

// waitUntil runs the simulation until isDone returns true, and fails if that takes longer than timeout.
// It polls, so isDone may be expensive.
func (s *simulation) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	const pollInterval = 20 * time.Millisecond
	for deadline := s.now + timeout; !isDone(); s.runFor(pollInterval) {
		if s.now >= deadline {
			s.fail("no progress: waited %v for %s\n%s", timeout, description, s.describeCluster())
		}
	}
}

func (s *simulation) log(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// logHandler sends a process's log to the trace. Processes log errors only for states that the faults must not cause.
type logHandler struct {
	simulation *simulation
	name       string
}

func (s *simulation) newLogger(name string) *slog.Logger {
	return slog.New(logHandler{s, name})
}

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelError || h.simulation.trace != nil
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	line := h.name + ": " + record.Message
	record.Attrs(func(attribute slog.Attr) bool {
		line += " " + attribute.String()
		return true
	})
	h.simulation.log("%s", line)
	isExpected := h.simulation.observer.isRolledBack() && h.simulation.machinesByAddress[h.name+":1"].isController
	h.simulation.require(record.Level < slog.LevelError || isExpected, "error logged by %s", line)
	return nil
}

func (h logHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h logHandler) WithGroup(string) slog.Handler { return h }
