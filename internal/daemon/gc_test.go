package daemon

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestGCPercentFollowsLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	TuneGarbageCollector(t.Context())
	waitForPercent := func(isExpected func(percent uint64) bool) {
		t.Helper()
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for deadline := time.Now().Add(20 * time.Second); ; runtime.GC() {
			if metrics.Read(samples); isExpected(samples[0].Value.Uint64()) {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("GC percentage stays at %d", samples[0].Value.Uint64())
			}
		}
	}
	largeHeap := make([]byte, 512<<20)
	waitForPercent(func(percent uint64) bool { return percent == heapHeadroomPercent })
	runtime.KeepAlive(largeHeap)
	waitForPercent(func(percent uint64) bool { return percent > 100 })
}

func TestChooseGCPercent(t *testing.T) {
	for _, test := range []struct {
		name                             string
		liveMiB, growthMiB, scannableMiB uint64
		expectedPercent                  int
	}{
		{"small heap", 20, 20, 10, 200},
		{"large heap without pointers", 1000, 0, 10, 10},
		{"growing heap", 400, 30, 10, 30},
		{"large growing heap", 1000, 200, 10, 19},
		{"many connections", 600, 0, 46, 40},
		{"only pointers", 600, 0, 600, 100},
	} {
		if percent := chooseGCPercent(test.liveMiB<<20, test.growthMiB<<20, test.scannableMiB<<20); percent != test.expectedPercent {
			t.Errorf("%s: %d percent, expected %d", test.name, percent, test.expectedPercent)
		}
	}
}
