package requestqueue

// flowHeap implements heap.Interface. The flow with the lowest rank is first.
type flowHeap[T any] []*flow[T]

func (h flowHeap[T]) Len() int { return len(h) }

func (h flowHeap[T]) Less(i, j int) bool {
	return h[i].rank < h[j].rank || h[i].rank == h[j].rank && h[i].sequence < h[j].sequence
}

func (h flowHeap[T]) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h *flowHeap[T]) Push(added any) { *h = append(*h, added.(*flow[T])) }

func (h *flowHeap[T]) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return removed
}
