package e2e

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

func TestLeaseDelayHoldsBackAWriteThatStartsATerm(t *testing.T) {
	old := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	path := old.createBackup()
	restored := old.replaceByAwaitingCluster()
	restored.mustRun("restore", path, "--lease-delay=1h")
	restored.put(stateKey, "served")
	request := &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("election"), StartsTerm: true}
	ctx, cancel := context.WithTimeout(restored.ctx, time.Second)
	defer cancel()
	if _, err := restored.client.Do(ctx, request); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("during the lease delay: error %v, expected %v", err, client.ErrUnavailable)
	}
	restored.mustRun("lease", "shorten-delay", "0")
	_, err := restored.client.Do(restored.ctx, request)
	check(t, err)
}

func TestStatedLeaseDelayAppliesIfAnotherRestoreCompletesFirst(t *testing.T) {
	old := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	path, endpoints := old.createBackup(), old.getEndpointsFlag()
	restored := old.replaceByAwaitingCluster()
	restored.Kill("n2", "n3")
	expectFailure(t, 5, "incomplete", "", "restore", path, "--lease-delay=150m", "--timeout=3s", endpoints)
	restored.restart("n2", "n3")
	restored.mustRun("restore", path, "--lease-delay=1s")
	restored.expectLeaseDelay("for another 2h")
}

// expectLeaseDelay checks that no lease is granted, and that status has description.
func (c *testCluster) expectLeaseDelay(description string) {
	c.t.Helper()
	waitUntil(c.t, "status showed the lease delay "+description, func() bool {
		output, _ := runCommand(c.t, "", "status", c.getEndpointsFlag())
		return strings.Contains(output, description)
	})
	c.expectDelayedAcquisition(leaseKey, "lease delay")
}

// expectDelayedAcquisition requires that the lease delay rejects an acquisition of key with expectedText. It repeats one
// that has no answer within its timeout. If that had applied, the repetition would find the key held.
func (c *testCluster) expectDelayedAcquisition(key, expectedText string) {
	c.t.Helper()
	waitUntil(c.t, "the lease delay rejected an acquisition with "+expectedText, func() bool {
		output, status := runCommand(c.t, "", "lease", "acquire", key, "--holder=next", "--timeout=1s", c.getEndpointsFlag())
		if status != 1 && status != 5 {
			c.t.Fatalf("acquisition of %q in a lease delay: status %d and output %q, expected 1 and %q", key, status, output, expectedText)
		}
		return status == 1 && strings.Contains(output, expectedText)
	})
}

func TestSecondAcceptLossExtendsTheLeaseDelayUntilItHasEnded(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	c.put(stateKey, "lost")
	c.acceptLossOfAllCopies(1, "30m")
	c.expectLeaseDelay("for another 29m")
	c.mustRun("partition", "accept-loss", "1", "--lease-delay=150m")
	c.expectLeaseDelay("for another 2h")
	c.mustRun("lease", "shorten-delay", "0")
	expectFailure(t, 1, "", "", "partition", "accept-loss", "1", "--lease-delay=150m", c.getEndpointsFlag())
	c.mustRun("lease", "acquire", leaseKey, "--holder=next")
}
