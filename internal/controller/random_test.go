package controller

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

var seedCount = flag.Uint64("seeds", 60, "number of seeds for each randomized test")

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

// faultInjector applies any fault to any member, but lets only one member's disk lose durable data.
type faultInjector struct {
	*testCluster
	victim  *testHost
	backups []*vfs.Memory
}

func newFaultInjector(t *testing.T, seed uint64) *faultInjector {
	c := newRunningCluster(t, seed, 3+2*int(seed%2))
	c.anomalyRate, c.maxMessageDelay, c.maxDiskDelay = 0.1*c.random.Float64(), c.drawDelay(30*time.Millisecond), c.drawDelay(30*time.Millisecond)
	return &faultInjector{testCluster: c, victim: c.hosts[c.random.IntN(len(c.hosts))], backups: []*vfs.Memory{vfs.NewMemory(c.random)}}
}

func (f *faultInjector) injectFault() {
	h := f.hosts[f.random.IntN(len(f.hosts))]
	if leader := f.findLeader(); leader != nil && f.random.IntN(3) == 0 {
		h = leader
	}
	switch f.random.IntN(14) {
	case 0:
		h.kill()
	case 1:
		h.losePower()
	case 2:
		h.pausedUntil = f.now + f.drawDelay(2*time.Second)
	case 3:
		h.diskStalledUntil = f.now + f.drawDelay(2*time.Second)
	case 4:
		h.disk.FailAt(1+f.random.IntN(12), vfs.ErrCrashed)
	case 5:
		h.scheduleCall(f.now, (*Member).Shutdown)
	case 6:
		f.isolate(h)
	case 7:
		cuts := f.random.Uint64() & f.random.Uint64()
		f.isDropped = func(from, to *testHost, _ *wire.ConsensusMessage) bool {
			return cuts>>((8*slices.Index(f.hosts, from)+slices.Index(f.hosts, to))%64)&1 == 1
		}
	case 8:
		f.backups = append(f.backups, f.victim.disk.Clone())
	case 9:
		f.victim.member, f.victim.disk = nil, f.backups[f.random.IntN(len(f.backups))].Clone()
	case 10:
		f.victim.kill()
		if names, _ := f.victim.disk.List(); len(names) > 0 {
			f.victim.disk.FlipBit(names[f.random.IntN(len(names))], f.random.IntN(1<<f.random.IntN(15)))
		}
	default:
		f.isolate()
	}
}

// restartStopped starts each stopped member with the given probability.
func (f *faultInjector) restartStopped(probability float64) {
	f.t.Helper()
	for _, h := range f.hosts {
		if h.member != nil || f.random.Float64() >= probability {
			continue
		}
		if h.disk.IsCrashed() || h.stopError != nil {
			h.losePower()
		}
		if err := h.tryStart(); err != nil && !h.disk.IsCrashed() && !strings.Contains(err.Error(), "was removed") {
			f.t.Fatalf("at %v: start %s: %v", f.now, h.Name, err)
		}
	}
}

func (f *faultInjector) runLoad(duration time.Duration) {
	for deadline := f.now + duration; f.now < deadline; f.runFor(f.drawDelay(40 * time.Millisecond)) {
		f.proposeCommand()
	}
}

func (f *faultInjector) heal() {
	f.t.Helper()
	f.isolate()
	f.anomalyRate = 0
	for _, h := range f.hosts {
		h.disk.FailAt(0, nil)
	}
	for range 4 {
		f.restartStopped(1)
		f.runFor(time.Second)
	}
	f.waitForConvergence()
}

func TestMembersAgreeUnderRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		for range 40 {
			f.injectFault()
			f.runLoad(f.drawDelay(800 * time.Millisecond))
			f.restartStopped(0.7)
		}
		f.heal()
	})
}

func TestMembersAgreeWhileTheGroupChangesUnderRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		removed, added := f.hosts[f.random.IntN(len(f.hosts))], f.addHost(newTestPeer(len(f.hosts)+1))
		requests := []*wire.GroupRequest{newAddRequest(added), newRemoveRequest(removed)}
		for range 30 {
			f.injectFault()
			f.runLoad(f.drawDelay(800 * time.Millisecond))
			if leader := f.findLeader(); leader != nil && len(requests) > 0 && leader.pausedUntil <= f.now {
				if _, reply := leader.callGroup(requests[0]); reply.GetIsComplete() {
					requests = requests[1:]
				}
				f.runFor(f.drawDelay(50 * time.Millisecond))
			}
			f.restartStopped(0.7)
		}
		f.isolate()
		for _, h := range f.hosts {
			h.disk.FailAt(0, nil)
		}
		f.restartStopped(1)
		f.runFor(3 * time.Second)
		f.restartStopped(1)
		for _, request := range requests {
			f.completeOperation(request)
		}
		removed.kill()
		f.hosts = f.listOthers(removed)
		f.heal()
	})
}

func TestSameSeedGivesSameRun(t *testing.T) {
	run := func() (time.Duration, uint64) {
		f := newFaultInjector(t, 7)
		for range 20 {
			f.injectFault()
			f.runLoad(500 * time.Millisecond)
			f.restartStopped(1)
		}
		f.heal()
		return f.now, f.history.digests[groupNumber{0, f.history.lastCommandIndex}]
	}
	firstEnd, firstDigest := run()
	if end, digest := run(); end != firstEnd || digest != firstDigest {
		t.Errorf("the second run ended at %v with digest %x, expected %v and %x", end, digest, firstEnd, firstDigest)
	}
}
