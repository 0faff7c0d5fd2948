package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/security"
)

const (
	devBasePort     = 7400
	devStartTimeout = 2 * time.Minute
)

const devHelp = `Run a cluster of child processes on loopback, until SIGINT or SIGTERM.

Once every partition serves, dev writes DIR/cluster.json and prints a line that starts with "ready".
cluster.json lists each process with its PID, addresses, log file and the command that restarts it.
dev does not restart a process that dies.

Ports follow --base-port in this order: the nodes' native ports, their HTTP and gRPC ports, the controllers' native
ports, their HTTP ports, and with --etcd the nodes' etcd ports. A directory that holds a cluster keeps that cluster's
shape and ports.`

func newDevCommand() *cobra.Command {
	config := localcluster.Config{Layout: localcluster.GetDefaultLayout()}
	command := &cobra.Command{
		Use:     "dev",
		Short:   "Run a local cluster for development",
		Long:    devHelp,
		Example: "  epochkv dev\n  epochkv dev --nodes 48 --zones 3 --racks 9 --partitions 512 --data-dir ./epochkv-data",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runDev(command, config) },
	}
	flags := command.Flags()
	flags.IntVar(&config.ControllerCount, "controllers", config.ControllerCount, "number of controller members: 1, 3 or 5")
	flags.IntVar(&config.NodeCount, "nodes", config.NodeCount, "number of storage nodes")
	flags.IntVar(&config.ZoneCount, "zones", 0, "number of zones, over which the nodes and controller members are spread (default: none)")
	flags.IntVar(&config.RackCount, "racks", config.RackCount, "number of racks")
	flags.IntVar(&config.PartitionCount, "partitions", config.PartitionCount, "initial number of partitions")
	flags.IntVar(&config.BasePort, "base-port", devBasePort, "first port, which is a node's; 0 selects free ports")
	flags.BoolVar(&config.UsesTLS, "tls", false, "use mutual TLS, with an authority and an administrator's identity under DIR/tls")
	flags.BoolVar(&config.ServesEtcd, "etcd", false, "serve etcd's API on each node, from the namespace \"default\"")
	flags.StringVar(&config.Directory, "data-dir", "", "directory for data and logs (default: a temporary one, removed at exit)")
	return command
}

func runDev(command *cobra.Command, config localcluster.Config) error {
	if err := config.Validate(); err != nil {
		return withExitStatus(exitUsage, err)
	}
	defer cancelOnOutputError(command)()
	config.OnExit = func(id string, err error) {
		fmt.Fprintf(command.ErrOrStderr(), "a process has exited: %v\n", cmp.Or(err, fmt.Errorf("%s: exit status 0", id)))
	}
	ctx, cancel := context.WithTimeout(command.Context(), devStartTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	if err != nil && command.Context().Err() == nil {
		return err
	}
	if cluster == nil {
		return nil // A signal has ended the start.
	}
	printDevCluster(command.OutOrStdout(), cluster)
	<-command.Context().Done()
	return cluster.Stop()
}

func printDevCluster(output io.Writer, cluster *localcluster.Cluster) {
	layout, endpoints := cluster.Layout(), cluster.ListEndpoints()
	scheme, optionalLines := "http", ""
	if layout.UsesTLS {
		scheme, optionalLines = "https", fmt.Sprintf("  --tls-dir      %s\n  --ca-dir       %s\n",
			cluster.GetIdentityDirectory(security.RoleAdmin), cluster.GetAuthorityDirectory())
	}
	if layout.ServesEtcd {
		optionalLines += fmt.Sprintf("  etcd           %s\n", strings.Join(cluster.ListEtcdURLs()[:3], ","))
	}
	fmt.Fprintf(output, "ready: %d nodes in %d racks, %d controllers, %d initial partitions\n"+
		"  endpoints      %s\n  HTTP and gRPC  %s://%s\n  processes      %s\n%s",
		layout.NodeCount, min(layout.RackCount, layout.NodeCount), layout.ControllerCount, layout.PartitionCount,
		strings.Join(endpoints[:3], ","), scheme, cluster.GetProcess("n1").HTTPAddress,
		filepath.Join(cluster.Directory(), localcluster.ManifestFile), optionalLines)
}
