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
