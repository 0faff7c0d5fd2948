package kv

import (
	"cmp"
	"encoding/binary"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/validation"
)

// describeLease copies the token, holder and TTL of lease, which are zero for a plain record, and its extension to response.
func describeLease(lease *records.Record, response *api.Response) {
	response.Token, response.Holder, response.TtlMs = lease.Token, lease.Holder, lease.TTLMs
	if lease.HasExtension() {
		response.SessionKey, response.SessionToken = lease.SessionKey, lease.SessionToken
		response.PermitCount, response.HolderCount = lease.PermitCount, lease.HolderCount
		response.IsSession, response.IsOffered = lease.Marks&records.MarkSession != 0, lease.Marks&records.MarkOffered != 0
		if response.IsSession {
			response.SessionProof = validation.ComputeSessionProof(lease.Key.Name, lease.Token)
		}
	}
}

// getTTLOrDefault returns the TTL of a lease for which a request has asked ttlMs.
func getTTLOrDefault(ttlMs uint32) uint32 {
	return cmp.Or(ttlMs, uint32(api.DefaultTTL.Milliseconds()))
}

// acquire evaluates LEASE_ACQUIRE and LOCK_ENQUEUE.
func (e *Evaluator) acquire(request *api.Request, current *tailRecord, response *api.Response) api.Status {
	isEnqueue := request.Operation == api.Operation_OPERATION_LOCK_ENQUEUE
	reservation := e.findReservation(current)
	isHeld, isExpired := current.exists() && !e.canJoin(current, request.PermitCount) || reservation.exists(), e.isExpired(current)
	if reservation.exists() {
		isExpired = e.isExpired(&reservation)
	}
	switch {
	case current.exists() && !current.isLease() && !current.isShared():
		return api.Status_STATUS_CONDITION_FAILED
	case isHeld && !isExpired && !isEnqueue:
		return api.Status_STATUS_LEASE_HELD
	case !e.mayGrow && (!isExpired || isEnqueue), !e.hasReserve() && getReplacementGrowth(current, request) > 0:
		return api.Status_STATUS_QUOTA_EXCEEDED
	}
	if isExpired {
		if reservation.exists() {
			e.removeReservation(&reservation, api.EventType_EVENT_TYPE_EXPIRE)
		} else {
			e.removeLease(current, api.EventType_EVENT_TYPE_EXPIRE)
		}
		e.advanceVersion()
		e.grantToWaiters(request.Key, len(e.entry))
		e.lookUp(records.Key{Name: request.Key}, current)
		isHeld = current.exists() && !e.canJoin(current, request.PermitCount)
	}
	if isHeld && !isEnqueue {
		return api.Status_STATUS_LEASE_HELD
	}
	lease := records.Record{Key: current.Key, Value: request.Value, Holder: request.Holder, TTLMs: getTTLOrDefault(request.TtlMs)}
	lease.SessionKey, lease.SessionToken, lease.PermitCount = request.SessionKey, request.SessionToken, request.PermitCount
	if request.IsSession {
		lease.Marks = records.MarkSession
	}
	if isEnqueue {
		lease.Ticket = uint64(e.getNextVersion())
		response.Ticket = lease.Ticket
	}
	if isHeld {
		e.addWaiter(&lease)
		e.resumeHandoff(request.Key)
		return api.Status_STATUS_OK
	}
	e.recordAcquisition(request, &lease)
	e.grant(&lease)
	describeLease(&lease, response)
	return api.Status_STATUS_OK
}

// getReplacementGrowth returns the number of bytes by which the lease of request exceeds the expired one in current.
func getReplacementGrowth(current *tailRecord, request *api.Request) int {
	return len(request.Value) + len(request.Holder) + len(request.SessionKey) - len(current.Value) - len(current.Holder) - len(current.SessionKey)
}

// grant stores lease with a new token.
func (e *Evaluator) grant(lease *records.Record) {
	lease.Token = uint64(e.getNextVersion())
	e.writeWallTime()
	if lease.PermitCount != 0 {
		e.addHolder(lease)
	}
	e.write(lease, api.EventType_EVENT_TYPE_ACQUIRE)
}

// renew succeeds after the deadline too, as long as no expiry has been appended. Its value may grow into the reserve.
func (e *Evaluator) renew(request *api.Request, current *tailRecord, response *api.Response) api.Status {
	if status := checkWrite(request, current); status != api.Status_STATUS_OK {
		return status
	}
	if request.HasValue && !e.hasReserve() && getGrowth(current, request.Value) > 0 {
		return api.Status_STATUS_QUOTA_EXCEEDED
	}
	if e.isRenewalLate(current) {
		e.reportIncident(LeaseRenewedLate, current)
	}
	current.TTLMs, current.Marks = max(current.TTLMs, request.TtlMs), current.Marks&^records.MarkOffered
	if current.isHolder() {
		e.noteHolderRenewal(request, current.Holder)
	}
	describeLease(&current.Record, response)
	if request.HasValue {
		current.Value = request.Value
		e.write(&current.Record, api.EventType_EVENT_TYPE_RENEW)
	} else {
		e.writeKeepingValue(&current.Record, api.EventType_EVENT_TYPE_RENEW)
	}
	return api.Status_STATUS_OK
}

// restartTTL restarts the TTL of lease and keeps its version, on which its holder may make a later write conditional.
func (e *Evaluator) restartTTL(lease *records.Record) {
	switch {
	case !isHolderKey(lease.Key):
		e.entry = codec.AppendBytes(append(e.entry, byte(effectRestartTTL)), lease.Key.Name)
	case e.clusterVersion >= ids.ClusterVersion5:
		e.entry = binary.AppendUvarint(codec.AppendBytes(append(e.entry, byte(effectRestartHolderTTL)), lease.Key.Name), lease.Token)
	default:
		e.writeKeepingValue(lease, api.EventType_EVENT_TYPE_RENEW) // This changes the version.
		return
	}
	e.store.table.VerifyValue(lease)
	e.pending.add(lease, e.getNextVersion()) // A pending record does not expire.
}

// endLease removes lease. If its key has waiters, the entry's next handOffLocks grants it.
func (e *Evaluator) endLease(lease *tailRecord, event api.EventType) {
	e.removeLease(lease, event)
	e.scheduleHandoff(lease.Key.Name)
}

func (e *Evaluator) removeLease(lease *tailRecord, event api.EventType) {
	if event == api.EventType_EVENT_TYPE_EXPIRE {
		e.reportIncident(LeaseExpired, lease)
	}
	e.writeWallTime()
	removal := lease.Record
	removal.Value, removal.IsRemoved = nil, true
	e.write(&removal, event)
	if lease.isHolder() {
		e.removeHolder(lease, event)
	}
}
