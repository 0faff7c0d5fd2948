package records

import (
	"iter"
	"slices"
	"sort"
)

const (
	maxLeafLength = 512
	// orderBytesPerRecord assumes that leaves are two-thirds full.
	orderBytesPerRecord = 6
)

// orderedIndex lists slots in key order, as a sequence of non-empty leaves.
type orderedIndex [][]Slot

// appendSlot adds a slot whose key follows all others.
func (o *orderedIndex) appendSlot(slot Slot) {
	if len(*o) == 0 || len((*o)[len(*o)-1]) == maxLeafLength {
		*o = append(*o, nil)
	}
	last := &(*o)[len(*o)-1]
	*last = append(*last, slot)
}

func (t *Table) getKey(slot Slot) Key { return DecodeKey(t.GetUnverified(slot)) }

// seek returns the position of the first key that is not below key. leafIndex is len(order) if there is none.
func (t *Table) seek(order orderedIndex, key Key) (leafIndex, index int) {
	if leafIndex = t.seekLeaf(order, key); leafIndex == len(order) {
		return leafIndex, 0
	}
	leaf := order[leafIndex]
	return leafIndex, sort.Search(len(leaf)-1, func(index int) bool { return t.getKey(leaf[index]).Compare(key) >= 0 })
}

// locate is seek for the key of slot, which order has. A scan of the leaf is faster than the cache misses of its keys.
func (t *Table) locate(order orderedIndex, key Key, slot Slot) (leafIndex, index int) {
	leafIndex = t.seekLeaf(order, key)
	return leafIndex, slices.Index(order[leafIndex], slot)
}

func (t *Table) seekLeaf(order orderedIndex, key Key) (leafIndex int) {
	isLastNotBelow := func(leafIndex int) bool {
		leaf := order[leafIndex]
		return t.getKey(leaf[len(leaf)-1]).Compare(key) >= 0
	}
	// A snapshot is loaded in key order, so test the end first.
	if len(order) == 0 || !isLastNotBelow(len(order)-1) {
		return len(order)
	}
	return sort.Search(len(order)-1, isLastNotBelow)
}

func (t *Table) insertInOrder(order *orderedIndex, key Key, slot Slot) {
	leafIndex, index := t.seek(*order, key)
	if leafIndex == len(*order) {
		order.appendSlot(slot)
		return
	}
	if leaf := (*order)[leafIndex]; len(leaf) == maxLeafLength {
		const half = maxLeafLength / 2
		(*order)[leafIndex] = leaf[:half]
		*order = slices.Insert(*order, leafIndex+1, slices.Clone(leaf[half:]))
		if index >= half {
			leafIndex, index = leafIndex+1, index-half
		}
	}
	(*order)[leafIndex] = slices.Insert((*order)[leafIndex], index, slot)
}

func (t *Table) removeFromOrder(order *orderedIndex, key Key, slot Slot) {
	leafIndex, index := t.locate(*order, key, slot)
	(*order)[leafIndex] = slices.Delete((*order)[leafIndex], index, index+1)
	if len((*order)[leafIndex]) == 0 {
		order.deleteLeaf(leafIndex)
	}
	order.mergeLeaves(leafIndex)
	order.mergeLeaves(leafIndex - 1)
}

// Ascend yields the slots whose keys are not below first, in key order. The table must not change meanwhile.
func (t *Table) Ascend(first Key) iter.Seq[Slot] { return t.ascend(t.order, first) }

// AscendLeases is Ascend for the leases only.
func (t *Table) AscendLeases(first Key) iter.Seq[Slot] { return t.ascend(t.leaseOrder, first) }

func (t *Table) ascend(order orderedIndex, first Key) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		leafIndex, index := t.seek(order, first)
		for _, leaf := range order[leafIndex:] {
			for slots := range slices.Chunk(leaf[index:], scanPrefetchCount) {
				t.prefetchSlots(slots)
				for _, slot := range slots {
					if !yield(slot) {
						return
					}
				}
			}
			index = 0
		}
	}
}

// Sample yields at most count slots, evenly spaced in key order.
func (t *Table) Sample(count int) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		stride, index := t.count/count+1, 0
		for _, leaf := range t.order {
			for ; index < len(leaf); index += stride {
				if !yield(leaf[index]) {
					return
				}
			}
			index -= len(leaf)
		}
	}
}
