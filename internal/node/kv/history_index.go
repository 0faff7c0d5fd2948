package kv

import (
	"bytes"
	"slices"
	"sort"

	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A segment is segmentBlockCount consecutive blocks of an eventLog. The first search of a complete segment sorts its
// events by name, so that later searches skip the blocks without a match. See journal/bugs/watches-scan-the-history.md.
const (
	segmentBlockCount = 16
	allBlocksMask     = 1<<segmentBlockCount - 1
	// maxBuiltIndexCount bounds the segments that one search sorts. It scans the others, which is much faster once.
	maxBuiltIndexCount = 64
)

// eventPosition is historyBlockBytes times an event's block within its segment, plus its offset in that block.
type eventPosition uint16

// blockFilter selects the blocks of log that may have an event of the key name, which is a prefix with isPrefix.
type blockFilter struct {
	log      *eventLog
	name     []byte
	isPrefix bool
	// mask has a bit for each selected block of the segment that ends before the block at segmentEnd.
	segmentEnd int
	mask       uint16
	builtCount int
}

func (f *blockFilter) mayMatch(blockIndex int) bool {
	bit := (f.log.droppedCount + blockIndex) % segmentBlockCount
	if end := blockIndex - bit + segmentBlockCount; end != f.segmentEnd {
		f.segmentEnd, f.mask = end, f.searchSegment(blockIndex-bit)
	}
	return f.mask&(1<<bit) != 0
}

// searchSegment returns the mask for the segment that starts with the block at start.
func (f *blockFilter) searchSegment(start int) (mask uint16) {
	// The last block can still grow.
	if len(f.name) == 0 || start < 0 || start+segmentBlockCount >= f.log.blocks.Len() {
		return allBlocksMask
	}
	blocks := f.log.blocks.Items()[start : start+segmentBlockCount]
	if blocks[0].nameIndex == nil {
		if f.builtCount++; f.builtCount > maxBuiltIndexCount {
			return allBlocksMask
		}
		blocks[0].nameIndex = buildNameIndex(blocks)
	}
	positions := blocks[0].nameIndex
	first := sort.Search(len(positions), func(index int) bool { return bytes.Compare(getEventName(blocks, positions[index]), f.name) >= 0 })
	for _, position := range positions[first:] {
		if mask == allBlocksMask || !isMatch(getEventName(blocks, position), f.name, f.isPrefix) {
			break
		}
		mask |= 1 << (position / historyBlockBytes)
	}
	return mask
}

func buildNameIndex(blocks []historyBlock) (positions []eventPosition) {
	for index, block := range blocks {
		for rest := block.data; len(rest) > 0; _, rest = decodeEvent(rest) {
			positions = append(positions, eventPosition(index*historyBlockBytes+len(block.data)-len(rest)))
		}
	}
	slices.SortFunc(positions, func(a, b eventPosition) int { return bytes.Compare(getEventName(blocks, a), getEventName(blocks, b)) })
	return positions
}

func getEventName(blocks []historyBlock, position eventPosition) []byte {
	return records.DecodeKey(blocks[position/historyBlockBytes].data[position%historyBlockBytes+eventHeaderBytes:]).Name
}

// isMatch reports whether name is watchedName, or with isPrefix starts with it.
func isMatch(name, watchedName []byte, isPrefix bool) bool {
	return bytes.HasPrefix(name, watchedName) && (isPrefix || len(name) == len(watchedName))
}
