package cli

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
	"github.com/epochkv/epochkv/internal/harness/loadgen/gatewaydriver"
	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	interfaceNative     = "native"
	interfaceBlocking   = "blocking"
	interfaceGRPC       = "grpc"
	interfaceGRPCStream = "grpc-stream"
	interfaceHTTP       = "http"
)

// benchClientFlags selects how the clients of bench reach the cluster.
type benchClientFlags struct {
	interfaceName     string
	gateways          []string
	sourceIPs         []net.IP
	adminTLSDirectory string
}

func addBenchClientFlags(command *cobra.Command) *benchClientFlags {
	f, flags := &benchClientFlags{}, command.Flags()
	flags.StringVar(&f.interfaceName, "interface", interfaceNative,
		"native or blocking (the Go client, with callbacks or blocking calls), grpc, grpc-stream or http")
	flags.StringSliceVar(&f.gateways, "gateways", nil, "`addresses` for grpc and http (default: each node's HTTP address)")
	flags.IPSliceVar(&f.sourceIPs, "source-ips", nil, "local `addresses` that Go clients use in turn; one has ports for about 25,000")
	flags.StringVar(&f.adminTLSDirectory, "admin-tls-dir", "",
		"`directory` of an identity that may list the nodes and read their metrics (default: --tls-dir)")
	return f
}

func (f *benchClientFlags) usesGoClient() bool {
	return f.interfaceName == interfaceNative || f.interfaceName == interfaceBlocking
}

func (f *benchClientFlags) validatePlan(plan *launch.Plan) error {
	if plan.Settings.RenewalPhase == loadgen.PhaseHandles && (f.interfaceName != interfaceBlocking || plan.HistoryPath != "") {
		return newUsageError("--renewal-phase handles needs --interface blocking, and excludes --history")
	}
	return nil
}

func (f *benchClientFlags) validate(g *globals) error {
	switch {
	case !f.usesGoClient() && !slices.Contains([]string{interfaceGRPC, interfaceGRPCStream, interfaceHTTP}, f.interfaceName):
		return newUsageError("--interface %.100q: expected native, blocking, grpc, grpc-stream or http", f.interfaceName)
	case f.usesGoClient() && len(f.gateways) > 0:
		return newUsageError("--gateways needs --interface grpc or http")
	case !f.usesGoClient() && g.isSingleConnection:
		return newUsageError("--single-connection needs --interface native or blocking")
	}
	for _, address := range f.gateways {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return newUsageError("--gateways %.100q: expected host:port", address)
		}
	}
	return nil
}

func (f *benchClientFlags) newDriver(g *globals) (loadgen.Driver, error) {
	config, err := g.getClientConfig()
	if err != nil {
		return nil, err
	}
	gateways := gatewaydriver.Config{Addresses: f.gateways, TLS: config.TLS, Timeout: config.RequestTimeout}
	config.FailFast = false
	switch {
	case f.interfaceName == interfaceNative:
		return loadgen.NewDriver(config, f.sourceIPs...), nil
	case f.interfaceName == interfaceBlocking:
		return loadgen.NewBlockingDriver(config, f.sourceIPs...), nil
	case len(f.gateways) == 0:
		return nil, errors.New("no node's HTTP address is known: pass --gateways")
	case f.interfaceName == interfaceGRPC:
		return gatewaydriver.NewGRPC(gateways), nil
	case f.interfaceName == interfaceGRPCStream:
		return gatewaydriver.NewGRPCStream(gateways), nil
	default:
		return gatewaydriver.NewHTTP(gateways), nil
	}
}

// findTarget asks the cluster for its nodes. It fails if none serves.
func (f *benchClientFlags) findTarget(command *cobra.Command, g *globals) (launch.Target, error) {
	if err := f.validate(g); err != nil {
		return launch.Target{}, err
	}
	administrator := *g
	administrator.tlsDirectory = cmp.Or(f.adminTLSDirectory, g.tlsDirectory)
	nodes, err := probeNodes(command, &administrator)
	if err != nil {
		return launch.Target{}, err
	}
	if !f.usesGoClient() && len(f.gateways) == 0 {
		for _, node := range nodes {
			if node.HttpAddress != "" {
				f.gateways = append(f.gateways, node.HttpAddress)
			}
		}
	}
	target := launch.Target{ConnectionsPerClient: 1, ChildArguments: f.listChildArguments(command, g)}
	if f.interfaceName == interfaceHTTP {
		target.ConnectionsPerClient = gatewaydriver.MaxHTTPConnectionCount
	} else if f.usesGoClient() && !g.isSingleConnection {
		target.ConnectionsPerClient = max(len(nodes), len(g.endpoints), 3) + 1 // One more is its UDP socket.
		target.UsesDatagrams = datagram.IsSupported
	}
	target.Driver, err = f.newDriver(g)
	if err != nil {
		return launch.Target{}, err
	}
	target.MetricsClient, target.MetricsURLs, err = findNodeMetrics(&administrator, nodes)
	return target, err
}

// findNodeMetrics returns the URLs of the metrics of up to maxScrapedNodeCount nodes, and a client for them.
func findNodeMetrics(g *globals, nodes []*wire.NodeStatus) (_ *http.Client, urls []string, _ error) {
	const maxScrapedNodeCount = 128
	config, err := g.getClientConfig()
	scheme := "http://"
	if config.TLS != nil {
		scheme = "https://"
	}
	for _, node := range nodes {
		if node.HttpAddress != "" && len(urls) < maxScrapedNodeCount && !g.isSingleConnection {
			urls = append(urls, scheme+node.HttpAddress+"/metrics")
		}
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS}, Timeout: 2 * time.Second}, urls, err
}

// listChildArguments returns the arguments of a generator process, with the flags that affect its clients.
func (f *benchClientFlags) listChildArguments(command *cobra.Command, g *globals) []string {
	arguments := []string{
		"bench", "--child", "--endpoints=" + strings.Join(g.endpoints, ","), "--interface=" + f.interfaceName,
		"--gateways=" + strings.Join(f.gateways, ","),
	}
	for _, ip := range f.sourceIPs {
		arguments = append(arguments, "--source-ips="+ip.String())
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Name != "endpoints" && command.Root().PersistentFlags().Lookup(flag.Name) != nil {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	return arguments
}

// probeNodes returns the storage nodes, or none if the controller does not tell. It fails if no node serves.
func probeNodes(command *cobra.Command, g *globals) ([]*wire.NodeStatus, error) {
	probe, err := g.newClient()
	if err != nil {
		return nil, err
	}
	defer probe.Close()
	if _, err := probe.Get(command.Context(), "bench/probe"); err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	adminClient, err := g.newAdminClient()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(command.Context(), 2*time.Second)
	defer cancel()
	nodes, _ := adminClient.ListNodes(ctx)
	return nodes, nil
}
