package cli

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/harness/history"
)

const checkHelp = `Merge the histories of one run, and check them against every promise: linearizability, rising versions,
durability by the final read, no answer from an old epoch, no overlap of lease holders, and watch order.

The exit status is 1 for a violation, and also if a key stays undecided or lacks its final read, or the history is empty.`

const checkProgressInterval = 5 * time.Second

type checkOutput struct {
	ViolationCount    int               `json:"violation_count"`
	UndecidedCount    int               `json:"undecided_count"`
	OperationCount    int               `json:"operation_count"`
	UnknownCount      int               `json:"unknown_count"`
	KeyCount          int               `json:"key_count"`
	WrittenKeyCount   int               `json:"written_key_count"`
	FinalReadKeyCount int               `json:"final_read_key_count"`
	CheckedShare      float64           `json:"checked_share"`
	MaxWaitMs         float64           `json:"max_wait_ms"`
	Violations        []violationOutput `json:"violations"`
}

type violationOutput struct {
	Promise history.Promise `json:"promise"`
	Key     string          `json:"key"`
	Message string          `json:"message"`
	History string          `json:"history"`
}

func newCheckCommand(g *globals) *cobra.Command {
	options := history.Options{SampleSeed: rand.Uint64()}
	command := &cobra.Command{
		Use:     "check HISTORY...",
		Short:   "Check recorded histories against the store's promises",
		Long:    checkHelp,
		Example: "  epochkv check --max-wait 10s --clock-error 2ms machine-*.history",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if options.ClockError < 0 || options.MaxWait < 0 || options.SearchBudget <= 0 {
				return newUsageError("--clock-error %v, --max-wait %v, --search-budget %d: expected no negative value, and a positive budget",
					options.ClockError, options.MaxWait, options.SearchBudget)
			}
			if !(options.SampleShare > 0 && options.SampleShare <= 1) {
				return newUsageError("--sample %v: expected a share above 0 and at most 1", options.SampleShare)
			}
			report, err := checkWithProgress(command, paths, options)
			if err != nil {
				return err
			}
			if report.OperationCount == 0 {
				return errors.New("the history has no operations")
			}
			err = g.printResult(command, newCheckOutput(&report), func(output io.Writer) { printReport(output, &report) })
			return errors.Join(err, report.Err(), checkFinalRead(&report))
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.ClockError, "clock-error", 0, "largest difference between the clocks of the recording machines")
	flags.DurationVar(&options.MaxWait, "max-wait", 0, "count an operation that took longer as a violation (default: no limit)")
	flags.Float64Var(&options.SampleShare, "sample", 1, "share of the keys to search for a linearization, besides the busy and faulted ones")
	flags.IntVar(&options.SearchBudget, "search-budget", history.DefaultSearchBudget, "search steps for one key, after which it is undecided")
	return command
}

// checkWithProgress reports on standard error how far a long check has come.
func checkWithProgress(command *cobra.Command, paths []string, options history.Options) (history.Report, error) {
	var progress history.Progress
	var report history.Report
	done := make(chan error)
	go func() {
		var err error
		report, err = history.CheckFiles(command.Context(), paths, options, &progress)
		done <- err
	}()
	for {
		select {
		case err := <-done:
			return report, err
		case <-time.After(checkProgressInterval):
			command.PrintErrf("%d operations read, %d checked\n", progress.ReadCount.Load(), progress.CheckedCount.Load())
		}
	}
}

// checkFinalRead fails if durability is unverified for a key, as when the cluster has lost its data and does not serve.
func checkFinalRead(report *history.Report) error {
	if missingCount := report.WrittenKeyCount - report.FinalReadKeyCount; missingCount > 0 {
		return fmt.Errorf("%d of %d written keys have no final read", missingCount, report.WrittenKeyCount)
	}
	return nil
}

func newCheckOutput(report *history.Report) checkOutput {
	output := checkOutput{
		ViolationCount: report.ViolationCount, UndecidedCount: len(report.UndecidedKeys),
		OperationCount: report.OperationCount, UnknownCount: report.UnknownCount, KeyCount: report.KeyCount,
		WrittenKeyCount: report.WrittenKeyCount, FinalReadKeyCount: report.FinalReadKeyCount,
		CheckedShare: report.GetCheckedShare(), MaxWaitMs: float64(report.LongestWait.Microseconds()) / 1000, Violations: []violationOutput{},
	}
	for _, violation := range report.Violations {
		output.Violations = append(output.Violations, violationOutput{violation.Promise, violation.Key, violation.Message, violation.FormatHistory()})
	}
	return output
}

func printReport(output io.Writer, report *history.Report) {
	for index, violation := range report.Violations {
		if fmt.Fprintln(output, violation); index == 0 {
			fmt.Fprint(output, violation.FormatHistory())
		}
	}
	fmt.Fprintf(output, "operations   %d on %d keys, %d with an unknown outcome\n", report.OperationCount, report.KeyCount, report.UnknownCount)
	fmt.Fprintf(output, "linearized   %.1f%% of the operations, %d keys undecided\n", 100*report.GetCheckedShare(), len(report.UndecidedKeys))
	fmt.Fprintf(output, "final read   %d of %d written keys\n", report.FinalReadKeyCount, report.WrittenKeyCount)
	fmt.Fprintf(output, "longest wait %.1f ms\n", 1000*report.LongestWait.Seconds())
	fmt.Fprintf(output, "violations   %d\n", report.ViolationCount)
}
