package validation

import (
	"bytes"
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
)

// newOperationRequest returns the request that does what operation does in a transaction.
func newOperationRequest(operation *api.TransactionOperation) *api.Request {
	return &api.Request{
		Operation: operation.Operation, Key: operation.Key, Value: operation.Value, Token: operation.Token,
		Holder: operation.Holder, TtlMs: operation.TtlMs, SessionKey: operation.SessionKey, SessionToken: operation.SessionToken,
		SessionProof: operation.SessionProof,
	}
}

// ComputeSessionProof returns the session_proof of the session with key and token, which is not 0. The caller must know
// that this lease is a session: an accepted loss ends no other. It is a checksum against mistakes, and grants no right.
func ComputeSessionProof(key []byte, token uint64) uint32 {
	return uint32(xxh3.HashSeed(key, token)) | 1
}

// checkSession checks the session to which request attaches its key, if it has one.
func checkSession(request *api.Request) *rejection {
	switch {
	case request.IsSession && (request.SessionToken != 0 || request.PermitCount != 0):
		return rejectAsInvalid("a session can be neither attached to another nor shared")
	case request.SessionToken == 0 && len(request.SessionKey) == 0:
		return nil
	case request.SessionToken == 0 || len(request.SessionKey) == 0:
		return rejectAsInvalid("session %q with token %d: expected a key and a token other than 0", request.SessionKey, request.SessionToken)
	case request.Token != 0:
		return rejectAsInvalid("a put with token %d keeps the session of its lease, and accepts no other", request.Token)
	case bytes.Equal(request.SessionKey, request.Key):
		return rejectAsInvalid("key %q cannot be attached to itself", request.Key)
	case request.SessionProof != ComputeSessionProof(request.SessionKey, request.SessionToken):
		return rejectAsInvalid("key %q with token %d is no session, or session_proof %d is not the one that its acquisition returned",
			request.SessionKey, request.SessionToken, request.SessionProof)
	default:
		return nil
	}
}

// checkTransfer checks a LEASE_TRANSFER or a LEASE_CLAIM.
func checkTransfer(request *api.Request) *rejection {
	if len(request.Holder) == 0 {
		return rejectAsInvalid("%v needs the name of the successor in holder", request.Operation)
	}
	if request.Operation == api.Operation_OPERATION_LEASE_TRANSFER {
		return cmp.Or(checkRequired(request, "token", request.Token), checkTTL(request.TtlMs))
	}
	return cmp.Or(checkSession(request), checkTTL(request.TtlMs))
}
