package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

const (
	// The demo renews each lease every 5 seconds, with 400 reads for 120 renewals.
	demoLeasesPerCore   = 1500
	demoMaxCores        = 16
	demoRatePerLease    = 520.0 / 120 / 5
	demoMaxWait         = 10 * time.Second
	demoStartTimeout    = 30 * time.Second
	demoSecondsPerPhase = 3
)

type demoOutput struct {
	checkOutput
	Passed bool            `json:"passed"`
	Load   loadgen.Summary `json:"load"`
}

type demo struct {
	cluster      *localcluster.Cluster
	pauseSeconds int
	progress     io.Writer
}

func newDemoCommand(g *globals) *cobra.Command {
	var pauseSeconds int
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a local cluster, pause an owner under load, and check every answer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if pauseSeconds < 1 || pauseSeconds > 600 {
				return newUsageError("--pause-seconds %d: expected 1 to 600", pauseSeconds)
			}
			defer cancelOnOutputError(command)()
			d := demo{pauseSeconds: pauseSeconds, progress: command.OutOrStdout()}
			if g.output == outputJSON {
				d.progress = command.ErrOrStderr()
			}
			fmt.Fprintln(d.progress, "Starting 3 controllers and 3 storage nodes as separate processes.")
			ctx, cancel := context.WithTimeout(command.Context(), demoStartTimeout)
			defer cancel()
			if d.cluster, err = localcluster.Start(ctx, localcluster.Config{Layout: localcluster.GetDefaultLayout()}); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, d.cluster.Stop()) }()
			return d.runAndCheck(command, g)
		},
	}
	command.Flags().IntVar(&pauseSeconds, "pause-seconds", 8, "time for which the owner is paused")
	return command
}

func (d *demo) runAndCheck(command *cobra.Command, g *globals) error {
	path := filepath.Join(d.cluster.Directory(), "demo.history")
	writer, err := history.Create(path)
	if err != nil {
		return err
	}
	measurement, err := d.runLoad(command.Context(), writer)
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	fmt.Fprintln(d.progress, "\nChecking the history.")
	report, err := history.CheckFiles(command.Context(), []string{path}, history.Options{MaxWait: demoMaxWait}, &history.Progress{})
	if err != nil {
		return err
	}
	load, failure := measurement.Summarize(), report.Err()
	if failure == nil && load.WrongCount+load.LeaseLossCount+load.ErrorCount+load.UnknownCount > 0 {
		failure = fmt.Errorf("not every operation succeeded: %+v", load.Counts)
	}
	return errors.Join(failure, g.printResult(command, demoOutput{newCheckOutput(&report), failure == nil, load}, func(output io.Writer) {
		printReport(output, &report)
		if failure != nil {
			fmt.Fprintln(output, "\nFAIL")
			return
		}
		fmt.Fprintf(output, "\nPASS: with an owner paused for %d s, every answer was right and no lease was lost.\n", d.pauseSeconds)
	}))
}

func (d *demo) runLoad(ctx context.Context, writer *history.Writer) (*loadgen.Measurement, error) {
	settings := loadgen.NewSettings(loadgen.ProfileFleet, demoLeasesPerCore*min(runtime.GOMAXPROCS(0), demoMaxCores))
	settings.Rate, settings.Seed = float64(settings.LeaseCount)*demoRatePerLease, rand.Uint64()
	settings.Warmup, settings.Duration = time.Second, time.Duration(d.pauseSeconds+2*demoSecondsPerPhase)*time.Second
	fmt.Fprintf(d.progress, "%d workers renew %d leases while schedulers read them, at %.0f operations a second.\n\n",
		settings.WorkerCount, settings.LeaseCount, settings.Rate)
	driver := loadgen.NewDriver(client.Config{Endpoints: d.cluster.ListEndpoints()})
	generator, err := loadgen.Prepare(ctx, loadgen.Config{Settings: settings, Driver: driver, History: writer})
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	start := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	var measurement *loadgen.Measurement
	group.Go(func() (err error) {
		measurement, err = generator.Run(ctx, start)
		return err
	})
	group.Go(func() error { return d.pauseOwnerDuringLoad(ctx, generator, start.Add(settings.Warmup)) })
	return measurement, group.Wait()
}

// pauseOwnerDuringLoad prints a line for each second from start, and pauses and resumes a node on the way.
func (d *demo) pauseOwnerDuringLoad(ctx context.Context, generator *loadgen.Generator, start time.Time) error {
	partitions, err := d.cluster.Admin().ListPartitions(ctx)
	if err != nil {
		return err
	}
	owner := partitions[0].Owner
	for second := 1; second <= d.pauseSeconds+2*demoSecondsPerPhase; second++ {
		select {
		case <-ctx.Done():
			return errors.New("the demo was interrupted")
		case <-time.After(time.Until(start.Add(time.Duration(second) * time.Second))):
		}
		d.printSecond(ctx, second, generator.Measure().Summarize())
		switch second {
		case demoSecondsPerPhase:
			fmt.Fprintf(d.progress, "      Pausing node %s with SIGSTOP. Its connections stay open.\n", owner)
			err = d.cluster.Signal(owner, syscall.SIGSTOP)
		case demoSecondsPerPhase + d.pauseSeconds:
			fmt.Fprintf(d.progress, "      Resuming node %s, which has not seen that its epochs are old.\n", owner)
			err = d.cluster.Signal(owner, syscall.SIGCONT)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) printSecond(ctx context.Context, second int, load loadgen.Summary) {
	var interval loadgen.Interval
	if second <= len(load.Intervals) {
		interval = load.Intervals[second-1]
	}
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	partitions, _ := d.cluster.Admin().ListPartitions(ctx) // Without an answer, the line shows no owners.
	ownedCounts := map[string]int{}
	for _, partition := range partitions {
		ownedCounts[partition.Owner]++
	}
	fmt.Fprintf(d.progress, "%3d s %7.0f ops/s   renewal p50 %5.1f ms   longest wait so far %6.1f ms   partitions:", second,
		interval.OpsPerSecond, interval.WriteP50Ms, load.MaxWaitMs)
	for _, process := range d.cluster.ListProcesses() {
		if process.Role == localcluster.RoleNode {
			fmt.Fprintf(d.progress, " %s=%d", process.ID, ownedCounts[process.ID])
		}
	}
	fmt.Fprintln(d.progress)
}
