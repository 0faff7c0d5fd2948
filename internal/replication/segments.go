package replication

import (
	"slices"
	"sort"

	"github.com/epochkv/epochkv/internal/memory/fifo"
)

// segments holds a log's encoded entries. Offsets count from its creation. A short log is one reused buffer. A long one
// adds buffers, because growing one would stop the node while it copies tens of megabytes. No entry spans two of them.
type segments struct {
	// maxBytes is the size from which a buffer takes no further entry, or 0 for no limit.
	maxBytes int
	// full is ordered by offset, and precedes tail.
	full []segment
	tail segment
}

type segment struct {
	offset int
	data   fifo.Queue[byte]
}

func (s *segment) getEnd() int { return s.offset + s.data.Len() }

func (s *segments) getEnd() int { return s.tail.getEnd() }

// getFrom returns the bytes from offset to the end of its buffer.
func (s *segments) getFrom(offset int) []byte {
	found := &s.tail
	if offset < found.offset {
		found = &s.full[sort.Search(len(s.full), func(index int) bool { return s.full[index].getEnd() > offset })]
	}
	return found.data.Items()[offset-found.offset:]
}

// extend appends count contiguous bytes with unspecified values, and returns them.
func (s *segments) extend(count int) []byte {
	if length := s.tail.data.Len(); length+count > s.maxBytes && length > 0 && s.maxBytes > 0 {
		// The clone omits the spare capacity, which can be as large as the data.
		s.full, s.tail = append(s.full, segment{s.tail.offset, s.tail.data.Clone()}), segment{offset: s.getEnd()}
	}
	return s.tail.data.Extend(count)
}

// truncate drops the bytes from offset on.
func (s *segments) truncate(offset int) {
	for offset < s.tail.offset {
		last := len(s.full) - 1
		s.tail = s.full[last]
		s.full = slices.Delete(s.full, last, last+1)
	}
	s.tail.data.Truncate(offset - s.tail.offset)
}

// release drops the bytes before offset.
func (s *segments) release(offset int) {
	s.full = slices.DeleteFunc(s.full, func(full segment) bool { return full.getEnd() <= offset })
	first := &s.tail
	if len(s.full) > 0 {
		first = &s.full[0]
	}
	first.data.Drop(offset - first.offset)
	first.offset = offset
}

func (s *segments) clone() segments {
	clone := segments{maxBytes: s.maxBytes, tail: segment{s.tail.offset, s.tail.data.Clone()}}
	for _, full := range s.full {
		clone.full = append(clone.full, segment{full.offset, full.data.Clone()})
	}
	return clone
}
