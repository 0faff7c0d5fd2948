package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	minHeapHeadroomBytes = 40 << 20
	heapHeadroomPercent  = 10
	// A collection's work is in the memory that holds pointers. Beyond shortScanBytes, which takes thousands of TLS
	// connections, it delays requests for tens of milliseconds. scanHeadroomFactor makes such collections rare.
	shortScanBytes     = 16 << 20
	scanHeadroomFactor = 8
	// While the live heap grows, a collection frees little, and still delays requests. See journal/thread-pool.md.
	growthHeadroomFactor   = 4
	maxGrowthHeadroomBytes = 192 << 20
	// minHugePageHeapBytes keeps huge pages from adding to the memory of a small process.
	minHugePageHeapBytes = 64 << 20
	// runtimeMinHeapBytes is the runtime's minimum heap at 100 percent. It scales with the percentage.
	runtimeMinHeapBytes = 4 << 20
)

// TuneGarbageCollector lets the heap grow between two collections by 10 percent, by 40 MiB, or by more if it
// holds many pointers or its live part grows, until ctx ends. A large heap grows in huge pages.
// Go's default would double a large heap, and collect a small one many times a second.
// It changes the whole process, and does nothing if GOGC is set.
func TuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		(&collectorTuner{ctx: ctx}).tuneNextCollection()
	}
}

type collectorTuner struct {
	ctx          context.Context
	liveBytes    uint64
	hasHugePages bool
}

func (t *collectorTuner) tuneNextCollection() {
	if t.ctx.Err() != nil {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	previousLiveBytes := t.liveBytes
	t.liveBytes = samples[0].Value.Uint64() + samples[1].Value.Uint64()
	debug.SetGCPercent(chooseGCPercent(t.liveBytes, t.liveBytes-min(previousLiveBytes, t.liveBytes), samples[2].Value.Uint64()))
	// On a single core, the collections of adviseHugePages stall requests for up to 200 ms.
	if !t.hasHugePages && t.liveBytes >= minHugePageHeapBytes && runtime.NumCPU() > 1 {
		t.hasHugePages = true
		adviseHugePages()
	}
	// The cleanup of an unreachable object runs after the next collection.
	runtime.AddCleanup(new(*byte), (*collectorTuner).tuneNextCollection, t)
}

// chooseGCPercent takes the growth of liveBytes since the previous collection.
func chooseGCPercent(liveBytes, growthBytes, scannableBytes uint64) int {
	headroomBytes := max(minHeapHeadroomBytes,
		min(scanHeadroomFactor*(max(scannableBytes, shortScanBytes)-shortScanBytes), liveBytes),
		min(growthHeadroomFactor*growthBytes, maxGrowthHeadroomBytes, liveBytes/2))
	return int(max(heapHeadroomPercent, 100*headroomBytes/max(liveBytes, runtimeMinHeapBytes)))
}
