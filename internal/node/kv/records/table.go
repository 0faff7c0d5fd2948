package records

import "time"

// OverheadBytes estimates the memory of a record beyond its encoding: its cell's header, its slot and its index entries.
const OverheadBytes = 48

// Table maps keys to encoded records and their deadlines. Any write can move other records,
// so bytes from Get are valid only until the next write, and must not be passed to one.
type Table struct {
	slabs  slabs
	slots  slotTable
	hashes hashIndex
	order  orderedIndex
	bounds deadlineBounds
	count  int
	// insertCount is the number of calls of Insert since the last TakeInsertCount.
	insertCount int

	metadata   metadataTable
	leaseOrder orderedIndex
	leaseCount int
}

// NewTable returns an empty table.
func NewTable() *Table {
	table := &Table{}
	table.slots.take() // reserves NoSlot
	return table
}

// Len returns the number of records.
func (t *Table) Len() int { return t.count }

// TakeInsertCount returns the number of records that were inserted since its last call.
func (t *Table) TakeInsertCount() (count int) {
	count, t.insertCount = t.insertCount, 0
	return count
}

// MemoryBytes returns the size of the table's pages and indexes.
func (t *Table) MemoryBytes() int {
	return t.slabs.totalBytes + t.hashes.totalBytes + (t.count+t.leaseCount)*orderBytesPerRecord + t.slots.getMemoryBytes() +
		t.metadata.totalBytes
}

// ReleaseSparePages drops the pages that hold no record.
func (t *Table) ReleaseSparePages() {
	for index, pages := range t.slabs.spares {
		t.slabs.totalBytes -= len(pages) * (minPageBytes << index)
		t.slabs.spares[index] = nil
	}
}

// Find returns the slot and the encoded record of key, or NoSlot.
func (t *Table) Find(key Key) (Slot, []byte) { return t.FindHashed(&key, key.Hash()) }

// FindHashed is Find for a caller that has the key's Hash.
func (t *Table) FindHashed(key *Key, hash uint32) (Slot, []byte) {
	if t.count == 0 {
		return NoSlot, nil
	}
	entries := t.hashes.getSegment(hash).entries
	mask := uint32(len(entries) - 1)
	for index := hash & mask; entries[index].slot != NoSlot; index = (index + 1) & mask {
		if entry := entries[index]; entry.hash == hash {
			if encoded := t.Get(entry.slot); key.Matches(encoded) {
				return entry.slot, encoded
			}
		}
	}
	return NoSlot, nil
}

// Get returns the encoded record in slot. It panics with ErrCorrupt; see also VerifyValue.
func (t *Table) Get(slot Slot) []byte { return verifyHead(t.getCell(slot)) }

// GetUnverified is Get without the check for corruption.
func (t *Table) GetUnverified(slot Slot) []byte { return getCellRecord(t.getCell(slot)) }

func (t *Table) getCell(slot Slot) []byte { return t.slabs.getCell(t.slots.at(slot).location) }

// Insert adds a valid encoded record whose key is absent.
func (t *Table) Insert(encoded []byte, deadline time.Duration) Slot {
	key := DecodeKey(encoded)
	slot := t.addCell(t.slabs.allocate(len(encoded)), encoded, deadline)
	t.insertCount++
	t.hashes.insert(hashEntry{hash: key.Hash(), slot: slot})
	t.insertInOrder(&t.order, key, slot)
	t.updateLeaseOrder(slot, false, isLease(encoded))
	return slot
}

// addCell writes a new record to the cell at a location, and gives it a slot. It updates neither index.
func (t *Table) addCell(at location, encoded []byte, deadline time.Duration) Slot {
	slot := t.slots.take()
	t.slots.at(slot).location = at
	writeCell(t.slabs.getCell(at), slot, encoded)
	t.SetDeadline(slot, deadline)
	t.count++
	return slot
}

// Replace overwrites the record in slot by a valid encoded record with the same key.
func (t *Table) Replace(slot Slot, encoded []byte, deadline time.Duration) {
	t.updateLeaseOrder(slot, isLease(t.GetUnverified(slot)), isLease(encoded))
	state := t.slots.at(slot)
	if !t.fitsCell(state.location, len(encoded)) {
		t.freeCell(state.location)
		state.location = t.slabs.allocate(len(encoded))
	}
	writeCell(t.slabs.getCell(state.location), slot, encoded)
	t.SetDeadline(slot, deadline)
}

// fitsCell reports whether the cell at a location has the right size for a record of recordBytes.
func (t *Table) fitsCell(at location, recordBytes int) bool {
	if at.class != largeClass {
		return at.class == getClass(recordBytes)
	}
	unusedBytes := len(t.slabs.getCell(at)) - largeHeaderBytes - recordBytes
	return unusedBytes >= 0 && unusedBytes <= recordBytes/8
}

func (t *Table) freeCell(at location) {
	if moved := t.slabs.free(at); moved != NoSlot {
		t.slots.at(moved).location = at
	}
}

// Remove deletes the record in slot.
func (t *Table) Remove(slot Slot) {
	key := t.getKey(slot)
	t.removeFromOrder(&t.order, key, slot)
	t.updateLeaseOrder(slot, isLease(t.GetUnverified(slot)), false)
	t.hashes.remove(hashEntry{hash: key.Hash(), slot: slot})
	t.freeCell(t.slots.at(slot).location)
	t.releaseSlot(slot)
	t.count--
	t.shrinkSlots()
}

// updateLeaseOrder is called when the record in slot becomes a lease or ceases to be one, while the slot has its key.
func (t *Table) updateLeaseOrder(slot Slot, wasLease, becomesLease bool) {
	switch {
	case becomesLease && !wasLease:
		t.insertInOrder(&t.leaseOrder, t.getKey(slot), slot)
		t.leaseCount++
	case wasLease && !becomesLease:
		t.removeFromOrder(&t.leaseOrder, t.getKey(slot), slot)
		t.leaseCount--
	}
}

func (t *Table) releaseSlot(slot Slot) {
	t.metadata.set(slot, 0, 0)
	t.slots.release(slot)
}
