// Command mutation shows that the tests can fail. It builds the simulator once for each mutant in mutants.go,
// with the go command's -overlay flag, and reports the check that kills the mutant. It changes no source file.
//
// It fails if a substitution does not match or compile, if a mutant survives, or if the unmodified code fails the same runs.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/internal/testing/mutation/kill"
)

type runner struct {
	rootDirectory, outputDirectory string
	maxRunCount, jobCount          int
	isVerbose                      bool
}

// outcome is what the tests made of one mutant.
type outcome struct {
	kill.Result
	// scriptViolation is the invariant that the mutant's script broke.
	scriptViolation string
	err             error
}

func main() {
	var r runner
	pattern := flag.String("mutants", "", "a regular expression that selects mutants by name")
	flag.IntVar(&r.maxRunCount, "runs", 2000, "the most simulator runs for one mutant")
	flag.IntVar(&r.jobCount, "jobs", runtime.GOMAXPROCS(0), "the number of processes at a time")
	flag.BoolVar(&r.isVerbose, "v", false, "print each mutant's failure messages")
	flag.Parse()
	if err := r.run(*pattern); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

func (r *runner) run(pattern string) error {
	selector, err := regexp.Compile(pattern)
	if err != nil {
		return fmt.Errorf("-mutants: %w", err)
	}
	mutants := slices.DeleteFunc(listMutants(), func(m mutant) bool { return !selector.MatchString(m.name) })
	if len(mutants) == 0 || r.jobCount < 1 || r.maxRunCount < 1 {
		return fmt.Errorf("%d mutants match %q, -jobs is %d and -runs is %d, expected at least 1 of each", len(mutants), pattern, r.jobCount, r.maxRunCount)
	}
	rootDirectory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return fmt.Errorf("find the module's directory: %w", err)
	}
	r.rootDirectory = strings.TrimSpace(string(rootDirectory))
	if err := checkSubstitutions(r.rootDirectory, listMutants()); err != nil {
		return err
	}
	if r.outputDirectory, err = os.MkdirTemp("", "mutation-"); err != nil {
		return err
	}
	defer os.RemoveAll(r.outputDirectory)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	unmodified, err := buildVariant(ctx, r.rootDirectory, r.outputDirectory, nil)
	if err != nil {
		return err
	}
	outcomes := make([]outcome, len(mutants))
	var group errgroup.Group
	group.SetLimit(r.jobCount)
	for index, m := range mutants {
		group.Go(func() error {
			outcomes[index].err = r.testMutant(ctx, m, &outcomes[index])
			return nil
		})
	}
	return errors.Join(group.Wait(), r.printOutcomes(mutants, outcomes), r.testUnmodified(ctx, unmodified, mutants, outcomes))
}

// testMutant fills in result, and returns an error unless every test that is meant to kill m does.
func (r *runner) testMutant(ctx context.Context, m mutant, result *outcome) error {
	v, err := buildVariant(ctx, r.rootDirectory, r.outputDirectory, m.substitutions)
	if err != nil {
		return err
	}
	if !m.isScriptOnly {
		if result.Result, err = v.runSimulator(ctx, m.scenario, r.maxRunCount, 0, 1); err != nil {
			return err
		}
	}
	if m.script != "" {
		if result.scriptViolation, err = v.runScripts(ctx, m.script); err != nil {
			return err
		}
		if result.scriptViolation == "" {
			return fmt.Errorf("script %s missed it", m.script)
		}
	}
	if !m.isScriptOnly && result.Promise == nil && result.Invariant == nil {
		return fmt.Errorf("%d simulator runs missed it", r.maxRunCount)
	}
	return nil
}

// printOutcomes prints a table, and returns the errors of all mutants.
func (r *runner) printOutcomes(mutants []mutant, outcomes []outcome) error {
	var failures []error
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MUTANT\tSIMULATOR: PROMISE\tSIMULATOR: INVARIANT\tSCRIPT")
	for index, o := range outcomes {
		fmt.Fprintf(table, "%s\t%v\t%v\t%s\n", mutants[index].name, o.Promise, o.Invariant, o.scriptViolation)
		if o.err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", mutants[index].name, o.err))
		}
		for _, failure := range []*kill.Failure{o.Promise, o.Invariant, o.Other} {
			if r.isVerbose && failure != nil {
				fmt.Printf("%s: %v: %s\n", mutants[index].name, failure, failure.Message)
			}
		}
	}
	return errors.Join(append(failures, table.Flush())...)
}

// testUnmodified requires that v passes the scripts, and every simulator run up to the last that killed a mutant.
func (r *runner) testUnmodified(ctx context.Context, v *variant, mutants []mutant, outcomes []outcome) error {
	runCounts := map[string]int{}
	for index, o := range outcomes {
		for _, found := range []*kill.Failure{o.Promise, o.Invariant} {
			if scenario := mutants[index].scenario; found != nil {
				runCounts[scenario] = max(runCounts[scenario], found.RunCount)
			}
		}
	}
	if violation, err := v.runScripts(ctx, ".*"); violation != "" || err != nil {
		return errors.Join(fmt.Errorf("the unmodified code fails the scripts: %s", violation), err)
	}
	var group errgroup.Group
	group.SetLimit(r.jobCount)
	totalRunCount := 0
	for scenario, runCount := range runCounts {
		totalRunCount += runCount
		shardCount := min(r.jobCount, runCount)
		for shardIndex := range shardCount {
			group.Go(func() error {
				result, err := v.runSimulator(ctx, scenario, runCount, shardIndex, shardCount)
				if failure := cmp.Or(result.Promise, result.Invariant, result.Other); failure != nil {
					return fmt.Errorf("the unmodified code fails %v: %s", failure, failure.Message)
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("The unmodified code passes the scripts and the same %d runs.\n", totalRunCount)
	return nil
}
