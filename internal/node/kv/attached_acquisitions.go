package kv

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// No TTL frees an attached lease whose caller has missed the answer. So such a lease identifies the write that has attached
// it, whose outcome then lasts as long as the lease. A grant to a waiter needs none, because it expires until its first
// renewal. See journal/bugs/outage-orphans-attached-lock.md.

// maxHolderSearchCount bounds the holders of a shared key that one attempt examines. They are those with the lowest
// tokens above its seen_version.
const maxHolderSearchCount = 1 << 14

// recordAcquisition precedes the write of lease, which request acquires or claims.
func (e *Evaluator) recordAcquisition(request *api.Request, lease *records.Record) {
	if lease.SessionToken != 0 && len(request.IdempotencyKey) == 0 && e.clusterVersion >= ids.ClusterVersion5 {
		lease.Marks |= records.MarkAcquisition
		lease.Acquisition = records.Acquisition{RequestHash: hashRequestID(request), Version: uint64(e.getNextVersion())}
	}
}

// replayAcquisition answers a retry or a RESOLVE whose outcome has been evicted, and returns true, if its lease still lasts.
func (e *Evaluator) replayAcquisition(request *api.Request, response *api.Response) (isReplayed bool) {
	if len(request.Key) == 0 || request.SessionToken == 0 && request.Operation != api.Operation_OPERATION_RESOLVE {
		return false
	}
	requestHash := hashRequestID(request)
	var lease tailRecord
	if e.lookUpLease(request.Key, 0, &lease); lease.isShared() {
		e.lookUpLease(request.Key, e.findAcquiredToken(request, requestHash), &lease)
	}
	if !isAcquiredBy(&lease.Record, requestHash) || lease.hasEndedToken {
		return false
	}
	response.Version, response.Ticket = lease.Acquisition.Version, lease.Ticket
	describeLease(&lease.Record, response)
	return true
}

func isAcquiredBy(lease *records.Record, requestHash uint64) bool {
	return lease.Marks&records.MarkAcquisition != 0 && lease.Acquisition.RequestHash == requestHash
}

// findAcquiredToken returns the token of the committed holder that request has added to its shared key, or 0.
func (e *Evaluator) findAcquiredToken(request *api.Request, requestHash uint64) uint64 {
	var holder records.Record
	searchCount := 0
	for slot := range e.store.table.Ascend(getHolderKey(request.Key, request.SeenVersion)) {
		holder.MustDecode(e.store.table.Get(slot))
		if searchCount++; searchCount > maxHolderSearchCount || !isHolderKey(holder.Key) || string(holder.Key.Name) != string(request.Key) {
			break
		}
		if isAcquiredBy(&holder, requestHash) {
			return holder.Token
		}
	}
	return 0
}
