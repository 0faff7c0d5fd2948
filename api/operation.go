package api

import "slices"

// IsWrite reports whether the request can change a partition, and so needs a request ID.
func (r *Request) IsWrite() bool {
	switch r.Operation {
	case Operation_OPERATION_PUT, Operation_OPERATION_DELETE,
		Operation_OPERATION_LEASE_ACQUIRE, Operation_OPERATION_LEASE_RENEW,
		Operation_OPERATION_LEASE_RELEASE, Operation_OPERATION_LEASE_REVOKE,
		Operation_OPERATION_LOCK_ENQUEUE, Operation_OPERATION_LOCK_REFRESH, Operation_OPERATION_LOCK_CANCEL,
		Operation_OPERATION_RESOLVE, Operation_OPERATION_RAISE_VERSION, Operation_OPERATION_FENCE_RESET,
		Operation_OPERATION_IDEMPOTENCY_RESTORE, Operation_OPERATION_SHORTEN_LEASE_DELAY:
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

// HasFence reports whether any condition is a fence.
func (t *Transaction) HasFence() bool {
	return slices.ContainsFunc(t.GetConditions(), func(condition *Condition) bool { return condition.GetFence() != nil })
}

// StartsTTL reports whether the caller may rely on a lease for its TTL, if the request succeeds and returns a token.
func (r *Request) StartsTTL() bool {
	return r.Operation == Operation_OPERATION_LEASE_ACQUIRE || r.Operation == Operation_OPERATION_LEASE_RENEW ||
		r.Operation == Operation_OPERATION_LOCK_ENQUEUE
}

// MaxRenewalValueBytes is the largest value with which a renewal has priority under overload.
const MaxRenewalValueBytes = 4 << 10

// IsRenewal reports whether the request keeps a lease or a ticket alive, and so has priority under overload.
func (r *Request) IsRenewal() bool {
	return r.Operation == Operation_OPERATION_LEASE_RENEW && len(r.Value) <= MaxRenewalValueBytes ||
		r.Operation == Operation_OPERATION_LOCK_REFRESH
}
