package node_test

import (
	"testing"

	"github.com/epochkv/epochkv/internal/wire"
)

// The scripts' controller registers every node with the doubt 0, like one with images from cluster version 4.
func TestOwnerThatKnowsALaterDoubtMakesNoCopyCurrent(t *testing.T) {
	for _, doubt := range []uint64{0, 7} {
		c := newCluster(t)
		envelope := c.buildMapUpdate(nil, false)
		envelope.MapUpdate.DoubtChange = &wire.DoubtChange{Doubt: doubt}
		c.machines[0].receive(encodeMessage(t, envelope))
		c.runSteps("write A value=1\nsettle A B C\ndelete-marker B\nrestart B\nnotify A B C\nsettle A B C")
		if report := c.machines[1].getCopyReport(); report.IsCurrent != (doubt == 0) {
			t.Errorf("B reports {%v} beside an owner with the doubt %d, expected is_current %t", report, doubt, doubt == 0)
		}
	}
}
