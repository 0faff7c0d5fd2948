package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
)

func TestRepairsAreSpreadOverAQuarterOfTheDelay(t *testing.T) {
	for _, partitionCount := range []int{512, 1024} {
		c := newCluster(t, clusterShape{nodeCount: 48, rackCount: 8, partitionCount: partitionCount, policy: policy.Policy{DisablesBalancing: true}})
		lostCount := 0
		for index := 0; index < len(c.nodes); index += 8 {
			lostCount += len(c.nodes[index].copies)
			c.nodes[index].kill()
		}
		c.run(32500 * time.Millisecond)
		if c.transferCount < lostCount/5 || c.transferCount > lostCount/2 {
			t.Fatalf("%d of %d repairs started in 2.5 s, expected about a third", c.transferCount, lostCount)
		}
		c.waitUntilHealthy(8 * time.Second)
	}
}
