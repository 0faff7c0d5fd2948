package client

import "slices"

// unsentReads lists the GETs that were added to a connection's outbox while it had batchNumber or a later one.
type unsentReads struct {
	batchNumber uint64
	// callIDs is in ascending order.
	callIDs []uint64
}

// add records the request with callID. The caller has read batchNumber before it adds the request to the outbox.
func (u *unsentReads) add(callID, batchNumber uint64) {
	if batchNumber != u.batchNumber {
		u.batchNumber, u.callIDs = batchNumber, u.callIDs[:0]
	}
	u.callIDs = append(u.callIDs, callID)
}

// IsUnsent implements clientcore.SendQueue.
func (h coreHost) IsUnsent(address string, callID uint64) bool {
	sender := h.links[address]
	if sender == nil {
		return false
	}
	if sender.path.IsQueued(callID) {
		return true
	}
	target := sender.connection
	if target == nil || target.output.GetBatchNumber() != target.unsentReads.batchNumber {
		return false
	}
	_, isQueued := slices.BinarySearch(target.unsentReads.callIDs, callID)
	return isQueued
}
