// Package etcdcompat tests the etcd listener against a real etcd, with etcd's own client, and with unmodified programs.
// It is a separate module, so that the product does not depend on etcd's server.
package etcdcompat

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/cli"
	"github.com/epochkv/epochkv/internal/cli/clitest"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/security"
	"github.com/epochkv/epochkv/internal/wire"
)

const testTimeout = 4 * time.Minute

func TestMain(m *testing.M) { clitest.Main(m) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, subject string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s: error %v, expected %v", subject, err, expected)
	}
}

// testCluster is a cluster of child processes with etcd listeners. Its methods fail the test on an error.
type testCluster struct {
	*localcluster.Cluster
	t   *testing.T
	ctx context.Context
}

// startCluster lets each of options change the default, which has three nodes.
func startCluster(t *testing.T, options ...func(*localcluster.Config)) *testCluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	config := localcluster.Config{Layout: localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 2, ServesEtcd: true}}
	for _, option := range options {
		option(&config)
	}
	cluster, err := localcluster.Start(ctx, config)
	check(t, err)
	t.Cleanup(func() { check(t, cluster.Stop()) })
	return &testCluster{cluster, t, ctx}
}

// withFourNodes leaves a node without a copy of the namespace, to which it can move.
func withFourNodes(config *localcluster.Config) { config.NodeCount, config.RackCount = 4, 4 }

func withTLS(config *localcluster.Config) { config.UsesTLS = true }

func (c *testCluster) getIdentityPath(name string) string {
	return filepath.Join(c.Directory(), "identities", name)
}

// issue returns a new identity. arguments are flags of `certs issue`.
func (c *testCluster) issue(name string, arguments ...string) *tls.Config {
	c.t.Helper()
	directory := c.getIdentityPath(name)
	c.runCommand(0, append([]string{"certs", "issue", directory, "--ca-dir", c.GetAuthorityDirectory()}, arguments...)...)
	credentials, err := security.Load(directory, nil)
	check(c.t, err)
	return credentials.NewClientConfig()
}

func newEtcdClient(t *testing.T, config clientv3.Config) *clientv3.Client {
	t.Helper()
	config.Logger, config.MaxCallSendMsgSize = zap.NewNop(), 8<<20
	etcd, err := clientv3.New(config)
	check(t, err)
	t.Cleanup(func() { etcd.Close() })
	return etcd
}

// connect returns a client of every node's listener.
func (c *testCluster) connect() *clientv3.Client {
	return newEtcdClient(c.t, clientv3.Config{Endpoints: c.ListEtcdURLs()})
}

// runCommand runs an epochkv command, and returns its output.
func (c *testCluster) runCommand(expectedStatus int, arguments ...string) string {
	c.t.Helper()
	var output bytes.Buffer
	arguments = append(arguments, "--endpoints", strings.Join(c.ListEndpoints(), ","), "--tls-dir", c.GetIdentityDirectory(security.RoleAdmin))
	status := cli.Run(c.ctx, arguments, func(string) (string, bool) { return "", false }, nil, &output, &output)
	if status != expectedStatus {
		c.t.Fatalf("epochkv %q: exit status %d, expected %d\n%s", arguments, status, expectedStatus, &output)
	}
	return output.String()
}

func (c *testCluster) locateNamespace() *wire.PartitionStatus {
	c.t.Helper()
	partition, err := c.Admin().LocatePartition(c.ctx, namespace.GetTag(namespace.DefaultName))
	check(c.t, err)
	return partition
}

func (c *testCluster) waitUntil(description string, isReached func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !isReached(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// runFaults lets the namespace's owner crash and pause, and its partition move and split. It calls afterFault after each.
func (c *testCluster) runFaults(afterFault func(name string)) {
	c.t.Helper()
	waitForFailover := func(owner string) {
		c.waitUntil("a failover from "+owner, func() bool { partition := c.locateNamespace(); return partition.Owner != owner && partition.IsServing })
	}
	faults := []struct {
		name   string
		inject func(partition *wire.PartitionStatus) error
	}{
		{"crash", func(partition *wire.PartitionStatus) error {
			c.Kill(partition.Owner)
			waitForFailover(partition.Owner)
			return c.Restart(partition.Owner)
		}},
		{"pause", func(partition *wire.PartitionStatus) error {
			check(c.t, c.Signal(partition.Owner, syscall.SIGSTOP))
			waitForFailover(partition.Owner)
			time.Sleep(500 * time.Millisecond) // The new owner takes writes, which the old one lacks.
			return c.Signal(partition.Owner, syscall.SIGCONT)
		}},
		{"move", func(partition *wire.PartitionStatus) error {
			nodes := slices.DeleteFunc([]string{"n1", "n2", "n3", "n4"}, func(node string) bool {
				return slices.ContainsFunc(partition.Members, func(member *wire.MemberStatus) bool { return member.Name == node })
			})
			_, err := c.Admin().MovePartition(c.ctx, partition.Partition, nodes[0], admin.Wait{})
			return err
		}},
		{"split", func(partition *wire.PartitionStatus) error {
			_, err := c.Admin().SplitPartition(c.ctx, partition.Partition, admin.Wait{})
			return err
		}},
	}
	for _, fault := range faults {
		before := c.locateNamespace()
		check(c.t, fault.inject(before))
		check(c.t, localcluster.WaitUntilHealthy(c.ctx, c.Admin(), c.Layout().NodeCount))
		if after := c.locateNamespace(); after.Epoch == before.Epoch && after.Partition == before.Partition {
			c.t.Fatalf("the %s has left partition %d in epoch %d", fault.name, after.Partition, after.Epoch)
		}
		afterFault(fault.name)
	}
}
