package cli

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/internal/harness/faulttest"
	"github.com/epochkv/epochkv/internal/harness/faulttest/child"
	"github.com/epochkv/epochkv/internal/harness/faulttest/report"
)

const (
	allScenarios = "all"
	// coresPerShortScenario sets the default of --parallel.
	coresPerShortScenario = 6
)

const verifyHelp = `Start a cluster of child processes on loopback, inject a scenario's faults under load, and check
what clients sent and received against every promise. It uses no existing cluster, and needs no privileges.
The scenarios at peak, such as zone-loss, run in network namespaces of their own instead.

The exit status is 1 unless violation_count is 0 and each run is valid. The figures are measurements, which depend on the machine.`

type verifyFlags struct {
	faulttest.Options
	names          []string
	listsOnly      bool
	reportPath     string
	parallelCount  int
	printsTimeline bool
	// coreSets holds the cores of the scenarios that need their own and can run at once.
	coreSets [][]int
}

// verifyOutput is the JSON output for several scenarios. For one, the output is its result.
type verifyOutput struct {
	ViolationCount int              `json:"violation_count"`
	Scenarios      []*report.Result `json:"scenarios"`
}

func newVerifyCommand(g *globals) *cobra.Command {
	var f verifyFlags
	command := &cobra.Command{
		Use:     "verify --scenario NAME",
		Short:   "Run fault scenarios on a cluster of its own, and check every promise",
		Long:    verifyHelp,
		Example: "  epochkv verify --scenario owner-pause --report report.html\n  epochkv verify --scenario all --short",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.run(g, command) },
	}
	flags := command.Flags()
	flags.StringSliceVar(&f.names, "scenario", nil, "names of the scenarios, or all")
	flags.BoolVar(&f.listsOnly, "list", false, "print the scenarios")
	flags.Uint64Var(&f.Seed, "seed", 0, "seed of the requests and the faults (default: random)")
	flags.BoolVar(&f.IsShort, "short", false, "use a smaller cluster, a lower load and fewer rounds")
	flags.BoolVar(&f.ExpectsKnownIssues, "expect-known-issues", false, "report the symptoms of a scenario's known issue, but count no violation for them")
	flags.StringVar(&f.reportPath, "report", "", "write an HTML report to this `file`")
	flags.BoolVar(&f.printsTimeline, "timeline", false, "also print the faults, and latency over time")
	flags.StringVar(&f.Executable, "binary", "", "run the servers, and bench's Go clients, from this epochkv `file` (default: this program)")
	flags.Float64Var(&f.Rate, "rate", 0, "operations per second of a scenario at peak (default: 75% of the measured capacity)")
	flags.BoolVar(&f.SearchesRate, "search", false, "find the highest rate at which a scenario at peak passes")
	flags.IntVar(&f.ZoneCoreCount, "zone-cores", faulttest.DefaultZoneCoreCount, "cores for the four nodes of each zone, in a full scenario at peak")
	flags.IntVar(&f.WorkerCount, "workers", 0, "workers of a scenario at peak, whose TTL then follows from the rate (default: up to 10,000)")
	flags.IntVar(&f.parallelCount, "parallel", 0, "scenarios to run at once (default: 1, or with --short one for each 6 cores)")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("scenario",
		cobra.FixedCompletions(append(listScenarioNames(), allScenarios), cobra.ShellCompDirectiveNoFileComp)))
	return command
}

// newVerifyChildCommand returns the command under which verify starts its servers.
func newVerifyChildCommand(g *globals) *cobra.Command {
	options := &child.Options{}
	command := &cobra.Command{Use: child.CommandName, Hidden: true}
	command.PersistentFlags().Var(options, child.OptionsFlag, "settings that the scenario has chosen")
	command.AddCommand(newNodeCommand(g, options.StartNode), newControllerCommand(g, options.StartController))
	return command
}

// newVerifyIsolatedCommand returns the command under which verify runs a cluster in network namespaces.
func newVerifyIsolatedCommand() *cobra.Command {
	return &cobra.Command{
		Use: faulttest.IsolatedCommandName, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return faulttest.ServeIsolatedRun(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func listScenarioNames() (names []string) {
	for _, scenario := range faulttest.ListScenarios() {
		names = append(names, scenario.Name)
	}
	return names
}

func (f *verifyFlags) run(g *globals, command *cobra.Command) error {
	if f.listsOnly {
		return g.printResult(command, faulttest.ListScenarios(), func(output io.Writer) {
			for _, scenario := range faulttest.ListScenarios() {
				fmt.Fprintf(output, "%-21s %s\n", scenario.Name, scenario.Summary)
			}
		})
	}
	scenarios, err := f.selectScenarios()
	if err != nil {
		return err
	}
	if err := f.validatePeakFlags(command, scenarios); err != nil {
		return err
	}
	if err := f.applyDefaults(command); err != nil {
		return err
	}
	scenarios, err = f.assignCores(command, scenarios)
	if err != nil {
		return err
	}
	// An empty report comes first, so that a bad path fails before the run.
	if err := f.writeReport(nil); err != nil {
		return err
	}
	total := f.runScenarios(g, command, scenarios)
	var result any = total
	if len(scenarios) == 1 && len(total.Scenarios) == 1 {
		result = total.Scenarios[0]
	}
	err = errors.Join(f.writeReport(total.Scenarios), g.printResult(command, result, func(io.Writer) {}), command.Context().Err())
	if total.ViolationCount > 0 {
		err = errors.Join(fmt.Errorf("violation_count is %d", total.ViolationCount), err)
	}
	for _, result := range total.Scenarios {
		if len(result.InvalidReasons) > 0 {
			err = errors.Join(err, fmt.Errorf("the run of %s is invalid: %s", result.Scenario, result.InvalidReasons[0]))
		}
	}
	return err
}

func (f *verifyFlags) selectScenarios() ([]faulttest.Scenario, error) {
	if len(f.names) == 0 {
		return nil, newUsageError("missing --scenario: --list prints the names")
	}
	for _, name := range f.names {
		if name != allScenarios && !slices.Contains(listScenarioNames(), name) {
			return nil, newUsageError("--scenario %.100q: expected all, or one of %v", name, listScenarioNames())
		}
	}
	return slices.DeleteFunc(faulttest.ListScenarios(), func(scenario faulttest.Scenario) bool {
		return !slices.Contains(f.names, scenario.Name) && (scenario.RunsOnlyByName(f.IsShort) || !slices.Contains(f.names, allScenarios))
	}), nil
}

func (f *verifyFlags) validatePeakFlags(command *cobra.Command, scenarios []faulttest.Scenario) error {
	const maxRate = 1e9
	hasRate := command.Flags().Changed("rate")
	if isInRange := f.Rate >= faulttest.MinPeakRate && f.Rate <= maxRate; hasRate && !isInRange {
		return newUsageError("--rate %v: expected %d to %.0f", f.Rate, faulttest.MinPeakRate, maxRate)
	}
	if f.ZoneCoreCount < 1 || f.ZoneCoreCount > faulttest.MaxZoneCoreCount {
		return newUsageError("--zone-cores %d: expected 1 to %d", f.ZoneCoreCount, faulttest.MaxZoneCoreCount)
	}
	if f.WorkerCount < 0 || f.WorkerCount > faulttest.MaxWorkerCount {
		return newUsageError("--workers %d: expected 1 to %d", f.WorkerCount, faulttest.MaxWorkerCount)
	}
	for _, scenario := range scenarios {
		if (hasRate || f.SearchesRate || f.WorkerCount > 0) && !scenario.IsAtPeak() {
			return newUsageError("--workers, --rate and --search need a scenario at peak, such as zone-loss, not %s", scenario.Name)
		}
	}
	return nil
}

// assignCores sets coreSets. It omits the scenarios that this machine cannot run, and fails for one that was named.
func (f *verifyFlags) assignCores(command *cobra.Command, scenarios []faulttest.Scenario) (runnable []faulttest.Scenario, _ error) {
	var splitErr error
	f.coreSets, splitErr = faulttest.SplitCores(f.parallelCount)
	for _, scenario := range scenarios {
		err := splitErr
		if err == nil {
			options := f.Options
			options.Cores = f.coreSets[0]
			err = scenario.CheckSupport(options)
		}
		switch {
		case err == nil || !scenario.NeedsCores():
			runnable = append(runnable, scenario)
		case slices.Contains(f.names, scenario.Name):
			return nil, fmt.Errorf("cannot run %s: %w", scenario.Name, err)
		default:
			command.PrintErrf("skipping %s: %v\n", scenario.Name, err)
		}
	}
	return runnable, nil
}

func (f *verifyFlags) applyDefaults(command *cobra.Command) error {
	if !command.Flags().Changed("seed") {
		f.Seed = uint64(rand.Uint32())
	}
	if !command.Flags().Changed("parallel") {
		if f.parallelCount = 1; f.IsShort {
			f.parallelCount = max(1, runtime.GOMAXPROCS(0)/coresPerShortScenario)
		}
	}
	if f.parallelCount < 1 {
		return newUsageError("--parallel %d: expected at least 1", f.parallelCount)
	}
	if f.parallelCount == 1 {
		f.Capacities = map[int]float64{}
	}
	return nil
}

// runScenarios prints each result as text when it is known. It starts no scenario after an interrupt.
func (f *verifyFlags) runScenarios(g *globals, command *cobra.Command, scenarios []faulttest.Scenario) verifyOutput {
	total := verifyOutput{Scenarios: make([]*report.Result, len(scenarios))}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(f.parallelCount)
	freeCores := make(chan []int, len(f.coreSets))
	for _, cores := range f.coreSets {
		freeCores <- cores
	}
	for index, scenario := range scenarios {
		// The scenarios that need their own cores are last, and start when all others have ended.
		if index == slices.IndexFunc(scenarios, faulttest.Scenario.NeedsCores) {
			_ = group.Wait() // The caller reports the interrupt.
		}
		group.Go(func() error {
			options := f.Options
			options.OnTrial = func(trial report.Trial) {
				mutex.Lock()
				defer mutex.Unlock()
				command.PrintErrf("%s: %v\n", scenario.Name, trial)
			}
			if scenario.NeedsCores() {
				options.Cores = <-freeCores
				defer func() { freeCores <- options.Cores }()
			}
			if err := command.Context().Err(); err != nil {
				return err
			}
			mutex.Lock()
			command.PrintErrf("running %s with seed %d\n", scenario.Name, f.Seed)
			mutex.Unlock()
			result := scenario.Run(command.Context(), options)
			mutex.Lock()
			defer mutex.Unlock()
			total.Scenarios[index], total.ViolationCount = result, total.ViolationCount+result.ViolationCount
			if g.output == outputText {
				result.WriteText(command.OutOrStdout())
			}
			if g.output == outputText && f.printsTimeline {
				result.WriteTimeline(command.OutOrStdout())
			}
			return nil
		})
	}
	_ = group.Wait() // The caller reports the interrupt.
	total.Scenarios = slices.DeleteFunc(total.Scenarios, func(result *report.Result) bool { return result == nil })
	return total
}

func (f *verifyFlags) writeReport(results []*report.Result) error {
	if f.reportPath == "" {
		return nil
	}
	file, err := os.Create(f.reportPath)
	if err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return errors.Join(report.WriteHTML(file, results), file.Close())
}
