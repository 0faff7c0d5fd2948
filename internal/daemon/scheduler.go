package daemon

import (
	"math/rand/v2"
	"runtime"

	"github.com/epochkv/epochkv/internal/transport"
)

const (
	// maxEventLoopCount is the number of loops that keep the one state machine of a node busy with lone requests.
	maxEventLoopCount = 8
	// spareProcessorCount is for the members' event loop, a run of turns, the log writer, the file writer and timers.
	spareProcessorCount = 5
)

// GetDefaultEventLoopCount returns one loop for each core but one, which is left to the members' loop and the disks.
// It returns 0 where there are no event loops.
func GetDefaultEventLoopCount() int {
	if !transport.CanPoll {
		return 0
	}
	return min(max(runtime.GOMAXPROCS(0)-1, 1), maxEventLoopCount)
}

// chooseCores returns a core for each event loop and one for the members' loop. With more cores than that, the process
// probably shares them, and the kernel has room to separate the loops.
func (s *Settings) chooseCores() []int {
	cores := transport.ListCores()
	if !s.PinsEventLoops || s.EventLoopCount == 0 || len(cores) != s.EventLoopCount+1 {
		return nil
	}
	// Nodes that do share these cores should not all put the same loop on the same one.
	rand.Shuffle(len(cores), func(a, b int) { cores[a], cores[b] = cores[b], cores[a] })
	return cores
}

// ReserveProcessors lets other goroutines run while eventLoopCount loops are busy. A busy loop never yields to the Go
// scheduler, so a finished disk write would otherwise wait 10 ms for a preemption. It changes the whole process.
func ReserveProcessors(eventLoopCount int) {
	if count := eventLoopCount + spareProcessorCount; count > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(count)
	}
}
