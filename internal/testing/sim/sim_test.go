// A simulation has one thread, so the race detector would only slow it tenfold.
//go:build !race

package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"testing"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "the first seed")
	seedCount     = flag.Uint64("seeds", 0, "the number of seeds for each scenario; 0 selects a short set")
	printsTrace   = flag.Bool("events", false, "print the faults, epochs, operations and logs of each run")
	usesDatagrams = flag.Bool("datagrams", false, "let the clients of every scenario use the datagram path")
	printsCounts  = flag.Bool("counts", false, "print the counts of events and rare paths")
)

// maxFailureCount ends a scenario's runs early, since one bug can fail most seeds.
const maxFailureCount = 20

// skipOnFewCores keeps the package within go test's default timeout. It must precede an xfail mark.
func skipOnFewCores(t *testing.T) {
	const minCoreCount = 4
	if coreCount := runtime.GOMAXPROCS(0); coreCount < minCoreCount && *seedCount == 0 {
		t.Skipf("GOMAXPROCS is %d: a simulation of a busy cluster needs %d, or -seeds", coreCount, minCoreCount)
	}
}

func runSeeds(t *testing.T, scenario Scenario, count uint64) Counters {
	var trace io.Writer
	if *printsTrace {
		trace = os.Stdout
	}
	if *usesDatagrams {
		scenario = scenario.WithDatagrams()
	}
	counters, failureCount := Counters{}, 0
	for seed := *firstSeed; seed < *firstSeed+count && failureCount < maxFailureCount; seed++ {
		result := Run(scenario, seed, trace)
		if result.Err != nil {
			failureCount++
			t.Errorf("seed %d failed %v\nreplay: go test ./internal/testing/sim -v -run 'TestScenarios/^%s$' -seed %d -seeds 1 -events", seed, result.Err, scenario.Name, seed)
			continue
		}
		counters.Merge(result.Counters)
		counters.add("passed."+scenario.Name, 1)
	}
	return counters
}

// getShortSeedCount keeps the default run within about 30 seconds of processor time.
func getShortSeedCount(scenario Scenario) uint64 {
	switch scenario.Name {
	case "random":
		return 250
	case "overload", "random-replica-reads", "random-datagrams", "random-rollbacks":
		return 50
	case "random-rollbacks-with-disk-loss":
		return 25
	case "rack-loss", "slow-node-starved", "slow-node-bursts", "slow-nodes-all", "read-flood", "packet-flood", "cpu-starvation", "renewal-overload":
		return 1
	default:
		return 4
	}
}

// requireRarePaths fails if the faults have stopped reaching a path that they exist to test.
func requireRarePaths(t *testing.T, counters Counters) {
	for _, name := range []string{
		"replication.SealsByAll", "replication.SealsByOwner", "replication.SealsByDeclaration", "replication.Fetches",
		"replication.Stalls", "replication.Truncations", "node.SnapshotsInstalled", "node.Forks", "strands.delays", "node.Deletions",
		"node.MarkerRestarts", "node.DamagedLogs", "node.DamagedCopies", "node.RelayedRequests", "node.ProvisionalEpochs",
		"controller.InstalledSnapshotCount", "replication.ArchiveBytesLoaded", "replication.SealsByExclusion",
		"disk.crashes_in_recovery", "client.received.STATUS_IN_DOUBT", "history.resolved_as.ok", "lease.losses", "watch.history_losses",
	} {
		if counters[name] == 0 {
			t.Errorf("counter %s is 0, expected more", name)
		}
	}
}

// printCounters prints the lines that run-seeds.sh adds up.
func printCounters(counters Counters) {
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		fmt.Printf("count\t%s\t%d\n", name, counters[name])
	}
}

func TestScenarios(t *testing.T) {
	for _, scenario := range ListScenarios() {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			counters := runSeeds(t, scenario, cmp.Or(*seedCount, getShortSeedCount(scenario)))
			if *seedCount == 0 && scenario.Name == "random" {
				requireRarePaths(t, counters)
			}
			if *seedCount == 0 && scenario.Name == "random-datagrams" && counters["datagram.evictions"] == 0 {
				t.Error("no lost packet was repeated on a stream")
			}
			if *printsCounts {
				printCounters(counters)
			}
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	scenario, seeds := ListScenarios()[0], map[uint64]uint64{}
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*seedCount, 20); seed++ {
		// The trace must not change the run either.
		first, second := Run(scenario, seed, nil), Run(scenario, seed, io.Discard)
		if first.TraceHash != second.TraceHash || !maps.Equal(first.Counters, second.Counters) {
			t.Errorf("seed %d: trace hashes %x and %x, expected equal hashes and counters", seed, first.TraceHash, second.TraceHash)
		}
		if other := loadOrStore(seeds, first.TraceHash, seed); other != seed {
			t.Errorf("seeds %d and %d have the same trace hash", other, seed)
		}
	}
}
