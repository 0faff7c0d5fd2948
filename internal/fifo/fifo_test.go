package fifo

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestQueueMatchesSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		var expected []int
		next := 0
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				for range rapid.IntRange(1, 3000).Draw(t, "count") {
					next++
					queue.Push(next)
					expected = append(expected, next)
				}
			},
			"drop": func(t *rapid.T) {
				count := rapid.IntRange(0, len(expected)).Draw(t, "count")
				queue.Drop(count)
				expected = expected[count:]
			},
			"truncate": func(t *rapid.T) {
				length := rapid.IntRange(0, len(expected)).Draw(t, "length")
				queue.Truncate(length)
				expected = expected[:length]
			},
			"shrink": func(*rapid.T) { queue.Shrink() },
			"clone":  func(*rapid.T) { queue = queue.Clone() },
			"": func(t *rapid.T) {
				if !slices.Equal(queue.Items(), expected) {
					t.Fatalf("queue has %d items that differ from the %d expected", queue.Len(), len(expected))
				}
			},
		})
	})
}

func TestSteadyFlowDoesNotAllocate(t *testing.T) {
	var queue Queue[byte]
	queue.Extend(1000)
	cycle := func() {
		for range 100 {
			queue.Extend(100)
			queue.Drop(100)
		}
	}
	if count := testing.AllocsPerRun(10, cycle); count != 0 {
		t.Fatalf("%v allocations in a cycle, expected 0", count)
	}
}
