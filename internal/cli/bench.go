package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/harness/loadgen"
	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
)

const benchHelp = `Acquire leases, then renew and read them at a fixed rate, and check every answer.

The load is open loop: latency counts from each operation's scheduled time, retries included.
The leases expire by themselves afterwards. Records from --records stay, under bench/SEED/.
The exit status is 1 if an answer was wrong. Other failures are only counted.`

const benchExample = `  epochkv bench --profile fleet --rate 100000 --duration 60s
  epochkv bench --leases 6000 --rate 5000 --duration 10s --history run.history && epochkv check run.history`

func newBenchCommand(g *globals) *cobra.Command {
	command := &cobra.Command{Use: "bench", Short: "Measure a cluster under lease renewals and reads", Long: benchHelp, Example: benchExample, Args: cobra.NoArgs}
	flags := launch.AddFlags(command.Flags())
	clients := addBenchClientFlags(command)
	isChild := command.Flags().Bool("child", false, "serve a parent bench process on standard input and output")
	cobra.CheckErr(command.Flags().MarkHidden("child"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *isChild {
			driver, err := clients.newDriver(g)
			if err != nil {
				return err
			}
			return launch.RunChild(command.Context(), driver, command.InOrStdin(), command.OutOrStdout())
		}
		plan, err := flags.BuildPlan()
		if err != nil {
			return withExitStatus(exitUsage, err)
		}
		if err := clients.validatePlan(&plan); err != nil {
			return err
		}
		target, err := clients.findTarget(command, g)
		if err != nil {
			return err
		}
		if plan.StoresRecordsOnly {
			config := loadgen.Config{Settings: plan.Settings, Shard: plan.Shard, Driver: target.Driver}
			return loadgen.StoreRecords(command.Context(), config)
		}
		measurement, err := launch.Run(command.Context(), plan, target, command.ErrOrStderr())
		if err != nil {
			return err
		}
		return printMeasurement(command, g, measurement)
	}
	command.AddCommand(newBenchMergeCommand(g))
	return command
}

func newBenchMergeCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "merge RESULT...",
		Short: "Combine the --result files of a run's shards",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			measurement, err := launch.MergeResults(paths)
			if err != nil {
				return err
			}
			return printMeasurement(command, g, measurement)
		},
	}
}

func printMeasurement(command *cobra.Command, g *globals, measurement *loadgen.Measurement) error {
	summary := measurement.Summarize()
	if err := g.printResult(command, summary, summary.WriteText); err != nil || summary.WrongCount == 0 {
		return err
	}
	return fmt.Errorf("%d wrong answers; the first: %s", summary.WrongCount, summary.FirstWrongAnswer)
}
