package formatcompat

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/controller"
	"github.com/epochkv/epochkv/internal/daemon"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/host/reactor"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	controllerName = "c1"
	// controllerAddress is fixed, because a controller member's address is part of its stored state.
	controllerAddress = "127.0.0.1:9377"
)

func listNodeNames() []string { return []string{"n1", "n2", "n3"} }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// cluster runs in the test's process, on the data directories below directory.
type cluster struct {
	t         *testing.T
	ctx       context.Context
	directory string
	// log may be read after stop.
	log    bytes.Buffer
	logger *slog.Logger
	// disks, if not nil, is the crash point of all processes.
	disks *crashPoint
	// memberSecurity and adminTLS are nil unless enableTLSAndZones was called.
	memberSecurity *reactor.Security
	adminTLS       *tls.Config
	hasZones       bool
	minLogBytes    int64
	// stops ends each started process.
	stops  []func()
	admin  *admin.Client
	client *client.Client
}

func newCluster(t *testing.T, directory string) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	c := &cluster{t: t, ctx: ctx, directory: directory, minLogBytes: 256 << 10}
	c.logger = slog.New(slog.NewTextHandler(&c.log, nil))
	t.Cleanup(func() {
		cancel()
		if c.stop(); t.Failed() {
			t.Log(&c.log)
		}
	})
	return c
}

// startProcess uses a new marker directory, as after a reboot. Its small limits make a little data reach snapshots.
func (c *cluster) startProcess(name string) (address string, err error) {
	settings := daemon.Settings{
		AllowsVolatileStorage: true,
		Name:                  name, DataDirectory: filepath.Join(c.directory, name), MarkerDirectory: c.t.TempDir(),
		ListenAddress: "127.0.0.1:0", Logger: c.logger, Security: c.memberSecurity,
	}
	if c.hasZones {
		settings.Zone = getZone(name)
	}
	if c.disks != nil {
		settings.WrapFS = c.disks.wrapFS
	}
	var process *daemon.Daemon
	if name == controllerName {
		process, err = c.startController(settings)
	} else {
		process, err = daemon.StartNode(daemon.NodeSettings{
			Settings: settings, Rack: name, Machine: name, Controllers: []string{controllerAddress},
			Tuning: node.Tuning{SegmentBytes: 64 << 10, MinLogBytes: c.minLogBytes},
		})
	}
	if err != nil {
		return "", err
	}
	exited := make(chan error)
	go func() { exited <- process.Run(context.Background()) }()
	c.stops = append(c.stops, func() {
		process.Kill()
		if err := <-exited; err != nil && !errors.Is(err, errCrashed) {
			c.t.Errorf("%s: %v", name, err)
		}
	})
	return process.Address(), nil
}

// startController waits while another run of these tests has controllerAddress.
func (c *cluster) startController(settings daemon.Settings) (*daemon.Daemon, error) {
	settings.ListenAddress = controllerAddress
	tuning := controller.Tuning{SnapshotEntryCount: 6, MigrationDelay: time.Millisecond}
	for {
		process, err := daemon.StartController(daemon.ControllerSettings{Settings: settings, Tuning: tuning})
		if !errors.Is(err, syscall.EADDRINUSE) || c.ctx.Err() != nil {
			return process, err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// start returns once the cluster is healthy.
func (c *cluster) start(isNew bool) {
	c.t.Helper()
	c.startControllerAlone()
	if isNew {
		_, err := c.admin.Bootstrap(c.ctx, admin.Genesis{PartitionCount: 2, NodeCount: 3}, admin.Wait{})
		check(c.t, err)
	}
	c.connectWhenHealthy(c.startNodes())
}

func (c *cluster) startControllerAlone() {
	_, err := c.startProcess(controllerName)
	check(c.t, err)
	c.admin = admin.New(admin.Config{Controllers: []string{controllerAddress}, TLS: c.adminTLS})
}

func (c *cluster) startNodes() (endpoints []string) {
	for _, name := range listNodeNames() {
		address, err := c.startProcess(name)
		check(c.t, err)
		endpoints = append(endpoints, address)
	}
	return endpoints
}

func (c *cluster) connectWhenHealthy(endpoints []string) {
	check(c.t, localcluster.WaitUntilHealthy(c.ctx, c.admin, len(endpoints)))
	c.connect(endpoints)
}

func (c *cluster) connect(endpoints []string) {
	var err error
	c.client, err = client.New(client.Config{Endpoints: endpoints, TLS: c.adminTLS})
	check(c.t, err)
	c.t.Cleanup(func() { c.client.Close() })
}

func (c *cluster) stop() {
	for _, stop := range slices.Backward(c.stops) {
		stop()
	}
	c.stops = nil
}

func (c *cluster) execute(operation client.Operation) client.Result {
	c.t.Helper()
	result, err := c.client.Execute(c.ctx, operation)
	check(c.t, err)
	return result
}

func (c *cluster) waitUntil(isDone func() bool) {
	c.t.Helper()
	for !isDone() {
		check(c.t, c.ctx.Err())
		time.Sleep(20 * time.Millisecond)
	}
}

func (c *cluster) waitForStatus(isExpected func(*wire.ClusterStatus) bool) {
	c.t.Helper()
	c.waitUntil(func() bool {
		status, err := c.admin.GetStatus(c.ctx)
		check(c.t, err)
		return isExpected(status)
	})
}

func listRecords(t *testing.T, store *client.Client) []client.Record {
	t.Helper()
	list, err := store.List(t.Context(), "", client.ListOptions{})
	check(t, err)
	return list.Records
}
