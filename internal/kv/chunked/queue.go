// Package chunked provides a first-in, first-out queue for millions of elements. Unlike package fifo,
// it never copies them all at once, and keeps no spare capacity in proportion to their number.
package chunked

import (
	"slices"
	"sort"
)

const chunkLength = 256

// Queue stores its elements in chunks, so growth never copies more than one chunk and
// memory follows the length. The zero value is an empty queue.
type Queue[T any] struct {
	chunks [][]T
	head   int // index of the first element in chunks[0]
	length int
	spare  []T // the last chunk that Pop emptied
}

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return q.length }

// At returns the element at index, where 0 is the oldest. The pointer is valid until the next Push or Pop.
func (q *Queue[T]) At(index int) *T {
	position := uint(q.head + index)
	return &q.chunks[position/chunkLength][position%chunkLength]
}

// Search returns the lowest index whose element satisfies the monotonic predicate, or Len if none does.
func (q *Queue[T]) Search(predicate func(*T) bool) int {
	return sort.Search(q.length, func(index int) bool { return predicate(q.At(index)) })
}

// Push adds element as the newest.
func (q *Queue[T]) Push(element T) {
	chunkIndex := (q.head + q.length) / chunkLength
	if chunkIndex == len(q.chunks) {
		if q.spare == nil && chunkIndex > 0 {
			q.spare = make([]T, 0, chunkLength)
		}
		q.chunks, q.spare = append(q.chunks, q.spare), nil
	}
	q.chunks[chunkIndex] = append(q.chunks[chunkIndex], element)
	q.length++
}

// Pop removes and returns the oldest element. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	var element T
	first := q.At(0)
	element, *first = *first, element
	q.head++
	q.length--
	if q.length == 0 {
		q.chunks[0], q.head = q.chunks[0][:0], 0
	} else if q.head == chunkLength {
		q.spare, q.head = q.chunks[0][:0], 0
		q.chunks = slices.Delete(q.chunks, 0, 1)
	}
	return element
}
