package daemon

import (
	"runtime"

	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

// spareProcessorCount is for the members' event loop, the iterations, the log writer, the file writer and timers.
const spareProcessorCount = 5

// GetDefaultEventLoopCount returns one loop for each core, or 0 where there are no event loops.
func GetDefaultEventLoopCount() int {
	if !eventloop.CanPoll {
		return 0
	}
	return min(runtime.GOMAXPROCS(0), node.MaxShardCount)
}

// GetDefaultShardCount returns 1 for a single core, and otherwise the maximum. Busy partitions that share a shard
// cannot use separate cores, whereas a further shard costs little. See journal/shards.md.
func GetDefaultShardCount() int {
	if runtime.GOMAXPROCS(0) == 1 {
		return 1
	}
	return node.MaxShardCount
}

// ReserveProcessors lets other goroutines run while eventLoopCount loops are busy. A busy loop never yields to the Go
// scheduler, so a finished disk write would otherwise wait 10 ms for a preemption. It changes the whole process.
func ReserveProcessors(eventLoopCount int) {
	if count := eventLoopCount + spareProcessorCount; count > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(count)
	}
}
