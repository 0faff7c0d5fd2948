package etcdcompat

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

var usesLoad = flag.Bool("load", false, "run the floods and the measurement of idle namespaces, which need cores of their own")

func skipUnlessLoad(t *testing.T) {
	if !*usesLoad {
		t.Skip("needs -load")
	}
}

// createNamespace returns the identity of a new namespace's client.
func (c *testCluster) createNamespace(name string, arguments ...string) *tls.Config {
	c.runCommand(0, append([]string{"namespace", "create", name}, arguments...)...)
	return c.issue(name, "--role", "client", "--namespace", name)
}

func (c *testCluster) connectWith(identity *tls.Config, nodeIndex int) *clientv3.Client {
	return newEtcdClient(c.t, clientv3.Config{Endpoints: c.ListEtcdURLs()[nodeIndex%3:][:1], TLS: identity})
}

// measureCores returns the mean number of cores that the nodes use together.
func (c *testCluster) measureCores() float64 {
	const duration = 15 * time.Second
	var pids []int
	for _, process := range c.ListProcesses() {
		if process.Role == localcluster.RoleNode {
			pids = append(pids, process.PID)
		}
	}
	before, err := launch.ReadUsage(pids)
	check(c.t, err)
	time.Sleep(duration)
	after, err := launch.ReadUsage(pids)
	check(c.t, err)
	return (after.CPU - before.CPU).Seconds() / duration.Seconds()
}

func TestIdleNamespacesTakeUnderATenthOfACore(t *testing.T) {
	skipUnlessLoad(t)
	c := startCluster(t, withTLS, func(config *localcluster.Config) { config.PartitionCount = 16 })
	emptyCores := c.measureCores()
	var clients []*clientv3.Client
	for index := range 1000 {
		etcd := c.connectWith(c.createNamespace(fmt.Sprint("idle", index)), index)
		c.putKeys(etcd, "k", 10, "value")
		clients = append(clients, etcd)
	}
	connectedCores := c.measureCores()
	for _, etcd := range clients {
		response := <-etcd.Watch(c.ctx, "k", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
		check(t, response.Err())
	}
	watchedCores := c.measureCores()
	t.Logf("three nodes use %.3f cores without namespaces, %.3f with 1,000 and a connection to each, and %.3f with a watch of each",
		emptyCores, connectedCores, watchedCores)
	if connectedCores-emptyCores >= 0.1 {
		t.Errorf("the namespaces take %.3f cores, expected under 0.1", connectedCores-emptyCores)
	}
}

// holdLeases renews a lease with a TTL of 3 s in another namespace and natively, on each node. The result ends that, and
// fails the test if one has ended.
func (c *testCluster) holdLeases() (finish func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	identity, nativeIdentity := c.createNamespace("victim"), c.issue("native", "--role", "client", "--write", "")
	var holders sync.WaitGroup
	var longestLatency atomic.Int64
	for index := range 6 {
		etcd := c.connectWith(identity, index)
		lease, err := etcd.Grant(c.ctx, 3)
		check(c.t, err)
		holders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				start := time.Now()
				if _, err := etcd.KeepAliveOnce(c.ctx, lease.ID); err != nil {
					c.t.Errorf("a keep-alive in the other namespace has failed after %v: %v", time.Since(start), err)
					return
				}
				longestLatency.Store(max(longestLatency.Load(), int64(time.Since(start))))
			}
		})
		store, err := client.New(client.Config{Endpoints: c.ListEndpoints(), TLS: nativeIdentity})
		check(c.t, err)
		handle, err := store.TryLock(c.ctx, fmt.Sprint("lease", index), client.LeaseOptions{TTL: 3 * time.Second})
		check(c.t, err)
		holders.Go(func() {
			defer store.Close()
			if <-ctx.Done(); handle.Err() != nil {
				c.t.Errorf("a native lease has ended: %v", handle.Err())
			}
		})
	}
	return func() {
		cancel()
		holders.Wait()
		c.t.Logf("the slowest keep-alive took %v", time.Duration(longestLatency.Load()))
	}
}

// flood is a call that callerCount goroutines repeat at all listeners, without a pause after an error.
type flood struct {
	name        string
	callerCount int
	call        func(ctx context.Context, etcd *clientv3.Client, key string) (any, error)
}

const floodLease = 1

func listFloods() []flood {
	small, large := strings.Repeat("v", 500), strings.Repeat("v", 1<<20)
	return []flood{
		{"puts", 12_000, func(ctx context.Context, etcd *clientv3.Client, key string) (any, error) {
			return etcd.Put(ctx, key, small)
		}},
		{"large puts", 300, func(ctx context.Context, etcd *clientv3.Client, key string) (any, error) {
			return etcd.Put(ctx, key, large)
		}},
		{"ranges", 600, func(ctx context.Context, etcd *clientv3.Client, _ string) (any, error) {
			return etcd.Get(ctx, "k", clientv3.WithPrefix())
		}},
		{"counts", 6000, func(ctx context.Context, etcd *clientv3.Client, _ string) (any, error) {
			return etcd.Get(ctx, "k", clientv3.WithPrefix(), clientv3.WithCountOnly())
		}},
		{"comparisons", 6000, func(ctx context.Context, etcd *clientv3.Client, _ string) (any, error) {
			return etcd.Txn(ctx).If(clientv3.Compare(clientv3.Value("k"), "!=", "").WithPrefix()).Then(clientv3.OpDelete("none")).Commit()
		}},
		{"keep-alives", 12_000, func(ctx context.Context, etcd *clientv3.Client, _ string) (any, error) {
			return etcd.KeepAliveOnce(ctx, floodLease)
		}},
	}
}

// TestFloodProcess is a child process, so that its goroutines do not delay the lease holders. Its arguments are the
// flood's name, an identity and the listeners.
func TestFloodProcess(t *testing.T) {
	if flag.NArg() == 0 {
		t.Skip("needs arguments")
	}
	selected := listFloods()[slices.IndexFunc(listFloods(), func(f flood) bool { return f.name == flag.Arg(0) })]
	identity, err := client.LoadTLS(flag.Arg(1))
	check(t, err)
	var clients []*clientv3.Client
	for index := range 30 {
		clients = append(clients, newEtcdClient(t, clientv3.Config{Endpoints: []string{flag.Arg(2 + index%3)}, TLS: identity}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var callers sync.WaitGroup
	var successCount, errorCount atomic.Int64
	for index := range selected.callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				if _, err := selected.call(ctx, clients[index%len(clients)], fmt.Sprint("flood", index)); err == nil {
					successCount.Add(1)
				} else {
					errorCount.Add(1)
				}
			}
		})
	}
	callers.Wait()
	if fmt.Printf("%d calls have succeeded, and %d have failed\n", successCount.Load(), errorCount.Load()); successCount.Load() == 0 {
		t.Error("expected some successes")
	}
}

// All namespaces and leases share one partition.
func TestFloodInOneNamespaceEndsNoLeaseElsewhere(t *testing.T) {
	skipUnlessLoad(t)
	for _, selected := range listFloods() {
		t.Run(selected.name, func(t *testing.T) {
			c := startCluster(t, withTLS, func(config *localcluster.Config) { config.PartitionCount = 1 })
			etcd := c.connectWith(c.createNamespace("flooded", "--quota", "2GiB", "--retain-revisions", "500"), 0)
			c.putKeys(etcd, "k", 10_000, strings.Repeat("v", 500))
			_, err := pb.NewLeaseClient(etcd.ActiveConnection()).LeaseGrant(c.ctx, &pb.LeaseGrantRequest{ID: floodLease, TTL: 60})
			check(t, err)
			defer c.holdLeases()()
			epoch, arguments := c.locateNamespace().Epoch, []string{"-test.run=^TestFloodProcess$", selected.name, c.getIdentityPath("flooded")}
			command := exec.CommandContext(c.ctx, os.Args[0], append(arguments, c.ListEtcdURLs()...)...)
			command.Env = []string{} // The inherited environment would make it run as epochkv.
			output, err := command.CombinedOutput()
			t.Logf("%s", output)
			if current := c.locateNamespace().Epoch; current != epoch || err != nil {
				t.Errorf("the partition is in epoch %d, and the flood has error %v, expected epoch %d", current, err, epoch)
			}
		})
	}
}
