package calls

import (
	"cmp"
	"fmt"
	"slices"
)

const minAttemptSlotCount = 4

// attemptTable maps a call ID to the call whose current attempt has it. The low bits of an ID are the index of its
// slot, so consecutive requests use consecutive memory, where a map would miss the cache for each.
type attemptTable struct {
	// slots has a length that is a power of 2, and is at most half full.
	slots []attemptSlot
	count int
}

type attemptSlot struct {
	callID uint64
	call   *Call
}

func (t *attemptTable) getSlot(callID uint64) *attemptSlot {
	return &t.slots[callID&uint64(len(t.slots)-1)]
}

// findFreeID makes room for one more call, and returns the lowest ID from firstID on whose slot is free.
func (t *attemptTable) findFreeID(firstID uint64) uint64 {
	if 2*t.count >= len(t.slots) {
		t.grow()
	}
	callID := firstID
	for t.getSlot(callID).call != nil {
		callID++
	}
	return callID
}

// add stores call under callID, whose slot must be free.
func (t *attemptTable) add(callID uint64, call *Call) {
	slot := t.getSlot(callID)
	if slot.call != nil {
		panic(fmt.Sprintf("call ID %d has the slot of call ID %d", callID, slot.callID))
	}
	*slot = attemptSlot{callID, call}
	t.count++
}

// grow doubles the slots. IDs that differ in their low bits still do so with one more bit.
func (t *attemptTable) grow() {
	previous := t.slots
	t.slots = make([]attemptSlot, max(2*len(previous), minAttemptSlotCount))
	for _, slot := range previous {
		if slot.call != nil {
			*t.getSlot(slot.callID) = slot
		}
	}
}

// find returns the call with callID, or nil.
func (t *attemptTable) find(callID uint64) *Call {
	if t.count == 0 || t.getSlot(callID).callID != callID {
		return nil
	}
	return t.getSlot(callID).call
}

// remove deletes callID, which must be in the table.
func (t *attemptTable) remove(callID uint64) {
	*t.getSlot(callID) = attemptSlot{}
	t.count--
}

// visit calls action, which must not change the table, for each call.
func (t *attemptTable) visit(action func(*Call)) {
	for _, slot := range t.slots {
		if slot.call != nil {
			action(slot.call)
		}
	}
}

// list returns a copy of the entries in the order of their IDs.
func (t *attemptTable) list() []attemptSlot {
	entries := slices.DeleteFunc(slices.Clone(t.slots), func(slot attemptSlot) bool { return slot.call == nil })
	slices.SortFunc(entries, func(a, b attemptSlot) int { return cmp.Compare(a.callID, b.callID) })
	return entries
}
