package faulttest

import (
	"time"

	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
)

const (
	// cutSubsetCount counts the non-empty subsets of the directed links between one member and its four counterparts.
	cutSubsetCount = 1<<8 - 1
	// maxEpochsPerCut is the number of epochs above which a lasting cut counts as the cause of endless failovers.
	maxEpochsPerCut = 4
	// detectionTime exceeds the time in which the cluster reacts to a cut.
	detectionTime = time.Second
)

// cut is a subset of the links between victim and the two other members, the controller and the clients.
// The two others remain a quorum that can talk to the controller, so service must go on.
type cut struct {
	victim string
	links  []faultnet.Link
}

func runOneWayCut(r *run) {
	s := r.newSetup(1)
	s.rate = 500
	r.start(s)
	maxEpochCount := 0
	for _, subset := range r.random.Perm(cutSubsetCount)[:chooseForm(r, 4, cutSubsetCount)] {
		for _, isOwner := range []bool{true, false} {
			maxEpochCount = max(maxEpochCount, r.holdCut(r.drawCut(subset+1, isOwner), detectionTime))
		}
	}
	for range chooseForm(r, 1, 8) {
		c := r.drawCut(1+r.random.IntN(cutSubsetCount), true)
		for range chooseForm(r, 3, 8) {
			duration := time.Duration(100+r.random.IntN(900)) * time.Millisecond
			r.applyCut(c)
			r.sleep(duration)
			r.heal(c.victim)
			r.sleep(duration)
		}
		maxEpochCount = max(maxEpochCount, r.holdCut(c, maxOutage+detectionTime))
	}
	r.addCount("max_epochs_per_cut", maxEpochCount)

	// A cut that must cause a failover shows that cuts take effect.
	r.failOwner(func(string) time.Duration { return r.applyCut(r.drawCut(0b0101, true)) })
}

// drawCut includes the link to counterpart i if subset has bit 2i, and the link from it if subset has bit 2i+1.
func (r *run) drawCut(subset int, isOwner bool) cut {
	victim, first, second := r.drawMembers(r.getTarget())
	if !isOwner {
		victim, first = first, victim
	}
	clients := []string{faultnet.Anonymous, r.probe.name, r.load.watchers[0].name}
	for _, c := range r.load.callers {
		clients = append(clients, c.name)
	}
	c := cut{victim: victim}
	for index, counterpart := range [][]string{{first}, {second}, r.listControllers(), clients} {
		for _, other := range counterpart {
			if subset>>(2*index)&1 != 0 {
				c.links = append(c.links, faultnet.Link{From: victim, To: other})
			}
			if subset>>(2*index)&2 != 0 {
				c.links = append(c.links, faultnet.Link{From: other, To: victim})
			}
		}
	}
	return c
}

func (r *run) applyCut(c cut) time.Duration {
	r.network.SetFault(faultnet.Fault{IsCut: true}, c.links...)
	return r.addEvent("cut %v", c.links)
}

// holdCut keeps c for at least duration, and until the partition has served under it. It returns the number of epochs begun.
func (r *run) holdCut(c cut, duration time.Duration) int {
	before := r.observer.getCounts()
	cutAt := r.applyCut(c)
	r.sleep(detectionTime)
	r.requireService(cutAt)
	r.sleep(cutAt + duration - r.readClock())
	epochCount := r.observer.getCounts().epochCount - before.epochCount
	r.expect(epochCount <= maxEpochsPerCut, "%d epochs began during the cut %v", epochCount, c.links)
	r.heal(c.victim)
	r.waitUntilHealthy()
	return epochCount
}
