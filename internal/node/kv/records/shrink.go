package records

import "slices"

// This file returns the memory of the indexes as records are removed. Each removal does a bounded part of that work.

const (
	// toleratedFreeSlotCount is the number by which the free slots may exceed the records.
	toleratedFreeSlotCount = slotsPerGroup
	// A hash segment or a slice shrinks once less than 1/shrinkDivisor of it is in use.
	shrinkDivisor = 8
	// minShrinkCapacity is the capacity up to which truncate keeps a slice's array.
	minShrinkCapacity = 64
)

// truncate returns at most the first length items, in a smaller array if most of theirs would be unused.
func truncate[T any](items []T, length int) []T {
	items = slices.Delete(items, min(length, len(items)), len(items))
	if cap(items) > max(minShrinkCapacity, shrinkDivisor*len(items)) {
		return slices.Clone(items)
	}
	return items
}

// shrinkSlots drops the highest slots while most slots are free, and renumbers their records.
func (t *Table) shrinkSlots() {
	for t.slots.freeCount > t.count+toleratedFreeSlotCount {
		if last := t.slots.end - 1; !t.slots.isFree(last) {
			t.renumber(last, t.slots.take())
		}
		t.slots.dropLast()
		t.bounds.groups = truncate(t.bounds.groups, len(t.slots.groups))
		t.metadata.truncate(len(t.slots.groups))
	}
}

// renumber gives the record in source the unused slot target, and releases source.
func (t *Table) renumber(source, target Slot) {
	key := t.getKey(source)
	leafIndex, index := t.locate(t.order, key, source)
	t.order[leafIndex][index] = target
	if isLease(t.Get(source)) {
		leafIndex, index = t.locate(t.leaseOrder, key, source)
		t.leaseOrder[leafIndex][index] = target
	}
	hash := key.Hash()
	segment := t.hashes.getSegment(hash)
	segment.entries[segment.findEntry(hashEntry{hash: hash, slot: source})].slot = target

	state := t.slots.at(source)
	t.slots.at(target).location = state.location
	setCellSlot(t.slabs.getCell(state.location), target)
	if IsSuspended(state.deadline) {
		state.deadline = t.bounds.scannedAt // Its SuspendedSet does not cover target.
	}
	t.SetDeadline(target, state.deadline) // CollectDue reports target even if it has reported source.
	startTime, holder := t.metadata.get(source)
	t.metadata.set(target, startTime, holder)
	t.releaseSlot(source)
}

// shrinkSegment replaces sparse, the segment for hash, by the smallest one that holds its entries.
func (h *hashIndex) shrinkSegment(sparse *segment, hash uint32) {
	h.totalBytes -= len(sparse.entries) * hashEntryBytes
	entries := slices.DeleteFunc(sparse.entries, func(entry hashEntry) bool { return entry.slot == NoSlot })
	h.buildSegment(entries, sparse.depth, hash)
}

// mergeLeaves joins the leaf at leafIndex with the next one, if both exist and are short.
func (o *orderedIndex) mergeLeaves(leafIndex int) {
	leaves := *o
	if leafIndex >= 0 && leafIndex+1 < len(leaves) && len(leaves[leafIndex])+len(leaves[leafIndex+1]) <= maxLeafLength/2 {
		leaves[leafIndex] = append(leaves[leafIndex], leaves[leafIndex+1]...)
		o.deleteLeaf(leafIndex + 1)
	}
}

func (o *orderedIndex) deleteLeaf(leafIndex int) {
	*o = truncate(slices.Delete(*o, leafIndex, leafIndex+1), len(*o)-1)
}
