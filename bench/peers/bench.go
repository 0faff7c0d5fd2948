package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
)

// etcdTTL never ends a worker's belief in its lease, because the keys do not expire. It also spares etcd the set-up's renewals.
const etcdTTL = api.MaxTTL

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{Use: "bench", Short: "Run \"epochkv bench\" against etcd, and print its JSON", Args: cobra.NoArgs}
	flags := launch.AddFlags(command.Flags())
	endpoints := command.Flags().StringSlice("endpoints", nil, "client addresses of the etcd members")
	childConnectionCount := command.Flags().Int("child", 0, "serve a parent process, with this many connections for each client")
	cobra.CheckErr(command.Flags().MarkHidden("child"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(*endpoints) == 0 {
			return errors.New("--endpoints is empty: expected host:port")
		}
		if *childConnectionCount > 0 {
			return launch.RunChild(command.Context(), newEtcdDriver(*endpoints, *childConnectionCount), command.InOrStdin(), command.OutOrStdout())
		}
		plan, err := flags.BuildPlan()
		if err != nil {
			return err
		}
		plan.Settings.TTL = etcdTTL
		// Every member serves every key, so a fleet spreads its load with one connection for each client.
		connectionCount := len(*endpoints)
		if plan.Settings.Profile == loadgen.ProfileFleet {
			connectionCount = 1
		}
		measurement, err := launch.Run(command.Context(), plan, launch.Target{
			Driver: newEtcdDriver(*endpoints, connectionCount), ConnectionsPerClient: connectionCount,
			ChildArguments: []string{"bench", fmt.Sprint("--child=", connectionCount), "--endpoints=" + strings.Join(*endpoints, ",")},
		}, command.ErrOrStderr())
		if err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(measurement.Summarize())
	}
	return command
}
