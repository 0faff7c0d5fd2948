package e2e

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/wire"
)

// locatedKey is a key with its partition, and the nodes that hold it.
type locatedKey struct {
	key       string
	partition uint64
	nodes     []string
}

func (c *testCluster) locate(key string) *wire.PartitionStatus {
	c.t.Helper()
	status, err := c.Admin().LocatePartition(c.ctx, []byte(key))
	check(c.t, err)
	return status
}

// findKeysOnDisjointNodes returns count keys, no two of which have a copy on the same node.
func (c *testCluster) findKeysOnDisjointNodes(count int) (keys []locatedKey) {
	var usedNodes []string
	for index := 0; len(keys) < count; index++ {
		if index == 100 {
			c.t.Fatalf("only keys %v are on disjoint nodes, expected %d", keys, count)
		}
		found := locatedKey{key: fmt.Sprint("key", index)}
		status := c.locate(found.key)
		for _, member := range status.Members {
			found.partition, found.nodes = status.Partition, append(found.nodes, member.Name)
		}
		if !slices.ContainsFunc(found.nodes, func(node string) bool { return slices.Contains(usedNodes, node) }) {
			keys, usedNodes = append(keys, found), append(usedNodes, found.nodes...)
		}
	}
	return keys
}

// The session's partition is unavailable for less than its TTL, and a third partition is lost too.
func TestAcceptedLossRevokesASessionWhosePartitionIsBrieflyUnavailable(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 9, RackCount: 3, PartitionCount: 3})
	keys := c.findKeysOnDisjointNodes(3)
	job, host, lostNodes := keys[0], keys[1], slices.Concat(keys[0].nodes, keys[2].nodes)
	session, err := c.client.OpenSession(c.ctx, host.key, client.LeaseOptions{TTL: time.Hour})
	check(t, err)
	lease, err := c.client.TryLock(c.ctx, job.key, client.LeaseOptions{Session: session})
	check(t, err)

	c.Kill(slices.Concat(lostNodes, host.nodes)...)
	for _, id := range lostNodes {
		check(t, os.RemoveAll(c.GetProcess(id).DataDirectory))
	}
	c.restart(lostNodes...)
	waitUntil(t, "the session's partition was unavailable", func() bool { return !c.locate(host.key).IsServing })
	waitUntil(t, "two partitions were lost", func() bool { return c.locate(job.key).IsLost && c.locate(keys[2].key).IsLost })
	c.runUntilAccepted("partition", "accept-loss", fmt.Sprint(job.partition), "--lease-delay=150m")
	skipping := []string{"session", "revoke-all", "--skip-partitions", fmt.Sprint(keys[2].partition)}
	waitUntil(t, "the failure named the unavailable partition", func() bool { // On a busy machine, an earlier step can time out.
		output, status := runCommand(t, "", append(skipping, "--timeout=1s", c.getEndpointsFlag())...)
		if status != 1 {
			t.Fatalf("session revoke-all: status %d and output %q, expected 1", status, output)
		}
		return strings.Contains(output, fmt.Sprint("partition ", host.partition))
	})
	c.expectDelayedAcquisition(job.key, "session revoke-all")
	waitUntil(t, "the status had the suspension", func() bool {
		output, _ := runCommand(t, "", "status", "--output=json", c.getEndpointsFlag())
		return strings.Contains(output, "lease_delay_suspended")
	})
	done := make(chan struct{})
	time.AfterFunc(time.Second, func() { // The command waits meanwhile.
		defer close(done)
		for _, id := range host.nodes {
			if err := c.Restart(id); err != nil {
				t.Error(err)
			}
		}
	})
	c.runUntilAccepted(append(skipping, "--timeout=1m")...)
	<-done

	if _, err := session.SetValue(c.ctx, nil); !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("renewal of the session: error %v, expected %v", err, client.ErrLeaseLost)
	}
	if err := lease.Err(); !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("the lost lease has error %v, expected %v", err, client.ErrLeaseLost)
	}
	c.expectDelayedAcquisition(job.key, "for another")
}

// The lease delay of 0 represents one that the session has outlasted. The command gets only the controller's address.
func TestAcceptedLossEndsASessionInTheRemainingCopy(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 5, RackCount: 5, PartitionCount: 1})
	host := c.findKeysOnDisjointNodes(1)[0]
	survivor := c.locate(host.key).Owner
	lostNodes := slices.DeleteFunc(host.nodes, func(node string) bool { return node == survivor })
	check(t, c.Signal(lostNodes[0], syscall.SIGSTOP))
	session, err := c.client.OpenSession(c.ctx, host.key, client.LeaseOptions{TTL: time.Hour})
	check(t, err)
	check(t, c.Signal(lostNodes[0], syscall.SIGCONT))
	c.Kill(survivor)
	_, err = c.client.TryLock(c.ctx, "job", client.LeaseOptions{Session: session})
	check(t, err)
	c.Kill(lostNodes...)
	c.restart(survivor)
	for _, name := range lostNodes {
		c.runUntilAccepted("node", "remove", name, "--lost", "--force")
	}
	waitUntil(t, "the loss was accepted", func() bool {
		_, status := runCommand(t, "", "partition", "accept-loss", fmt.Sprint(host.partition), "--lease-delay=0", "--endpoints", c.GetProcess("c1").Address)
		return status == 0
	})

	_, err = c.client.TryLock(c.ctx, "job", client.LeaseOptions{})
	check(t, err)
	if _, err := session.SetValue(c.ctx, nil); !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("renewal of a session whose lease has another holder: error %v, expected %v", err, client.ErrLeaseLost)
	}
}

// The controller returns to an image from before the accepted loss, so only the job's partition knows of it.
func TestAcceptedLossEndsASessionWhoseLostPartitionReturns(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 9, RackCount: 3, PartitionCount: 3})
	keys := c.findKeysOnDisjointNodes(3)
	job, host, lostNodes := keys[0], keys[1], slices.Concat(keys[0].nodes, keys[1].nodes)
	session, err := c.client.OpenSession(c.ctx, host.key, client.LeaseOptions{TTL: time.Hour})
	check(t, err)
	_, err = c.client.TryLock(c.ctx, job.key, client.LeaseOptions{Session: session})
	check(t, err)
	c.Kill(lostNodes...)
	for _, id := range lostNodes {
		directory := c.GetProcess(id).DataDirectory
		check(t, os.Rename(directory, directory+".saved"))
	}
	c.restart(lostNodes...)
	waitUntil(t, "both partitions were lost", func() bool { return c.locate(job.key).IsLost && c.locate(host.key).IsLost })
	c.Kill("c1")
	check(t, os.CopyFS(c.GetProcess("c1").DataDirectory+".saved", os.DirFS(c.GetProcess("c1").DataDirectory)))
	c.restart("c1")
	c.runUntilAccepted("partition", "accept-loss", fmt.Sprint(job.partition), "--lease-delay=0")
	if _, err := c.client.Get(c.ctx, job.key); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("Get(%q) after the accepted loss: error %v, expected %v", job.key, err, client.ErrNotFound)
	}

	returning := append([]string{"c1"}, host.nodes...)
	c.Kill(returning...)
	for _, id := range returning {
		directory := c.GetProcess(id).DataDirectory
		check(t, os.RemoveAll(directory))
		check(t, os.Rename(directory+".saved", directory))
	}
	c.restart(returning...)
	_, err = session.SetValue(c.ctx, nil)
	check(t, err)
	c.expectDelayedAcquisition(job.key, "session revoke-all")

	c.runUntilAccepted("session", "revoke-all")
	_, err = c.client.TryLock(c.ctx, job.key, client.LeaseOptions{})
	check(t, err)
	if _, err := session.SetValue(c.ctx, nil); !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("renewal of a session whose lease has another holder: error %v, expected %v", err, client.ErrLeaseLost)
	}
}
