package fsm

import (
	"strings"
	"testing"
	"time"
)

func TestPartitionListMarksAnEpochThatMayBeOutdated(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	getChange := func() string {
		return c.leader.leader.status.newPartitionsReply(c.getPartition(1)).Partitions[0].Change
	}
	c.leader.Doubt, c.follower.Doubt = c.leader.Doubt+1, c.follower.Doubt+1
	if change := getChange(); !strings.Contains(change, "may be outdated") {
		t.Errorf("change %q in a doubt, expected a warning", change)
	}
	c.leader.Doubt, c.follower.Doubt = c.leader.Doubt-1, c.follower.Doubt-1
	if c.run(time.Second); getChange() != "" {
		t.Errorf("change %q without a doubt, expected none", getChange())
	}
}
