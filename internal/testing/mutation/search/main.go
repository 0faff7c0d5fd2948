// Command search runs a fixed sequence of simulator runs, and prints the first kills as JSON.
// The mutation command builds it once for each mutant.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/testing/mutation/kill"
	"github.com/epochkv/epochkv/internal/testing/sim"
)

const (
	// randomRunsPerRound is the number of seeds of the random scenario for each seed of the directed ones.
	randomRunsPerRound = 25
	// followUpRunCount bounds the search for a wrong answer once an invariant has killed the mutant.
	// A single scenario gets ten further seeds.
	followUpRunCount = 300
	// runTimeout ends the search if a mutant keeps simulated time from advancing.
	runTimeout = time.Minute
)

var errTimeout = fmt.Errorf("the run took more than %v", runTimeout)

func main() {
	runCount := flag.Int("runs", 1000, "the length of the sequence")
	shardIndex := flag.Int("shard", 0, "the index of the first run")
	shardCount := flag.Int("shards", 1, "the distance between two runs")
	name := flag.String("scenario", "", "the only scenario of the sequence")
	flag.Parse()

	var result kill.Result
	scenarios := listRound()
	if *name != "" {
		scenarios = slices.DeleteFunc(sim.ListScenarios(), func(scenario sim.Scenario) bool { return scenario.Name != *name })
	}
	if len(scenarios) == 0 {
		log.Fatalf("-scenario %q names no scenario", *name)
	}
	seeds := map[string]uint64{}
	for index := 0; index < *runCount && result.Promise == nil; index++ {
		if result.Invariant != nil && index >= result.Invariant.RunCount+min(followUpRunCount, 10*len(scenarios)) {
			break
		}
		scenario := scenarios[index%len(scenarios)]
		seeds[scenario.Name]++
		run := kill.Failure{RunCount: index + 1, Scenario: scenario.Name, Seed: seeds[scenario.Name]}
		if index%*shardCount == *shardIndex && errors.Is(runScenario(scenario, run, &result), errTimeout) {
			break
		}
	}
	if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
		log.Fatal(err)
	}
}

// listRound returns the scenarios that the sequence repeats. It omits those that test only scale, load or availability, which are slow.
func listRound() (scenarios []sim.Scenario) {
	for _, scenario := range sim.ListScenarios() {
		switch scenario.Name {
		case "rack-loss", "hot-key", "overload", "reconnect-storm", "controller-outage", "unfair-flood", "slow-learner", "too-slow-learner",
			"outage-in-change", "provisional-without-quorum", "split-known-to-outsider", "unreachable-leader", "leader-without-commits", "faulty-minority",
			"slow-nodes-all",
			"drain-before-placement", "late-admin-attempt", "idle-watchers", "watch-beside-outage", "read-flood", "packet-flood", "cpu-starvation", "renewal-overload":
		case "random-replica-reads", "random-rollbacks":
			scenarios = append(scenarios, slices.Repeat([]sim.Scenario{scenario}, randomRunsPerRound/3)...)
		case "random":
			for range randomRunsPerRound {
				scenarios = append(scenarios, scenario)
			}
		default:
			scenarios = append(scenarios, scenario)
		}
	}
	return scenarios
}

// runScenario adds the failure of one run to result, and returns it. An invariant ends a run before a client
// can see a wrong answer, so from the first such failure on, runs go without the invariants.
func runScenario(scenario sim.Scenario, run kill.Failure, result *kill.Result) error {
	if result.Invariant == nil {
		err := runWithTimeout(scenario, run.Seed)
		if result.Add(run, err); result.Invariant == nil {
			return err
		}
	}
	err := runWithTimeout(scenario.WithoutInvariants(), run.Seed)
	result.Add(run, err)
	return err
}

func runWithTimeout(scenario sim.Scenario, seed uint64) error {
	done := make(chan error, 1)
	go func() { done <- sim.Run(scenario, seed, nil).Err }()
	select {
	case err := <-done:
		return err
	case <-time.After(runTimeout):
		return errTimeout
	}
}
