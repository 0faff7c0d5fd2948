package kv

import (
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
