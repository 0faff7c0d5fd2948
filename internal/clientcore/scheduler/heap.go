package scheduler

import "time"

// Item is an element of a Heap. It is embedded in its owner, so that adding it allocates nothing.
type Item[T any] struct {
	Value T
	// position is the item's index in the heap plus 1, or 0 if it is in none.
	position int
}

// IsSet reports whether the item is in a Heap.
func (i *Item[T]) IsSet() bool { return i.position > 0 }

// Entry is an Item with its rank.
type Entry[T any] struct {
	Rank time.Duration
	Item *Item[T]
}

// Heap is a binary min-heap by rank. container/heap would allocate for each entry that it is passed.
type Heap[T any] []Entry[T]

// Set adds item, or changes its rank.
func (h *Heap[T]) Set(item *Item[T], rank time.Duration) {
	if !item.IsSet() {
		*h = append(*h, Entry[T]{})
		item.position = len(*h)
	}
	h.insert(item.position-1, Entry[T]{rank, item})
}

// Remove removes item, if it is set.
func (h *Heap[T]) Remove(item *Item[T]) {
	if item.IsSet() {
		h.removeSetItem(item)
	}
}

func (h *Heap[T]) removeSetItem(item *Item[T]) {
	index, lastIndex := item.position-1, len(*h)-1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = Entry[T]{}
	*h = (*h)[:lastIndex]
	item.position = 0
	if index < lastIndex {
		h.insert(index, last)
	}
}

// insert stores entry, starting from the vacant index and moving it up or down.
func (h Heap[T]) insert(index int, entry Entry[T]) {
	for index > 0 && h[(index-1)/2].Rank > entry.Rank {
		h.store(index, h[(index-1)/2])
		index = (index - 1) / 2
	}
	for child := 2*index + 1; child < len(h); child = 2*index + 1 {
		if child+1 < len(h) && h[child+1].Rank < h[child].Rank {
			child++
		}
		if h[child].Rank >= entry.Rank {
			break
		}
		h.store(index, h[child])
		index = child
	}
	h.store(index, entry)
}

func (h Heap[T]) store(index int, entry Entry[T]) {
	h[index] = entry
	entry.Item.position = index + 1
}
