package kv

import (
	"sync"

	"github.com/epochkv/epochkv/internal/memory/fifo"
)

const byteBlockBytes = 8 << 10

// byteBlockPool keeps the blocks that one burst of items has used for the next.
var byteBlockPool = sync.Pool{New: func() any { return new([byteBlockBytes]byte) }}

// byteBlock holds the bytes of itemCount consecutive items of a byteQueue.
type byteBlock struct {
	data      []byte
	itemCount int
}

// byteQueue is a queue of byte strings. An item never moves, and a steady flow of small items allocates nothing.
type byteQueue struct {
	items  fifo.Queue[[]byte]
	blocks fifo.Queue[byteBlock]
	// byteCount is the size of the items.
	byteCount int
	// spare, if not nil, is the block that was emptied last.
	spare []byte
}

// reserve returns an empty slice, to which the caller appends at most maxBytes before it passes the result to push.
func (q *byteQueue) reserve(maxBytes int) []byte {
	if count := q.blocks.Len(); count > 0 {
		if data := q.blocks.At(count - 1).data; cap(data)-len(data) >= maxBytes {
			return data[len(data):]
		}
	}
	var data []byte
	switch {
	case maxBytes > byteBlockBytes:
		data = make([]byte, 0, maxBytes)
	case q.spare != nil:
		data, q.spare = q.spare, nil
	default:
		data = byteBlockPool.Get().(*[byteBlockBytes]byte)[:0]
	}
	q.blocks.Push(byteBlock{data: data})
	return data
}

// push adds the item that the caller has built in the result of reserve.
func (q *byteQueue) push(item []byte) {
	block := q.blocks.At(q.blocks.Len() - 1)
	block.data = block.data[:len(block.data)+len(item)]
	block.itemCount++
	q.byteCount += len(item)
	q.items.Push(item)
}

// pop removes and returns the oldest item, which is valid until the next reserve or pop.
func (q *byteQueue) pop() []byte {
	block := q.blocks.At(0)
	block.itemCount--
	if block.itemCount == 0 {
		q.recycleBlock(q.blocks.Pop().data)
	}
	q.byteCount -= len(*q.items.At(0))
	return q.items.Pop()
}

func (q *byteQueue) recycleBlock(data []byte) {
	if cap(data) != byteBlockBytes {
		return
	}
	if q.spare != nil {
		byteBlockPool.Put((*[byteBlockBytes]byte)(q.spare[:byteBlockBytes]))
	}
	q.spare = data[:0]
}
