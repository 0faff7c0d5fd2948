package chunked

import (
	"testing"

	"pgregory.net/rapid"
)

func TestQueueKeepsOrderAcrossChunks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		oldest, next := 0, 0
		for range 20 {
			for range rapid.IntRange(0, 3*chunkLength).Draw(t, "push count") {
				queue.Push(next)
				next++
			}
			for range min(rapid.IntRange(0, 3*chunkLength).Draw(t, "pop count"), next-oldest) {
				if popped := queue.Pop(); popped != oldest {
					t.Fatalf("Pop: %d, expected %d", popped, oldest)
				}
				oldest++
			}
			middle := (next - oldest) / 2
			if index := queue.Search(func(element *int) bool { return *element >= oldest+middle }); index != middle || queue.Len() != next-oldest {
				t.Fatalf("Search: %d of %d, expected %d of %d", index, queue.Len(), middle, next-oldest)
			}
		}
	})
}
