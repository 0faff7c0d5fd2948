package fsm

import (
	"strings"
	"testing"
	"time"
)

func TestBothSurvivingMembersSendRepairs(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 48, rackCount: 8, partitionCount: 512})
	c.transferTime = 3 * time.Second
	for id := uint64(512); id < 1024; id++ {
		c.loads[id] = modelLoad{liveBytes: 40 << 20}
	}
	for index := 0; index < len(c.nodes); index += 8 {
		c.nodes[index].kill()
	}
	c.run(30 * time.Second)
	// One owner has 11 of the 192 repairs, and would need 18 s for them.
	c.waitUntilHealthy(15 * time.Second)
}

func TestOwnerBeginsAtMostTenRepairEpochsInASecond(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 6, partitionCount: 512})
	c.transferTime = time.Nanosecond
	c.nodes[0].kill()
	c.run(25 * time.Second)
	highestCount := 0
	for range 30 {
		c.log.Reset()
		c.run(time.Second)
		for _, n := range c.nodes {
			highestCount = max(highestCount, strings.Count(c.log.String(), "owner="+n.name+` reason="repair`))
		}
	}
	if highestCount < 5 || highestCount > 10 {
		t.Errorf("the busiest owner began %d repair epochs in a second, expected 5 to 10", highestCount)
	}
	c.waitUntilHealthy(time.Second)
}
