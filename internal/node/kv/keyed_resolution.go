package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A RESOLVE with an idempotency key and a request ID ends the calls that have begun, and leaves the key to a later
// repetition. Its stored outcome is provisional: it holds only for attempts with an earlier seen_version.
// See journal/unknown-keyed-writes.md.

// resolvesOneCall reports whether request is such a RESOLVE.
func (e *Evaluator) resolvesOneCall(request *api.Request) bool {
	return request.Operation == api.Operation_OPERATION_RESOLVE && request.ClientId != 0
}

func isProvisional(outcome *api.Response) bool {
	return outcome.IsSeenVersionStale
}

// evaluateAfterResolution evaluates a request whose idempotency key has the provisional outcome in response.
func (e *Evaluator) evaluateAfterResolution(request *api.Request, key records.Key, fingerprint uint64, response *api.Response) {
	isResolve := request.Operation == api.Operation_OPERATION_RESOLVE
	switch {
	case e.hasSeenOutcome(request, key), isResolve && request.ClientId == 0:
		*response = api.Response{}
		e.executeWithIdempotencyKey(request, key, fingerprint, true, response)
	case !isResolve:
		e.rejectSeenVersion(request, response)
	}
}

// A call that is not in doubt takes a new seen_version, and so passes a provisional outcome. But its caller may have been
// told that its session has ended. So a RESOLVE that names such a session also stores a final outcome, under a key that
// only the writes in that session look up. See journal/write-invariants.md.

// getEndedSessionKey returns the key of that outcome for the idempotency key of request, and the session with proof and token.
func getEndedSessionKey(request *api.Request, proof uint32, token uint64) records.Key {
	key := getIdempotencyKey(request)
	key.Number = hashInScope(key.Number, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, proof), token))
	return key
}

// storeEndedSession follows the evaluation of request, which has an idempotency key.
func (e *Evaluator) storeEndedSession(request *api.Request, response *api.Response) {
	proof, token := request.GetEndedSession()
	isReplaceable := response.Status == api.Status_STATUS_QUOTA_EXCEEDED || response.Status == api.Status_STATUS_NEVER_APPLIED && isProvisional(response)
	if token == 0 || !isReplaceable {
		return
	}
	var stored tailRecord
	switch e.lookUp(getEndedSessionKey(request, proof, token), &stored); {
	case stored.exists():
	case len(e.entry) == 0 && !e.hasReserve():
		rejectIdempotencyKey(response)
	default:
		e.writeRetained(&records.Record{Key: stored.Key, Value: marshalResponse(&api.Response{Status: api.Status_STATUS_NEVER_APPLIED})})
	}
}

// rejectEndedSession answers request and returns true, if storeEndedSession has ended its attempts in one of its sessions.
func (e *Evaluator) rejectEndedSession(request *api.Request, response *api.Response) (isRejected bool) {
	checkSession := func(proof uint32, token uint64) {
		if token == 0 {
			return
		}
		var stored tailRecord
		if e.lookUp(getEndedSessionKey(request, proof, token), &stored); stored.exists() {
			isRejected, response.Status = true, api.Status_STATUS_NEVER_APPLIED
			response.Message = fmt.Sprintf("a call with idempotency key %q has found that the session with token %d has ended", request.IdempotencyKey, token)
		}
	}
	checkSession(request.SessionProof, request.SessionToken)
	for _, operation := range request.Transaction.GetOperations() {
		checkSession(operation.SessionProof, operation.SessionToken)
	}
	return isRejected
}
