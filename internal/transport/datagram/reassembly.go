package datagram

import (
	"cmp"
	"slices"
)

// maxFragmentDistance is the number of later packets after which the missing part of a response counts as lost.
const maxFragmentDistance = 128

// fragment is a part of a response that spans packets with consecutive sequence numbers.
type fragment struct {
	sequence uint32
	isStart  bool
	payload  []byte
}

// getOrder sorts by sequence number. A packet can have the end of one response before the start of another.
func (f fragment) getOrder() uint64 {
	if f.isStart {
		return 2*uint64(f.sequence) + 1
	}
	return 2 * uint64(f.sequence)
}

// reassembly holds the fragments of incomplete responses, sorted by getOrder.
type reassembly []fragment

func (r *reassembly) dropOldFragments(highestSequence uint32) {
	if len(*r) > 0 {
		*r = slices.DeleteFunc(*r, func(f fragment) bool { return highestSequence-f.sequence > maxFragmentDistance })
	}
}

// addFragment takes a fragment that is no duplicate, and returns the frame that it completes, or nil.
func (r *reassembly) addFragment(added fragment) (whole []byte) {
	start, _ := slices.BinarySearchFunc(*r, added, func(a, b fragment) int { return cmp.Compare(a.getOrder(), b.getOrder()) })
	*r = slices.Insert(*r, start, added)
	continuesPrevious := func(index int) bool {
		return index > 0 && index < len(*r) && !(*r)[index].isStart && (*r)[index].sequence == (*r)[index-1].sequence+1
	}
	for continuesPrevious(start) {
		start--
	}
	if !(*r)[start].isStart {
		return nil
	}
	end := start + 1
	for continuesPrevious(end) {
		end++
	}
	for _, part := range (*r)[start:end] {
		whole = append(whole, part.payload...)
	}
	frameBytes := measureFrames(whole)
	if frameBytes == 0 {
		return nil
	}
	*r = slices.Delete(*r, start, end)
	return whole[:frameBytes]
}
