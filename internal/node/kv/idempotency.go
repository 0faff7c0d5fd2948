package kv

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/validation"
)

// getIdempotencyKey returns the key of the hidden record for the idempotency key of request.
func getIdempotencyKey(request *api.Request) records.Key {
	return records.Key{
		Space:  records.SpaceIdempotency,
		Name:   routing.GetRoutingKey(validation.GetRoutedKey(request)),
		Number: hashInScope(request.Scope, request.IdempotencyKey),
	}
}

// evaluateWithIdempotencyKey evaluates a write unless its idempotency key has an outcome, which it then replays.
func (e *Evaluator) evaluateWithIdempotencyKey(request *api.Request, response *api.Response) {
	key := getIdempotencyKey(request)
	var fingerprint uint64
	if request.Operation != api.Operation_OPERATION_RESOLVE {
		fingerprint = validation.ComputeFingerprint(request)
	}
	storedFingerprint, isFound := e.loadKeyedOutcome(request, key, response)
	switch {
	case !isFound && e.mayHaveDroppedOutcome(request):
		e.rejectSeenVersion(request, response)
	case !isFound:
		e.executeWithIdempotencyKey(request, key, fingerprint, false, response)
	case fingerprint != 0 && storedFingerprint != 0 && storedFingerprint != fingerprint:
		*response = api.Response{
			Status:  api.Status_STATUS_INVALID,
			Message: fmt.Sprintf("idempotency key %q was used for a different request", request.IdempotencyKey),
		}
	case response.Status == api.Status_STATUS_QUOTA_EXCEEDED && e.hasSeenOutcome(request, key):
		// The rejection is final for the calls that began before it. A later one is the advised repetition.
		*response = api.Response{}
		e.executeWithIdempotencyKey(request, key, fingerprint, true, response)
	case isProvisional(response):
		e.evaluateAfterResolution(request, key, fingerprint, response)
	case response.Status == api.Status_STATUS_OK && response.Token != 0:
		e.revalidateLease(request, response)
	case response.Status == api.Status_STATUS_OK && request.Transaction != nil && request.StartsTTL():
		e.revalidateAcquisitions(request, response)
	}
	e.storeEndedSession(request, response)
}

// hasSeenOutcome reports whether the call of request began after the outcome in the record of key was stored.
func (e *Evaluator) hasSeenOutcome(request *api.Request, key records.Key) bool {
	var stored tailRecord
	e.lookUp(key, &stored)
	seenVersion := ids.Version(request.SeenVersion)
	return stored.Version <= seenVersion && seenVersion <= e.tailVersion
}

// loadKeyedOutcome sets response to the outcome that is stored for key, and returns the fingerprint of its request.
func (e *Evaluator) loadKeyedOutcome(request *api.Request, key records.Key, response *api.Response) (fingerprint uint64, isFound bool) {
	var stored tailRecord
	e.lookUp(key, &stored)
	if !stored.exists() {
		return e.loadRecentRenewal(validation.GetRoutedKey(request), key.Number, response)
	}
	e.store.table.VerifyValue(&stored.Record)
	unmarshalResponse(stored.Value, response)
	return stored.Token, true
}

// executeWithIdempotencyKey keeps the outcome in the hidden record of key, which expires like a lease.
// The record's value is the marshaled response, and its token is the request's fingerprint, or 0 for a RESOLVE.
// Its holder is the key of the lock if the response has the ticket of a waiter.
func (e *Evaluator) executeWithIdempotencyKey(request *api.Request, key records.Key, fingerprint uint64, hasRecord bool, response *api.Response) {
	if e.rejectEndedSession(request, response) {
		return
	}
	if !e.hasReserve() && !e.isBoundedByRecordCount(request) {
		rejectIdempotencyKey(response)
		return
	}
	if e.mustDeferRenewal(request) {
		rejectIdempotencyKey(response)
		return
	}
	if request.IsOrdered && e.rejectOvertakenWrite(request, response) {
		return
	}
	e.execute(request, response)
	if e.resolvesOneCall(request) {
		response.IsSeenVersionStale = true
	}
	isApplied := response.Status == api.Status_STATUS_OK
	// The record of key would hide a recent renewal.
	usesRecentRenewals := !e.mayGrow && !hasRecord
	switch {
	case response.Status == api.Status_STATUS_OVERLOADED:
	case usesRecentRenewals && isApplied && request.Operation == api.Operation_OPERATION_LEASE_RENEW && response.PermitCount == 0:
		e.addRecentRenewal(request, key.Number, fingerprint)
	case usesRecentRenewals && isApplied && request.Operation == api.Operation_OPERATION_LEASE_RENEW && e.clusterVersion >= ids.ClusterVersion5:
		e.addHolderRenewal(request, key, fingerprint)
	case !e.mayGrow && response.Status == api.Status_STATUS_LEASE_LOST && e.isPastVersion(request.Token):
		// The token can never become current, so each repetition fails in the same way without a record.
	case isApplied || e.hasReserve():
		record := records.Record{Key: key, Value: marshalResponse(response), Token: fingerprint}
		if response.Ticket != 0 && response.Token == 0 {
			record.Holder, record.Ticket = request.Key, response.Ticket
		}
		e.writeRetained(&record)
	default:
		rejectIdempotencyKey(response)
	}
}

// isBoundedByRecordCount extends operation.isBoundedByRecordCount to a fence reset, and to a transaction that only deletes,
// if some key exists and the absent ones add little to its outcome.
func (e *Evaluator) isBoundedByRecordCount(request *api.Request) bool {
	if request.Operation != api.Operation_OPERATION_TRANSACTION {
		return request.Operation == api.Operation_OPERATION_FENCE_RESET || getOperation(request.Operation).isBoundedByRecordCount
	}
	hasRemoval, absentKeyBytes := false, 0
	for index, operation := range request.Transaction.Operations {
		if operation.Operation != api.Operation_OPERATION_DELETE {
			return false
		}
		var current tailRecord
		e.lookUp(records.Key{Name: operation.Key}, &current)
		if current.exists() && validation.FindLastWrite(request.Transaction.Operations[:index], operation.Key) == nil {
			hasRemoval = true
		} else {
			absentKeyBytes += len(operation.Key)
		}
	}
	return hasRemoval && absentKeyBytes <= maxSmallResultBytes
}

func (e *Evaluator) isPastVersion(version uint64) bool {
	return version != 0 && version <= uint64(e.store.version)
}

// rejectIdempotencyKey rejects one attempt. A definite failure would need the record for which there is no room.
func rejectIdempotencyKey(response *api.Response) {
	*response = api.Response{
		Status:  api.Status_STATUS_OVERLOADED,
		Message: "the node is at its memory or disk quota, and has no room for another idempotency key",
	}
}

// revalidateLease makes a replayed success that names a lease true of the present. A repetition is a new call, from whose
// start its caller counts the TTL. So it restarts the TTL, or fails if the lease has ended. See journal/replayed-leases.md.
// With a generated key it succeeds even then, without a TTL, as the retry of a request ID does.
func (e *Evaluator) revalidateLease(request *api.Request, response *api.Response) {
	var lease tailRecord
	e.lookUpLease(request.Key, response.Token, &lease)
	if lease.acceptsToken(response.Token) {
		describeLease(&lease.Record, response)
		switch {
		case !request.StartsTTL():
		case e.mayOmitValue(&lease.Record):
			e.repeatRenewal(&lease.Record)
		default:
			*response = api.Response{Status: api.Status_STATUS_OVERLOADED, Message: "the partition has too many uncommitted bytes"}
		}
		return
	}
	response.Holder, response.TtlMs = nil, 0
	if request.StartsTTL() && !request.HasGeneratedKey() {
		*response = api.Response{
			Status: api.Status_STATUS_LEASE_LOST, Version: response.Version,
			Message: fmt.Sprintf("the request with this idempotency key applied at version %d, and token %d has ended since",
				response.Version, response.Token),
		}
	}
}

// revalidateAcquisitions is revalidateLease for the leases that transaction has acquired, whose token is its version.
func (e *Evaluator) revalidateAcquisitions(request *api.Request, response *api.Response) {
	var leases []tailRecord
	for index, operation := range request.Transaction.Operations {
		if !operation.IsAcquisition() {
			continue
		}
		var lease tailRecord
		if e.lookUpLease(operation.Key, 0, &lease); !lease.acceptsToken(response.Version) {
			if request.HasGeneratedKey() {
				response.Records[index].TtlMs = 0
				continue
			}
			*response = api.Response{
				Status: api.Status_STATUS_LEASE_LOST, Version: response.Version,
				Message: fmt.Sprintf("the transaction with this idempotency key applied at version %d, and its lease of key %.200q has ended since",
					response.Version, operation.Key),
			}
			return
		}
		if !e.mayOmitValue(&lease.Record) {
			*response = api.Response{Status: api.Status_STATUS_OVERLOADED, Message: "the partition has too many uncommitted bytes"}
			return
		}
		leases = append(leases, lease)
	}
	for index := range leases {
		e.repeatRenewal(&leases[index].Record)
	}
}

// repeatRenewal restarts the TTL of lease. That leaves no version, so a mark keeps an earlier release from undoing it.
func (e *Evaluator) repeatRenewal(lease *records.Record) {
	e.addMark(markRenewal, lease.Key.Name)
	e.restartTTL(lease)
}

func countTrue(values ...bool) (count uint64) {
	for _, value := range values {
		if value {
			count++
		}
	}
	return count
}
