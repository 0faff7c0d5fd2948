package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

const (
	leaseKey = "{job}/lease"
	stateKey = "{job}/state"
)

// mustRun runs the command line against the cluster, and expects status 0.
func (c *testCluster) mustRun(arguments ...string) {
	c.t.Helper()
	if output, status := runCommand(c.t, "", append(arguments, c.getEndpointsFlag())...); status != 0 {
		c.t.Fatalf("%q: status %d, output %q", arguments, status, output)
	}
}

// runUntilAccepted repeats a command that the controller rejects until it knows the nodes' state.
func (c *testCluster) runUntilAccepted(arguments ...string) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%q succeeded", arguments), func() bool {
		_, status := runCommand(c.t, "", append(arguments, c.getEndpointsFlag())...)
		return status == 0
	})
}

func (c *testCluster) getEndpointsFlag() string {
	return "--endpoints=" + strings.Join(c.ListEndpoints(), ",")
}

// lostState is what clients hold from writes that a recovery does not bring back.
type lostState struct {
	lease   *client.Lease
	version uint64
	cursor  client.Cursor
}

func (c *testCluster) createLostState() lostState {
	c.t.Helper()
	for range 100 {
		c.put(stateKey, "lost")
	}
	lease, err := c.client.TryLock(c.ctx, leaseKey, client.LeaseOptions{TTL: time.Hour})
	check(c.t, err)
	version := c.put(stateKey, "lost")
	list, err := c.client.List(c.ctx, "{job}", client.ListOptions{})
	check(c.t, err)
	return lostState{lease: lease, version: version, cursor: list.Cursor}
}

// expectFenced checks that the cluster issues only numbers above those of lost, and rejects its token and its cursor.
func (c *testCluster) expectFenced(lost lostState, expectedWatchError error) {
	c.t.Helper()
	acquired, err := c.client.AcquireLease(c.ctx, leaseKey, "successor", time.Hour, nil)
	if version := c.put(stateKey, "recovered"); err != nil || min(acquired.Token, version) <= lost.version {
		c.t.Errorf("token %d (error %v) and version %d, expected both above %d", acquired.Token, err, version, lost.version)
	}
	if _, err := c.client.RenewLease(c.ctx, leaseKey, lost.lease.Token(), nil); !errors.Is(err, client.ErrLeaseLost) {
		c.t.Errorf("RenewLease with the old token: error %v, expected %v", err, client.ErrLeaseLost)
	}
	watcher, err := c.client.Watch(c.ctx, "{job}", client.WatchOptions{Prefix: true, After: lost.cursor})
	if err == nil {
		defer watcher.Close()
		_, err = watcher.Next(c.ctx)
	}
	if !errors.Is(err, expectedWatchError) {
		c.t.Errorf("watch from the old cursor: error %v, expected %v", err, expectedWatchError)
	}
}

func TestBackupUnderLoadRestoresEveryEarlierWrite(t *testing.T) {
	source := startCluster(t)
	oldLease, err := source.client.AcquireLease(source.ctx, "held", "worker", time.Hour, []byte("value"))
	check(t, err)
	writers := startLoad(source)
	var acknowledgedCounts [writerCount]int64
	for index := range acknowledgedCounts {
		acknowledgedCounts[index] = writers.writeCounts[index].Load()
	}
	path := filepath.Join(t.TempDir(), "backup")
	source.mustRun("backup", path)
	writers.stopAndVerify()
	expectFailure(t, 1, "not empty", "", source.getEndpointsFlag(), "restore", path, "--test-copy")

	target := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 4, RackCount: 4, PartitionCount: 5})
	content, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path+".truncated", content[:len(content)-1], 0o600))
	expectFailure(t, 1, "truncated or altered", "", target.getEndpointsFlag(), "restore", path+".truncated")
	target.mustRun("restore", path, "--test-copy")

	for index, acknowledgedCount := range acknowledgedCounts {
		result, err := target.client.Get(target.ctx, getCounterKey(index))
		if count, _ := strconv.ParseInt(string(result.Value), 10, 64); err != nil || count < acknowledgedCount {
			t.Errorf("Get(%q): value %q, error %v, expected at least %d", result.Key, result.Value, err, acknowledgedCount)
		}
	}
	if _, err := target.client.RenewLease(target.ctx, "held", oldLease.Token, nil); !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("RenewLease with the old token: error %v, expected %v", err, client.ErrLeaseLost)
	}
	if _, err := target.client.TryLock(target.ctx, "held", client.LeaseOptions{}); !errors.Is(err, client.ErrLeaseHeld) {
		t.Errorf("TryLock within the old holder's TTL: error %v, expected %v", err, client.ErrLeaseHeld)
	}
}

func TestRestoredClusterFencesTheOldOne(t *testing.T) {
	old := startCluster(t)
	old.put(stateKey, "saved")
	path := filepath.Join(t.TempDir(), "backup")
	old.mustRun("backup", path)
	lost := old.createLostState()
	old.Kill(old.listIDs()...)

	restored := startClusterWithLayout(t, old.Layout()) // It has the same addresses.
	expectFailure(t, 2, "--await-restore", "", "restore", path, restored.getEndpointsFlag())
	restored.mustRun("restore", path, "--test-copy")
	restored.expectValue(stateKey, "saved")
	restored.expectFenced(lost, client.ErrWrongCluster)
	limited, cancel := context.WithTimeout(old.ctx, time.Second)
	defer cancel()
	if _, err := old.client.Get(limited, stateKey); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("old client: error %v from a cluster that is no declared successor, expected %v", err, client.ErrUnavailable)
	}

	restored.Kill("n1")
	expectFailure(t, 6, "cluster", "", old.getArguments("n1")...)
	restored.expectValue(stateKey, "recovered")
}

func TestAcceptedLossFencesTheLostWrites(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 5, RackCount: 5, PartitionCount: 1})
	partition, err := c.Admin().LocatePartition(c.ctx, []byte(stateKey))
	check(t, err)
	survivor, lostNodes := partition.Owner, []string{}
	for _, member := range partition.Members {
		if member.Name != survivor {
			lostNodes = append(lostNodes, member.Name)
		}
	}
	// Two replicas can commit a write before it is on their owner's disk, but one cannot.
	check(t, c.Signal(lostNodes[0], syscall.SIGSTOP))
	c.put(stateKey, "kept")
	check(t, c.Signal(lostNodes[0], syscall.SIGCONT))
	c.Kill(survivor)
	lost := c.createLostState()
	c.Kill(lostNodes...)
	c.restart(survivor)
	for _, name := range lostNodes {
		c.runUntilAccepted("node", "remove", name, "--lost", "--force")
	}
	id, endpoints := fmt.Sprint(partition.Partition), c.getEndpointsFlag()
	expectFailure(t, 2, "--lease-delay is required", "", "partition", "accept-loss", id, endpoints)
	c.runUntilAccepted("partition", "accept-loss", id, "--lease-delay=150m")

	c.expectValue(stateKey, "kept")
	c.expectLeaseDelay("for another 2h")
	c.mustRun("lease", "shorten-delay", "0", "--partition", id)
	c.expectFenced(lost, client.ErrHistoryLost)
	if _, err := lost.lease.Put(c.ctx, stateKey, nil); !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("Put under the lost lease: error %v, expected %v", err, client.ErrLeaseLost)
	}
	expectFailure(t, 6, "was removed from the cluster", "", c.getArguments(lostNodes[0])...)
	c.expectValue(stateKey, "recovered")
}

func TestLossOfEveryCopyReissuesNoVersionOfARestoredCluster(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	path := filepath.Join(t.TempDir(), "backup")
	c.mustRun("backup", path)
	c.mustRun("restore", path, "--test-copy")
	lost := c.createLostState()
	partition, err := c.Admin().LocatePartition(c.ctx, []byte(stateKey))
	check(t, err)
	c.acceptLossOfAllCopies(partition.Partition, "0")
	c.expectFenced(lost, client.ErrHistoryLost)
}

// acceptLossOfAllCopies restarts the three nodes with empty disks, and accepts the loss of partition, which holds stateKey.
func (c *testCluster) acceptLossOfAllCopies(partition uint64, leaseDelay string) {
	nodes := []string{"n1", "n2", "n3"}
	c.Kill(nodes...)
	for _, id := range nodes {
		check(c.t, os.RemoveAll(c.GetProcess(id).DataDirectory))
	}
	c.restart(nodes...)
	c.runUntilAccepted("partition", "accept-loss", fmt.Sprint(partition), "--lease-delay="+leaseDelay)
	// The read also gives the client a version after the jump. Without one, a retried write has an unknown outcome.
	if _, err := c.client.Get(c.ctx, stateKey); !errors.Is(err, client.ErrNotFound) {
		c.t.Errorf("Get(%q): error %v, expected %v", stateKey, err, client.ErrNotFound)
	}
}
