package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTimerHeapYieldsEarliestDeadline(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var heap Heap[Handler]
	timers, deadlines := make([]Timer, 50), slices.Repeat([]time.Duration{NoDeadline}, 50)
	for step := range 10_000 {
		if index := random.IntN(len(timers)); random.IntN(3) == 0 {
			heap.Remove(&timers[index])
			deadlines[index] = NoDeadline
		} else {
			deadlines[index] = time.Duration(random.IntN(1000))
			heap.Set(&timers[index], deadlines[index])
		}
		earliest := NoDeadline
		if len(heap) > 0 {
			earliest = heap[0].Rank
		}
		if expected := slices.Min(deadlines); earliest != expected {
			t.Fatalf("earliest deadline at step %d is %v, expected %v", step, earliest, expected)
		}
	}
}
