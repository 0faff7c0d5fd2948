package transport

import (
	"math/bits"
	"sync"
)

// minPooledReadBytes is the size from which a read buffer is worth reusing: a new one costs a page fault for each 4 KiB.
const minPooledReadBytes = 64 << 10

// readBuffers is indexed by the bit length of a buffer's capacity.
var readBuffers [bits.UintSize]sync.Pool

// takeReadBuffer returns a buffer of size bytes with any content. Its capacity is less than twice that.
func takeReadBuffer(size int) []byte {
	if size >= minPooledReadBytes {
		if buffer, isPooled := readBuffers[bits.Len(uint(size))].Get().(*[]byte); isPooled && cap(*buffer) >= size {
			return (*buffer)[:size]
		}
	}
	return make([]byte, size)
}

func releaseReadBuffer(buffer []byte) {
	if cap(buffer) >= minPooledReadBytes {
		readBuffers[bits.Len(uint(cap(buffer)))].Put(new(buffer))
	}
}
