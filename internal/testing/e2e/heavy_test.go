package e2e

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

var runsHeavyTests = flag.Bool("heavy", false, "also run the tests that need several cores or gigabytes")

// skipUnlessHeavy must be the first line of its test, by which `.ci/run heavy` finds it.
func skipUnlessHeavy(t *testing.T) {
	if !*runsHeavyTests {
		t.Skip("needs -heavy")
	}
	t.Parallel()
}

const (
	smallQuotaBytes, smallBufferBytes = 64 << 20, 64 << 20
	// smallMemoryBoundBytes is the bound of docs/reference/limits.md for the nodes of startSmallCluster.
	smallMemoryBoundBytes = smallQuotaBytes*5/4 + 512<<20 + smallBufferBytes*3/2
)

// startSmallCluster starts three nodes with TLS, and with small limits on memory.
func startSmallCluster(t *testing.T, partitionCount int) *testCluster {
	layout := localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: partitionCount, UsesTLS: true}
	return startClusterWithFlags(t, localcluster.Config{Layout: layout}, localcluster.RoleNode,
		fmt.Sprint("--memory-quota=", smallQuotaBytes), fmt.Sprint("--max-buffered-bytes=", smallBufferBytes))
}

// checkMemoryBound returns an error if a node of startSmallCluster has exceeded smallMemoryBoundBytes.
func (c *testCluster) checkMemoryBound() error {
	usage, err := launch.ReadUsage([]int{c.GetProcess("n1").PID, c.GetProcess("n2").PID, c.GetProcess("n3").PID})
	if check(c.t, err); usage.PeakRSSBytes > smallMemoryBoundBytes {
		return fmt.Errorf("a node peaked at %d MiB, expected at most %d", usage.PeakRSSBytes>>20, smallMemoryBoundBytes>>20)
	}
	return nil
}

// countFailovers returns the number of epochs that c1 has begun because an owner seemed to have failed.
func (c *testCluster) countFailovers() int {
	log, err := os.ReadFile(c.GetProcess("c1").LogFile)
	check(c.t, err)
	return strings.Count(string(log), `reason="failover`)
}

// runConcurrently returns once count calls of task have ended.
func runConcurrently(count int, task func(index int)) {
	var tasks sync.WaitGroup
	for index := range count {
		tasks.Go(func() { task(index) })
	}
	tasks.Wait()
}
