package node

import (
	"slices"
	"time"
)

// A baseline forgets a round trip after one or two baselinePeriods, so a lasting change of a route becomes normal.
const baselinePeriod = time.Hour

// baselineTable holds the shortest round trip to each zone. A link has the baseline of its peer's zone, so one that is
// slow from its first message on is recognized too. A peer without a zone has the baseline 0.
//
// A peer can state a wrong zone, so its round trips count only while it has that zone and is monitored.
// Those of the last peer of a zone stay, for the zone's return.
type baselineTable struct {
	minima       map[*peer]*peerMinimum
	byZone       map[string]time.Duration
	periodEndsAt time.Duration
}

// peerMinimum is the shortest round trip to one peer in the present and the previous baselinePeriod, or 0.
type peerMinimum struct {
	zone                      string
	present, previous         time.Duration
	isMonitored, wasMonitored bool
}

// update adds the round trips of the present interval. peers are the monitored ones.
func (t *baselineTable) update(peers []*peer, now time.Duration) {
	if t.minima == nil {
		t.minima, t.byZone = map[*peer]*peerMinimum{}, map[string]time.Duration{}
	}
	hasPeriodEnded := now >= t.periodEndsAt
	if hasPeriodEnded {
		t.periodEndsAt = now + baselinePeriod
	}
	for p, minimum := range t.minima {
		if hasPeriodEnded {
			minimum.present, minimum.previous = 0, minimum.present
		}
		minimum.isMonitored, minimum.wasMonitored = false, minimum.isMonitored
		if minimum.zone != p.info.GetZone() || minimum.present+minimum.previous == 0 {
			delete(t.minima, p)
		}
	}
	for _, p := range peers {
		t.observe(p)
	}
	clear(t.byZone)
	for p, minimum := range t.minima {
		if minimum.wasMonitored && !minimum.isMonitored && t.hasMeasuredPeer(peers, minimum.zone) {
			delete(t.minima, p)
		} else {
			t.byZone[minimum.zone] = minNonzero(t.byZone[minimum.zone], minNonzero(minimum.present, minimum.previous))
		}
	}
}

func (t *baselineTable) observe(p *peer) {
	minimum, roundTrip := t.minima[p], p.timer.quality.shortestRoundTrips[0]
	if minimum == nil {
		if p.info.GetZone() == "" || roundTrip == 0 {
			return
		}
		minimum = &peerMinimum{zone: p.info.Zone}
		t.minima[p] = minimum
	}
	minimum.present, minimum.isMonitored = minNonzero(minimum.present, roundTrip), true
}

func (t *baselineTable) hasMeasuredPeer(peers []*peer, zone string) bool {
	return slices.ContainsFunc(peers, func(p *peer) bool { return p.info.GetZone() == zone && t.minima[p] != nil })
}

func (t *baselineTable) get(p *peer) time.Duration { return t.byZone[p.info.GetZone()] }
