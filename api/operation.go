package api

import (
	"bytes"
	"slices"
)

// IsWrite reports whether the request can change a partition, and so needs a request ID.
func (r *Request) IsWrite() bool {
	switch r.Operation {
	case Operation_OPERATION_PUT, Operation_OPERATION_DELETE,
		Operation_OPERATION_LEASE_ACQUIRE, Operation_OPERATION_LEASE_RENEW,
		Operation_OPERATION_LEASE_RELEASE, Operation_OPERATION_LEASE_REVOKE, Operation_OPERATION_LEASE_TRANSFER, Operation_OPERATION_LEASE_CLAIM,
		Operation_OPERATION_LOCK_ENQUEUE, Operation_OPERATION_LOCK_REFRESH, Operation_OPERATION_LOCK_CANCEL,
		Operation_OPERATION_RESOLVE, Operation_OPERATION_RAISE_VERSION, Operation_OPERATION_FENCE_RESET,
		Operation_OPERATION_MARK_PREFIX, Operation_OPERATION_IDEMPOTENCY_RESTORE, Operation_OPERATION_SHORTEN_LEASE_DELAY,
		Operation_OPERATION_START_LEASE_DELAY, Operation_OPERATION_NAMESPACE_WRITE, Operation_OPERATION_NAMESPACE_KEEP_ALIVE:
		return true
	case Operation_OPERATION_TRANSACTION:
		for _, operation := range r.Transaction.GetOperations() {
			if operation.GetOperation() != Operation_OPERATION_GET {
				return true
			}
		}
		return r.Transaction.HasFence()
	default:
		return false
	}
}

// GeneratedKeyPrefix starts an idempotency key that no caller has chosen, such as the one that a permit yields.
const GeneratedKeyPrefix = "epochkv-permit/"

// HasGeneratedKey reports whether the idempotency key stands for a request ID, so that a replayed success stays a success.
func (r *Request) HasGeneratedKey() bool {
	return bytes.HasPrefix(r.IdempotencyKey, []byte(GeneratedKeyPrefix))
}

// AnonymousSequenceBit is set in the sequence of an HTTP or gRPC write that has no identity of its caller.
const AnonymousSequenceBit = 1 << 63

// endedSessionClientBits is the upper half of the client ID of a RESOLVE that names an ended session.
const endedSessionClientBits = 0xffffffff << 32

// SetEndedSession makes a RESOLVE with an idempotency key final for the writes in the session with proof and token.
// It puts them into the request ID, because an owner of release 0.4.0 rejects the session fields in a RESOLVE.
func (r *Request) SetEndedSession(proof uint32, token uint64) {
	r.ClientId, r.Sequence = endedSessionClientBits|uint64(proof), token
}

// GetEndedSession returns the arguments of SetEndedSession, or zeros.
func (r *Request) GetEndedSession() (proof uint32, token uint64) {
	if r.Operation != Operation_OPERATION_RESOLVE || r.ClientId < endedSessionClientBits {
		return 0, 0
	}
	return uint32(r.ClientId), r.Sequence
}

// HasFence reports whether any condition is a fence.
func (t *Transaction) HasFence() bool {
	return slices.ContainsFunc(t.GetConditions(), func(condition *Condition) bool { return condition.GetFence() != nil })
}

// StartsTTL reports whether the caller may rely on a lease for its TTL, if the request succeeds and returns a token.
func (r *Request) StartsTTL() bool {
	return r.Operation == Operation_OPERATION_LEASE_ACQUIRE || r.Operation == Operation_OPERATION_LEASE_RENEW ||
		r.Operation == Operation_OPERATION_LOCK_ENQUEUE || r.Operation == Operation_OPERATION_LEASE_CLAIM ||
		r.Operation == Operation_OPERATION_NAMESPACE_KEEP_ALIVE ||
		r.Transaction != nil && slices.ContainsFunc(r.Transaction.Operations, (*TransactionOperation).IsAcquisition)
}

// IsAcquisition reports whether the operation is a LEASE_ACQUIRE.
func (o *TransactionOperation) IsAcquisition() bool {
	return o.GetOperation() == Operation_OPERATION_LEASE_ACQUIRE
}

// IsGrant reports whether the operation gives its key a new token.
func (o *TransactionOperation) IsGrant() bool {
	return o.IsAcquisition() || o.GetOperation() == Operation_OPERATION_LEASE_TRANSFER
}

// EndsLease reports whether the operation gives up the lease that its token names.
func (o *TransactionOperation) EndsLease() bool {
	return o.GetToken() != 0 && IsRelease(o.GetOperation())
}

// IsRelease reports whether operation, with a token, gives up that lease.
func IsRelease(operation Operation) bool {
	return operation == Operation_OPERATION_DELETE || operation == Operation_OPERATION_LEASE_RELEASE ||
		operation == Operation_OPERATION_LEASE_TRANSFER
}

// MaxRenewalValueBytes is the largest value with which a renewal has priority under overload.
const MaxRenewalValueBytes = 4 << 10

// IsRenewal reports whether the request keeps a lease or a ticket alive, and so has priority under overload.
func (r *Request) IsRenewal() bool {
	return r.Operation == Operation_OPERATION_LEASE_RENEW && len(r.Value) <= MaxRenewalValueBytes ||
		r.Operation == Operation_OPERATION_LOCK_REFRESH || r.Operation == Operation_OPERATION_NAMESPACE_KEEP_ALIVE
}

// IsIntervention reports whether the request overrides a holder or changes the cluster, so that its actor is recorded.
func (r *Request) IsIntervention() bool {
	return r.Operation == Operation_OPERATION_LEASE_REVOKE || r.Operation == Operation_OPERATION_FENCE_RESET ||
		r.Operation == Operation_OPERATION_SHORTEN_LEASE_DELAY || r.Operation == Operation_OPERATION_START_LEASE_DELAY ||
		r.Operation == Operation_OPERATION_ADMIN
}
