// Features measures lease expiry, watches, lists, and single operations on each interface, against a real cluster.
// It checks every answer. docs/internals/benchmarking.md has the method.
//
//	go run ./bench/features [FLAGS] [idle|interfaces|throughput|watch|watch-prefix|watch-keys|watch-grpc|expiry|mass-expiry|sessions|list]...
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/harness/permits"
)

// environment is what every benchmark receives.
type environment struct {
	executable string
	endpoints  []string
	// httpAddresses has one element for each node. gateway and httpClient call the first.
	httpAddresses  []string
	nodeProcessIDs []int
	store          *client.Client
	gateway        *grpc.ClientConn
	httpClient     *http.Client
	// prefix starts every key, and differs between runs.
	prefix string

	leaseCount, massLeaseCount     int
	renewalRate, hostCount         int
	watcherCount, watchClientCount int
	listKeyCount, otherKeyCount    int
}

func main() {
	e := &environment{prefix: fmt.Sprintf("f%x/", time.Now().Unix())}
	manifestPath := flag.String("cluster", "", "cluster.json of a running `epochkv dev` (default: start a cluster in $TMPDIR)")
	flag.StringVar(&e.executable, "executable", "", "the epochkv binary to measure (default: build the checkout)")
	flag.IntVar(&e.leaseCount, "leases", 150_000, "expiry: leases that expire at once")
	flag.IntVar(&e.massLeaseCount, "mass-leases", 2_000_000, "mass-expiry: leases that expire at once")
	flag.IntVar(&e.renewalRate, "renewal-rate", 20_000, "expiry, mass-expiry: renewals of other leases per second")
	flag.IntVar(&e.hostCount, "hosts", 40_000, "sessions: hosts, each with 15 leases")
	flag.IntVar(&e.watcherCount, "watchers", 10_000, "watch: watchers of the key")
	flag.IntVar(&e.watchClientCount, "watch-clients", 5_000, "watch: clients, each with its own connections, that share the watchers")
	flag.IntVar(&e.listKeyCount, "keys", 10_000_000, "list: keys of the second measurement; the first has a tenth")
	flag.IntVar(&e.otherKeyCount, "other-keys", 0, "keys with 128-byte values to store before the first benchmark")
	flag.Parse()
	// This process stands for thousands of clients, which would not all stop for one garbage collection.
	debug.SetGCPercent(800)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := e.run(ctx, *manifestPath, flag.Args())
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func (e *environment) run(ctx context.Context, manifestPath string, names []string) error {
	benchmarks := map[string]func(context.Context) error{
		"idle": e.measureIdleClient, "interfaces": e.measureInterfaces, "throughput": e.measureThroughput,
		"watch": e.measureKeyWatchers, "watch-prefix": e.measurePrefixWatchers, "watch-keys": e.measureSeparateWatchers,
		"watch-grpc": e.measureGRPCWatchers, "expiry": e.measureExpiry, "mass-expiry": e.measureMassExpiry, "list": e.measureList,
		"sessions": e.measureSessions,
	}
	allNames := []string{
		"idle", "interfaces", "throughput", "watch", "watch-prefix", "watch-keys", "watch-grpc", "expiry", "mass-expiry", "sessions", "list",
	}
	if len(names) == 0 {
		names = allNames
	}
	if index := slices.IndexFunc(names, func(name string) bool { return benchmarks[name] == nil }); index >= 0 {
		return fmt.Errorf("benchmark %q: expected one of %q", names[index], allNames)
	}
	if min(e.leaseCount, e.massLeaseCount, e.renewalRate, e.hostCount/(3*hostsPerClient), e.watcherCount, e.watchClientCount) < 1 || e.listKeyCount < 20*maxPageLength {
		return fmt.Errorf("every count must be positive, -hosts at least %d, and -keys at least %d", 3*hostsPerClient, 20*maxPageLength)
	}

	directory, err := os.MkdirTemp("", "epochkv-features-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := e.buildExecutable(ctx, directory); err != nil {
		return err
	}
	if manifestPath == "" {
		cluster, err := localcluster.Start(ctx, localcluster.Config{Layout: localcluster.GetDefaultLayout(), Executable: e.executable})
		if err != nil {
			return err
		}
		defer cluster.Stop() //nolint:errcheck // It fails only to remove temporary files.
		manifestPath = filepath.Join(cluster.Directory(), localcluster.ManifestFile)
	}
	if err := e.connect(manifestPath); err != nil {
		return err
	}
	defer e.store.Close()
	defer e.gateway.Close()
	if err := e.storeOtherKeys(ctx); err != nil {
		return err
	}
	for _, name := range names {
		if err := benchmarks[name](ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (e *environment) buildExecutable(ctx context.Context, directory string) error {
	if e.executable != "" {
		return nil
	}
	e.executable = filepath.Join(directory, "epochkv")
	command := exec.CommandContext(ctx, "go", "build", "-o", e.executable, "github.com/epochkv/epochkv/cmd/epochkv")
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	return command.Run()
}

func (e *environment) connect(manifestPath string) error {
	var manifest localcluster.Manifest
	content, err := os.ReadFile(manifestPath)
	if err == nil {
		err = json.Unmarshal(content, &manifest)
	}
	for _, process := range manifest.Processes {
		if process.Role == localcluster.RoleNode {
			e.httpAddresses, e.nodeProcessIDs = append(e.httpAddresses, process.HTTPAddress), append(e.nodeProcessIDs, process.PID)
		}
	}
	if len(e.httpAddresses) == 0 {
		return errors.Join(fmt.Errorf("%q lists no node", manifestPath), err)
	}
	e.endpoints = manifest.Endpoints
	e.httpClient = &http.Client{Transport: permits.Transport{Transport: &http.Transport{MaxIdleConnsPerHost: callerCount}}}
	if e.gateway, err = dialGateway(e.httpAddresses[0]); err == nil {
		e.store, err = e.newClient()
	}
	return err
}

func (e *environment) storeOtherKeys(ctx context.Context) error {
	value := make([]byte, 128)
	return e.executeRange(ctx, 0, e.otherKeyCount, func(index int) client.Operation {
		return client.OpPut(fmt.Sprint(e.prefix, "other/", index), value)
	})
}

func dialGateway(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(permits.InterceptUnary))
}

func (e *environment) newClient() (*client.Client, error) {
	return client.New(client.Config{Endpoints: e.endpoints})
}
