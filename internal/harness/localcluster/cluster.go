// Package localcluster runs a cluster of child processes on loopback.
package localcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/security"
	"github.com/epochkv/epochkv/internal/wire"
)

const pollInterval = 20 * time.Millisecond

// Config describes a cluster to start.
type Config struct {
	// Layout is ignored if Directory already holds a cluster.
	Layout
	// Directory holds the data directories, the logs and ManifestFile. If it is empty, a temporary one is used, which Stop removes.
	Directory string
	// Executable is the epochkv binary. The default is the running program.
	Executable string
	// SpareNodeCount is the number of the layout's last nodes that Start leaves out. Restart adds one to the cluster.
	SpareNodeCount int
	// AwaitsRestore bootstraps a new cluster with --await-restore.
	AwaitsRestore bool
	// RackHosts, if not nil, holds the IP address on which the processes of each rack listen, instead of loopback.
	RackHosts []string
	// Advertise, if not nil, returns the address at which all others reach process.ListenAddress, such as a proxy's.
	Advertise func(process Process) (string, error)
	// Prepare, if not nil, may change the Command and the Environment of a process before its first start.
	Prepare func(process *Process)
	// OnExit, if not nil, is called for each exit of a process before Stop. err is nil for exit status 0.
	OnExit func(id string, err error)
}

// Cluster is a running cluster. It is safe for concurrent use. Its methods panic on an unknown process ID.
type Cluster struct {
	config    Config
	layout    Layout
	directory string
	// markerDirectory is set only for a temporary directory.
	markerDirectory string
	admin           *admin.Client
	// adminTLS is nil for plaintext.
	adminTLS         *tls.Config
	portReservations []net.PacketConn

	mutex     sync.Mutex
	processes []Process
	children  map[string]*child
	isStopped bool
}

// Start starts every process, and bootstraps the cluster if it is new. It returns once every partition serves with three
// current copies, having written ManifestFile. ctx bounds only the start. If Start succeeds, the caller must call Stop.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	c := &Cluster{config: config, layout: config.Layout, children: map[string]*child{}}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

const removalCheckTimeout = 10 * time.Second

func (c *Cluster) start(ctx context.Context) error {
	if err := c.prepareDirectory(); err != nil {
		return err
	}
	if err := c.prepareTLS(); err != nil {
		return err
	}
	if err := c.prepareProcesses(); err != nil {
		return err
	}
	c.admin = admin.New(admin.Config{Controllers: listAddresses(c.processes, RoleController), TLS: c.adminTLS})

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, process := range c.ListProcesses()[:len(c.processes)-c.config.SpareNodeCount] {
		if err := c.Restart(process.ID); err != nil {
			return err
		}
		go func() {
			if err := c.WaitForExit(ctx, process.ID); !c.isRemoved(ctx, process) && ctx.Err() == nil {
				cancel(errors.Join(fmt.Errorf("%s exited during the start", process.ID), err))
			}
		}()
	}
	if err := c.bootstrapAndWait(ctx); err != nil {
		if errors.Is(ctx.Err(), context.Canceled) {
			return context.Cause(ctx)
		}
		return err
	}
	if err := c.createNamespace(ctx); err != nil {
		return err
	}
	return writeJSON(c.getManifestPath(), Manifest{Endpoints: c.ListEndpoints(), Processes: c.ListProcesses()})
}

func (c *Cluster) bootstrapAndWait(ctx context.Context) error {
	nodeCount := c.layout.NodeCount - c.config.SpareNodeCount
	if !c.hasBeenReady() {
		genesis := admin.Genesis{
			PartitionCount: uint32(c.layout.PartitionCount), NodeCount: uint32(nodeCount), AwaitsRestore: c.config.AwaitsRestore,
			ConfirmsNew: true,
		}
		if _, err := c.admin.Bootstrap(ctx, genesis, admin.Wait{}); err != nil {
			return fmt.Errorf("bootstrap: %w", err)
		}
	}
	if err := c.waitForControllers(ctx); err != nil {
		return fmt.Errorf("waiting for every controller member to vote: %w", err)
	}
	for _, process := range c.ListProcesses() {
		if process.Role != RoleController && c.isRemoved(ctx, process) {
			nodeCount--
		}
	}
	return WaitUntilHealthy(ctx, c.admin, nodeCount)
}

// isRemoved reports whether the controller confirms within removalCheckTimeout that an earlier run has removed process.
func (c *Cluster) isRemoved(ctx context.Context, process Process) bool {
	if !c.hasBeenReady() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, removalCheckTimeout)
	defer cancel()
	nodes, err := c.admin.ListNodes(ctx) // It also finds the leader, which then answers DescribeGroup.
	if err != nil || process.Role != RoleController {
		return slices.ContainsFunc(nodes, func(node *wire.NodeStatus) bool { return node.Name == process.ID && node.IsRemoved })
	}
	group, err := c.admin.DescribeGroup(ctx)
	return err == nil && !slices.ContainsFunc(group.Members, func(member *wire.GroupMemberStatus) bool { return member.Name == process.ID })
}

func (c *Cluster) waitForControllers(ctx context.Context) error {
	for {
		// GetStatus finds the leader, which then answers DescribeGroup.
		if _, err := c.admin.GetStatus(ctx); err != nil {
			return err
		}
		if group, err := c.admin.DescribeGroup(ctx); err != nil || admin.IsGroupHealthy(group) {
			return err
		}
		time.Sleep(pollInterval)
	}
}

// WaitUntilHealthy polls the controller until at least nodeCount nodes are up, every partition serves with three current copies,
// and none is changing.
func WaitUntilHealthy(ctx context.Context, client *admin.Client, nodeCount int) error {
	for {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("waiting for a healthy cluster: %w", err)
		}
		if status.GetIsHealthy() && status.GetChangingPartitionCount() == 0 && int(status.GetUpNodeCount()) >= nodeCount {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%d of %d nodes are up, and %d of %d partitions serve, of which %d are degraded and %d changing: %w",
				status.GetUpNodeCount(), nodeCount, status.GetServingPartitionCount(), status.GetPartitionCount(),
				status.GetDegradedPartitionCount(), status.GetChangingPartitionCount(), ctx.Err())
		}
	}
}

func (c *Cluster) prepareProcesses() (err error) {
	executable := c.config.Executable
	if executable == "" {
		if executable, err = os.Executable(); err != nil {
			return err
		}
	}
	c.processes = c.layout.listProcesses(c.directory, c.config.RackHosts)
	for index := range c.processes {
		if process := &c.processes[index]; c.config.Advertise != nil {
			if process.Address, err = c.config.Advertise(*process); err != nil {
				return err
			}
		}
	}
	for index := range c.processes {
		process := &c.processes[index]
		process.Command = buildCommand(executable, *process, c.processes)
		if c.markerDirectory != "" {
			process.Command = append(process.Command, "--marker-dir", c.markerDirectory)
		}
		// The empty value of a plaintext cluster overrides an inherited EPOCHKV_TLS_DIR.
		process.Command = append(process.Command, "--tls-dir="+c.GetIdentityDirectory(security.RoleMember))
		if c.config.Prepare != nil {
			c.config.Prepare(process)
		}
	}
	return nil
}

// Stop kills every process, and removes a temporary directory. A graceful exit would have no node to hand over to,
// and a kill loses nothing.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	c.isStopped = true
	ids := slices.Collect(maps.Keys(c.children))
	c.mutex.Unlock()
	c.Kill(ids...)
	c.releasePorts()
	return c.removeTemporaryFiles()
}

// Directory returns the absolute path of the cluster's directory.
func (c *Cluster) Directory() string { return c.directory }

// Layout returns the layout in use.
func (c *Cluster) Layout() Layout { return c.layout }

// Admin returns a client for administrative calls.
func (c *Cluster) Admin() *admin.Client { return c.admin }

// ListEndpoints returns the nodes' advertised addresses.
func (c *Cluster) ListEndpoints() []string { return listAddresses(c.ListProcesses(), RoleNode) }

// ListProcesses returns the controller members and then the nodes, each with the PID of its last start.
func (c *Cluster) ListProcesses() []Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.processes)
}

// GetProcess returns the process id.
func (c *Cluster) GetProcess(id string) Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return *c.getProcessLocked(id)
}

func (c *Cluster) getProcessLocked(id string) *Process {
	index := slices.IndexFunc(c.processes, func(process Process) bool { return process.ID == id })
	if index < 0 {
		panic(fmt.Sprintf("the cluster has no process %q", id))
	}
	return &c.processes[index]
}
