package e2e

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// The outage is shorter than the default --shutdown-timeout of 15 s.
func TestStoppingNodeWaitsOutAControllerOutage(t *testing.T) {
	const outage = 7 * time.Second
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	partition, err := c.Admin().LocatePartition(c.ctx, []byte("key"))
	check(t, err)
	c.signalEach(syscall.SIGSTOP, "c1")
	c.signalEach(syscall.SIGTERM, partition.Owner)
	ctx, cancel := context.WithTimeout(c.ctx, outage)
	defer cancel()
	if err := c.WaitForExit(ctx, partition.Owner); ctx.Err() == nil {
		t.Fatalf("%s exited within %v with error %v, expected that it waits for its handover", partition.Owner, outage, err)
	}
	c.signalEach(syscall.SIGCONT, "c1")
	check(t, c.WaitForExit(c.ctx, partition.Owner))
}
