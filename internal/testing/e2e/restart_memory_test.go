package e2e

import (
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

func startPartitionedCluster(t *testing.T, partitionCount int) *testCluster {
	return startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: partitionCount})
}

// writeValues writes totalMiB to keyCount keys in turn.
func (c *testCluster) writeValues(totalMiB, keyCount int) {
	const valueBytes = 8 << 10
	value, index := make([]byte, valueBytes), 0
	for range totalMiB {
		var puts []client.Operation
		for ; len(puts)*valueBytes < 1<<20; index++ {
			puts = append(puts, client.OpPut(fmt.Sprint("key/", index%keyCount), value))
		}
		for _, result := range c.client.Batch(c.ctx, puts...) {
			check(c.t, result.Err)
		}
	}
}

func (c *testCluster) splitUntil(partitionCount int) {
	for partitions := c.listPartitions(); len(partitions) < partitionCount; partitions = c.listPartitions() {
		for _, partition := range partitions {
			c.runUntilAccepted("partition", "split", fmt.Sprint(partition.Partition))
		}
	}
}

// checkRestartMemory restarts n1, and returns an error if it needs much more memory than at any earlier time.
func (c *testCluster) checkRestartMemory() error {
	const toleranceBytes = 160 << 20
	readPeakBytes := func() int64 {
		c.waitUntilReady("n1")
		check(c.t, localcluster.WaitUntilHealthy(c.ctx, c.Admin(), 3))
		usage, err := launch.ReadUsage([]int{c.GetProcess("n1").PID})
		check(c.t, err)
		return usage.PeakRSSBytes
	}
	earlierBytes := readPeakBytes()
	c.Kill("n1")
	c.restart("n1")
	restartBytes := readPeakBytes()
	c.t.Logf("peaks: %d MiB in normal operation, %d MiB in the restart", earlierBytes>>20, restartBytes>>20)
	if restartBytes > earlierBytes+toleranceBytes {
		return fmt.Errorf("the restart peaked at %d MiB, and normal operation at %d MiB", restartBytes>>20, earlierBytes>>20)
	}
	return nil
}

func TestRestartAfterSplitsNeedsNoMoreMemory(t *testing.T) {
	skipUnlessHeavy(t)
	c := startPartitionedCluster(t, 1)
	c.writeValues(48, 6000)
	c.splitUntil(64)
	if err := c.checkRestartMemory(); err != nil {
		t.Errorf("%v", err)
	}
}

func TestRestartAfterAMembersAbsenceNeedsNoMoreMemory(t *testing.T) {
	skipUnlessHeavy(t)
	c := startPartitionedCluster(t, 1)
	c.Kill("n3")
	c.writeValues(120, 256)
	c.restart("n3")
	c.waitUntilReady("n3")
	c.splitUntil(8)
	if err := c.checkRestartMemory(); err != nil {
		t.Errorf("%v", err)
	}
}

func TestRestartWithManyPartitionsNeedsNoMoreMemory(t *testing.T) {
	skipUnlessHeavy(t)
	c := startPartitionedCluster(t, 512)
	c.writeValues(220, 2048)
	if err := c.checkRestartMemory(); err != nil {
		t.Errorf("%v", err)
	}
}
