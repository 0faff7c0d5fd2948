// Package epochkvtest runs an epochkv cluster inside a test's process:
//
//	kv := epochkvtest.Start(t).Client
//
// The cluster is the production code, with real sockets on loopback and real files in a temporary directory.
// It stops when the test ends. Its log is printed if the test fails.
package epochkvtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/daemon"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

const (
	anyLoopbackPort = "127.0.0.1:0"
	// operationTimeout bounds the start and each administrative call.
	operationTimeout = time.Minute
	// releaseTimeout bounds a restart's wait for the node's directory and ports, which it tries every restartDelay.
	releaseTimeout = 10 * time.Second
	restartDelay   = 5 * time.Millisecond
)

// Options changes the shape of a cluster. A zero field takes its default.
type Options struct {
	// NodeCount is at least 3, which is the default. The nodes are named n1, n2, ..., and each has its own rack.
	NodeCount int
	// PartitionCount is 4 by default.
	PartitionCount int
	// AllowsUnorderedWrites is the nodes' --allow-unordered-writes.
	AllowsUnorderedWrites bool
}

// Cluster is a running cluster with one controller member. Its methods must be called from the test's goroutine,
// and fail the test on an error.
type Cluster struct {
	// Client is connected to the cluster.
	Client *client.Client

	t                 testing.TB
	options           Options
	directory         string
	logger            *slog.Logger
	controllerAddress string
	admin             *admin.Client
	nodeNames         []string
	nodes             map[string]*process
}

// process is a started daemon.
type process struct {
	*daemon.Daemon
	// exited is closed when the daemon has released its resources.
	exited chan struct{}
}

// Start starts a cluster with the default Options, and returns once it serves.
func Start(t testing.TB) *Cluster {
	t.Helper()
	return StartWithOptions(t, Options{})
}

// StartWithOptions starts a cluster, and returns once it serves.
func StartWithOptions(t testing.TB, options Options) *Cluster {
	t.Helper()
	log := &bytes.Buffer{} // The handler serializes its writes, and the processes have stopped when the cleanup reads it.
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("epochkv's log:\n%s", log)
		}
	})
	c := &Cluster{t: t, options: options, directory: t.TempDir(), logger: slog.New(slog.NewTextHandler(log, nil)), nodes: map[string]*process{}}
	c.controllerAddress = c.run(daemon.StartController(daemon.ControllerSettings{Settings: c.newSettings("c1")})).Address()
	c.admin = admin.New(admin.Config{Controllers: []string{c.controllerAddress}})

	ctx, cancel := context.WithTimeout(t.Context(), operationTimeout)
	defer cancel()
	nodeCount := cmp.Or(options.NodeCount, 3)
	genesis := admin.Genesis{PartitionCount: uint32(cmp.Or(options.PartitionCount, 4)), NodeCount: uint32(nodeCount)}
	_, err := c.admin.Bootstrap(ctx, genesis, admin.Wait{})
	c.check(err)
	for index := range nodeCount {
		name := fmt.Sprintf("n%d", index+1)
		c.nodeNames = append(c.nodeNames, name)
		c.startNode(name, anyLoopbackPort, anyLoopbackPort)
	}
	c.check(localcluster.WaitUntilHealthy(ctx, c.admin, nodeCount))
	c.Client = c.NewClient()
	return c
}

// NewClient returns a further client, which is closed when the test ends.
func (c *Cluster) NewClient() *client.Client {
	c.t.Helper()
	result, err := client.New(client.Config{Endpoints: c.ListEndpoints()})
	c.check(err)
	c.t.Cleanup(func() { result.Close() })
	return result
}

// ListNodes returns the nodes' names.
func (c *Cluster) ListNodes() []string { return append([]string(nil), c.nodeNames...) }

// ListEndpoints returns the nodes' addresses for client.Config.
func (c *Cluster) ListEndpoints() []string {
	var endpoints []string
	for _, name := range c.nodeNames {
		endpoints = append(endpoints, c.nodes[name].Address())
	}
	return endpoints
}

// GetHTTPAddress returns the host:port at which the node serves HTTP and gRPC.
func (c *Cluster) GetHTTPAddress(node string) string {
	c.t.Helper()
	return c.getNode(node).HTTPAddress()
}

// GetOwner returns the name of the node that owns key.
func (c *Cluster) GetOwner(key string) string {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), operationTimeout)
	defer cancel()
	partition, err := c.admin.LocatePartition(ctx, []byte(key))
	c.check(err)
	return partition.Owner
}

// KillNode stops the node without a handover, as a crash would.
func (c *Cluster) KillNode(node string) {
	c.t.Helper()
	c.getNode(node).kill()
}

// RestartNode kills the node if it is running, and starts it again with the same data and addresses.
func (c *Cluster) RestartNode(node string) {
	c.t.Helper()
	previous := c.getNode(node)
	previous.kill()
	c.startNode(node, previous.Address(), previous.HTTPAddress())
}

func (c *Cluster) getNode(name string) *process {
	c.t.Helper()
	if c.nodes[name] == nil {
		c.t.Fatalf("epochkvtest: node %q is not one of %q", name, c.nodeNames)
	}
	return c.nodes[name]
}

func (c *Cluster) startNode(name, address, httpAddress string) {
	c.t.Helper()
	settings := daemon.NodeSettings{Settings: c.newSettings(name), Rack: name, Machine: name, Controllers: []string{c.controllerAddress}}
	settings.ListenAddress, settings.HTTPListenAddress = address, httpAddress
	settings.AllowsUnorderedWrites = c.options.AllowsUnorderedWrites
	started, err := daemon.StartNode(settings)
	// A child of the test's process shares a killed node's locks and listeners between its fork and its exec.
	for deadline := time.Now().Add(releaseTimeout); isInUse(err) && time.Now().Before(deadline); {
		time.Sleep(restartDelay)
		started, err = daemon.StartNode(settings)
	}
	c.nodes[name] = c.run(started, err)
}

func isInUse(err error) bool {
	return errors.Is(err, vfs.ErrLocked) || errors.Is(err, restartmarker.ErrLocked) || errors.Is(err, syscall.EADDRINUSE)
}

func (c *Cluster) newSettings(name string) daemon.Settings {
	return daemon.Settings{
		Name:                  name,
		AllowsVolatileStorage: true,
		DataDirectory:         filepath.Join(c.directory, name),
		MarkerDirectory:       filepath.Join(c.directory, "markers"),
		ListenAddress:         anyLoopbackPort,
		Logger:                c.logger,
	}
}

// run runs a started daemon until it is killed or the test ends.
func (c *Cluster) run(started *daemon.Daemon, err error) *process {
	c.t.Helper()
	c.check(err)
	running := &process{Daemon: started, exited: make(chan struct{})}
	go func() {
		defer close(running.exited)
		if err := started.Run(context.Background()); err != nil {
			c.t.Errorf("epochkvtest: %v", err)
		}
	}()
	c.t.Cleanup(running.kill)
	return running
}

func (p *process) kill() {
	p.Kill()
	<-p.exited
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("epochkvtest: %v", err)
	}
}
