package requestqueue

import (
	"container/heap"
	"time"
)

// flowHeap implements heap.Interface. The flow with the lowest rank is first.
type flowHeap[T any] []*flow[T]

func (h flowHeap[T]) Len() int { return len(h) }

func (h flowHeap[T]) Less(i, j int) bool {
	return h[i].rank < h[j].rank || h[i].rank == h[j].rank && h[i].sequence < h[j].sequence
}

func (h flowHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap[T]) Push(added any) {
	pushed := added.(*flow[T])
	pushed.heapIndex, *h = len(*h), append(*h, pushed)
}

func (h *flowHeap[T]) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return removed
}

// lowerRank gives waiting, which is in h, the lower of its own rank and rank.
func (h *flowHeap[T]) lowerRank(waiting *flow[T], rank time.Duration) {
	if rank < waiting.rank {
		waiting.rank = rank
		heap.Fix(h, waiting.heapIndex)
	}
}
