// Package faulttest runs fault scenarios on real processes, and checks what clients sent and received against every promise.
package faulttest

import (
	"context"
	"slices"
	"sync"

	"github.com/epochkv/epochkv/internal/harness/faulttest/report"
	"github.com/epochkv/epochkv/internal/harness/faulttest/zonenet"
)

// Scenario starts a cluster, injects faults under load, and asserts that they happened and had the expected result.
type Scenario struct {
	Name    string `json:"name"`
	Summary string `json:"summary"`
	run     func(*run)
}

// ListScenarios returns every scenario.
func ListScenarios() []Scenario {
	scenarios := slices.Concat(listLightScenarios(), listFleetScenarios())
	for _, s := range listPeakScenarios() {
		scenarios = append(scenarios, Scenario{Name: s.name, Summary: s.summary})
	}
	return scenarios
}

// NeedsCores reports whether the scenario needs Options.Cores for itself.
func (s Scenario) NeedsCores() bool {
	return !slices.ContainsFunc(listLightScenarios(), func(other Scenario) bool { return other.Name == s.Name })
}

// IsAtPeak reports whether the scenario runs in zones, and so obeys Options.Rate and Options.SearchesRate.
func (s Scenario) IsAtPeak() bool {
	_, exists := findPeakScenario(s.Name)
	return exists
}

// CheckSupport returns an error unless this machine can run the scenario with options.
func (s Scenario) CheckSupport(options Options) error {
	if !s.IsAtPeak() {
		return nil
	}
	if _, err := newPeakLayout(options); err != nil {
		return err
	}
	return zonenet.CheckSupport()
}

// RunsOnlyByName reports whether `--scenario all` omits a form of the scenario. That is a measurement, or takes too long for CI.
func (s Scenario) RunsOnlyByName(isShort bool) bool {
	return s.Name == "load-curve" || s.Name == "peak-capacity" || isShort && s.Name == "watched-zone-loss" ||
		isShort && s.IsAtPeak() && !slices.Contains([]string{"zone-loss", "fleet-reconnect", "fleet-cold-start"}, s.Name)
}

// listFleetScenarios returns the scenarios that call startFleet.
func listFleetScenarios() []Scenario {
	return []Scenario{
		{"read-flood", "reads raise the load from half of capacity to twice and four times it", newReadFloodScenario(interfaceNative)},
		{"read-flood-grpc", "the same through gRPC, beside Go clients that hold leases", newReadFloodScenario(interfaceGRPC)},
		{"read-flood-http", "the same through HTTP", newReadFloodScenario(interfaceHTTP)},
		{"load-curve", "read floods of six sizes, for a graph of goodput against offered load", runLoadCurve},
		{"node-return", "a node with 2,048 copies returns after 10 s, at 70% of capacity", runNodeReturn},
		{"cpu-starvation", "at 70% of capacity, every node gets a fifth of its CPU time for one TTL", runCPUStarvation},
		{"renewal-overload", "renewals are due at 1.5 times the rate that the cluster sustains", runRenewalOverload},
		{"reconnect-storm-fleet", "10,000 clients disconnect for 5 s, and return together", runFleetReconnectStorm},
		{"idle-watchers", "40,000 prefix watches that match nothing run beside the main job, and a node dies", runIdleWatchers},
		{"watched-zone-loss", "schedulers watch 600,000 renewing leases and the expiries of others, and a zone is lost", runWatchedZoneLoss},
	}
}

func listLightScenarios() []Scenario {
	return []Scenario{
		{"owner-kill", "the owner is killed, or loses power", runOwnerKill},
		{"owner-pause", "the owner pauses for 8 s with thousands of requests, and is sent more after its successor has written", runOwnerPause},
		{"rack-loss", "a rack and the controller's leader die silently while replicas lag", runRackLoss},
		{"lagging-survivor", "the owner dies while a replica lacks writes that a log holds, then writes that none holds", runLaggingSurvivor},
		{"split-move", "a busy partition moves and splits, then again with a participant killed or paused at each step", runSplitMove},
		{"hot-partition", "members fail, and the partition splits and moves, while all three serve its reads", runHotPartition},
		{"double-change", "two changes pass a lagging member, and the owner dies", runDoubleChange},
		{"empty-disk", "one of a write's two copies returns empty while the other is cut off", runEmptyDisk},
		{"old-disk", "one of a write's two copies returns with an earlier disk while the other is cut off", runOldDisk},
		{"controller-disk", "a controller member returns with an empty or earlier disk while the leader is paused", runControllerDisk},
		{"controller-loss", "two and then all three controller disks are emptied after moves and splits, and an owner dies", runControllerLoss},
		{"controller-rollback", "all controller members return with disks from before moves and splits, and an owner dies", runControllerRollback},
		{"power-loss", "some or all processes lose unsynced writes, also during a snapshot or a truncation", runPowerLoss},
		{"bad-disk", "a full disk, a failed fsync, and flipped bytes in a log and a snapshot", runBadDisk},
		{"stalled-disk", "the owner's fsync blocks for twice a lease's TTL", runStalledDisk},
		{"one-way-cut", "one-way, partial and flapping cuts around one member", runOneWayCut},
		{"address-swap", "members exchange addresses behind stale names, and another cluster's node takes one", runAddressSwap},
		{"controller-outage", "the controller has no majority", runControllerOutage},
		{"outage-in-change", "the nodes lose the controller in the middle of a handover, a move or a split", runOutageInChange},
		{"lost-reply", "a committed write's reply is lost, and the retry crosses a failover or a split", runLostReply},
		{"overload", "twice the sustainable load", runOverload},
		{"slow-learner", "a partition moves to a node whose disk is slower than the writes", runSlowLearner},
		{"slow-node", "one node delays its packets, pauses every second, or has a fifth of its CPU time; then all do", runSlowNode},
		{"reconnect-storm", "all clients disconnect for 5 s, and return together", runReconnectStorm},
		{"isolated-holder", "a holder's renewals are dropped or rejected while a contender waits", runIsolatedHolder},
		{"paused-waiter", "a waiting `epochkv lock` is paused beyond its TTL, and the lock is released", runPausedWaiter},
		{"slow-watcher", "watchers stop reading through writes, a failover and a split", runSlowWatcher},
		{"rolling-restart", "every process restarts gracefully, in turn", runRollingRestart},
		{"short-timeout", "the owner goes silent while clients repeat calls with timeouts of 20 to 200 ms", runShortTimeout},
		{"grow", "the cluster grows from 6 to 12 nodes", runGrow},
	}
}

// Options configures a run.
type Options struct {
	// Seed selects the requests and the faults. It cannot repeat their timing.
	Seed uint64
	// IsShort selects a smaller cluster, a lower load and fewer rounds. It relaxes only some limits on speed.
	IsShort bool
	// ExpectsKnownIssues makes the symptoms of the scenario's known issue expected failures instead of violations.
	ExpectsKnownIssues bool
	// Cores is a set from SplitCores, for a scenario that needs one.
	Cores []int
	// Executable, if not empty, replaces the running program for the servers, and for the Go clients of `epochkv bench`.
	Executable string
	// Rate, if not 0, replaces the load of a scenario at peak. It is in operations a second, and at least MinPeakRate.
	Rate float64
	// SearchesRate makes such a scenario search for the highest rate at which it passes, from that load.
	SearchesRate bool
	// ZoneCoreCount, if not 0, replaces DefaultZoneCoreCount in the full form of such a scenario.
	ZoneCoreCount int
	// WorkerCount, if not 0, replaces the number of workers in such a scenario. A TTL then spans four renewals at any rate.
	WorkerCount int
	// Capacities, if not nil, keeps the measured capacity of each count of zones for later runs, which must not be concurrent.
	Capacities map[int]float64
	// OnTrial, if not nil, is called after each run of a search for a rate.
	OnTrial func(report.Trial)
}

// Run runs the scenario. The running program must be epochkv, because the servers are its children.
// Every failure, the end of ctx included, is a violation in the result.
func (s Scenario) Run(ctx context.Context, options Options) *report.Result {
	if atPeak, exists := findPeakScenario(s.Name); exists {
		return runPeakScenario(ctx, atPeak, options)
	}
	r := newRun(ctx, s.Name, options)
	r.runScenario(s.run)
	return r.result
}

func (r *run) runScenario(scenario func(*run)) {
	runPhases(func() { scenario(r); r.checkRecovery() }, r.checkHistory, r.close)
}

// runPhases gives each phase a goroutine, which a failed requirement ends.
func runPhases(phases ...func()) {
	for _, phase := range phases {
		var tasks sync.WaitGroup
		tasks.Go(phase)
		tasks.Wait()
	}
}
