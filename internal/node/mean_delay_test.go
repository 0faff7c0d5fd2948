package node

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestMeanDelayCountsOnlyLastingDelaysOfMostLinks(t *testing.T) {
	const stall = 8 * time.Millisecond
	for name, test := range map[string]struct {
		floor                                time.Duration
		delayedPeerCount, delayedSecondCount int
		expectedLowest, expectedHighest      time.Duration
	}{
		"stalls of the node":     {time.Millisecond, 8, 3, stall / 2, stall / 2},
		"stalls for two seconds": {time.Millisecond, 8, 2, 0, stall / 2},
		"stalls of six peers":    {time.Millisecond, 6, 3, 0, 0},
		"distant peers":          {30 * time.Millisecond, 0, 0, 0, 0},
	} {
		var history meanDelayHistory
		peers := []*peer{{}, {}, {}, {}, {}, {}, {}, {}}
		for interval := range len(history) {
			for index, p := range peers {
				p.timer.mean.add(test.floor)
				if index < test.delayedPeerCount && interval < test.delayedSecondCount*delayIntervalsPerSecond {
					p.timer.mean.add(test.floor + stall)
				}
			}
			history.endInterval(peers)
		}
		if lowest, highest := history.getRange(); lowest != test.expectedLowest || highest != test.expectedHighest {
			t.Errorf("%s: the means are %v to %v, expected %v to %v", name, lowest, highest, test.expectedLowest, test.expectedHighest)
		}
	}
}

func TestLongerRouteBecomesNormal(t *testing.T) {
	var mean roundTripMean
	mean.add(time.Millisecond)
	mean.takeExcess()
	var excess time.Duration
	for range 2 * time.Minute / delayInterval {
		mean.add(5 * time.Millisecond)
		excess = mean.takeExcess()
	}
	if excess != 0 {
		t.Errorf("the excess is %v after 2 minutes, expected 0", excess)
	}
}

func TestSlowNodeOffersNoReadsAsAReplica(t *testing.T) {
	n := &Node{peers: &peerSet{}}
	for _, test := range []struct {
		limits       *wire.OwnershipLimits
		expectedRate uint64
	}{{nil, 1}, {&wire.OwnershipLimits{ProbationMs: 30_000}, 0}} {
		n.controller.ownershipLimits = test.limits
		if rate := n.getAnnouncedRequestRate(); rate != test.expectedRate {
			t.Errorf("with the limits %v, the node announces the rate %d, expected %d", test.limits, rate, test.expectedRate)
		}
	}
}
