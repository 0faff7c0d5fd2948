// Package fifo provides a queue whose items are contiguous in memory.
package fifo

import (
	"sort"

	"github.com/epochkv/epochkv/internal/memory/prefetch"
)

const (
	// minShrinkCapacity is the capacity below which Shrink keeps a buffer.
	minShrinkCapacity = 1024
	// Each Shrink lowers the recorded peak by 1/peakDecayDivisor, so a buffer outlasts its peak by about 20 calls.
	// Peaks that are seconds apart would otherwise each allocate it again.
	peakDecayDivisor = 16
)

// Queue reuses one buffer, so that a steady flow of items allocates nothing. The zero value is empty.
type Queue[T any] struct {
	buffer []T
	head   int
	// peakLength is the highest length, less its decay.
	peakLength int
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return len(q.buffer) - q.head }

// Items returns the items, oldest first. The slice is valid until the next Push or Extend.
func (q *Queue[T]) Items() []T { return q.buffer[q.head:] }

// At returns the item at index, where 0 is the oldest. The pointer is valid until the next Push or Extend.
func (q *Queue[T]) At(index int) *T { return &q.buffer[q.head+index] }

// Search returns the lowest index whose item satisfies the monotonic predicate, or Len if none does.
func (q *Queue[T]) Search(predicate func(*T) bool) int {
	return sort.Search(q.Len(), func(index int) bool { return predicate(q.At(index)) })
}

// Push appends item.
func (q *Queue[T]) Push(item T) { q.Extend(1)[0] = item }

// Extend appends count items with unspecified values, and returns them.
func (q *Queue[T]) Extend(count int) []T {
	if len(q.buffer)+count > cap(q.buffer) {
		q.relocate(q.Len() + count)
	}
	length := len(q.buffer)
	q.buffer = q.buffer[:length+count]
	q.peakLength = max(q.peakLength, q.Len())
	return q.buffer[length:]
}

// PrefetchNext loads the memory for the next count items into the processor's cache, as far as the buffer has room.
func (q *Queue[T]) PrefetchNext(count int) {
	prefetch.Slice(q.buffer[len(q.buffer):min(len(q.buffer)+count, cap(q.buffer))])
}

// relocate moves the items to the start of a buffer with room for twice length.
func (q *Queue[T]) relocate(length int) {
	items := q.Items()
	if cap(q.buffer) < length+length/2 {
		q.buffer, q.head = append(make([]T, 0, 2*length), items...), 0
		return
	}
	copy(q.buffer, items)
	clear(q.buffer[max(q.head, len(items)):]) // so that the old copies keep no memory alive
	q.buffer, q.head = q.buffer[:len(items)], 0
}

// Pop removes and returns the oldest item. Unlike Drop, it releases the memory that the item refers to.
func (q *Queue[T]) Pop() T {
	var item T
	item, q.buffer[q.head] = q.buffer[q.head], item
	q.Drop(1)
	return item
}

// Drop removes the oldest count items.
func (q *Queue[T]) Drop(count int) {
	q.head += count
	if q.head == len(q.buffer) {
		q.buffer, q.head = q.buffer[:0], 0
	}
}

// Truncate keeps the oldest length items.
func (q *Queue[T]) Truncate(length int) { q.buffer = q.buffer[:q.head+length] }

// Shrink halves a buffer that is much larger than the recent peaks.
func (q *Queue[T]) Shrink() {
	if capacity := cap(q.buffer); capacity > minShrinkCapacity && capacity > 8*max(q.peakLength, q.Len()) {
		q.buffer, q.head = append(make([]T, 0, capacity/2), q.Items()...), 0
	}
	q.peakLength = max(q.Len(), q.peakLength-q.peakLength/peakDecayDivisor)
}

// Clone returns an independent queue with the same items.
func (q *Queue[T]) Clone() Queue[T] { return Queue[T]{buffer: append([]T(nil), q.Items()...)} }

// SpareCount returns the number of items by which the buffer exceeds its content.
func (q *Queue[T]) SpareCount() int { return cap(q.buffer) - q.Len() }

// Compact frees the spare part of a buffer that is less than a quarter full.
func (q *Queue[T]) Compact() {
	if cap(q.buffer) > max(minShrinkCapacity, 4*q.Len()) {
		*q = q.Clone()
	}
}
