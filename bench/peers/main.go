// Command peers runs etcd, and drives it with epochkv's load generator. bench/run and bench/compare call it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "peers", Short: "Benchmark etcd as epochkv is benchmarked", SilenceUsage: true}
	root.AddCommand(newServerCommand(), newBenchCommand(), newLockCommand(), newKubernetesCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}
