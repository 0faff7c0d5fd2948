package api

import (
	"bytes"
	"slices"
)

// A write conflicts with a later one if its late arrival would undo a part of the state that the later one has set.
// Clients, the gateway and owners derive their rules from getUndoneState. See journal/conflicting-writes.md.

// keyState is a set of the parts of a key's state.
type keyState uint8

const (
	// stateValue is the key's existence, its value, its holder and its fence.
	stateValue keyState = 1 << iota
	// stateDeadline is the time until which a lease lasts. A renewal without a value sets only this.
	stateDeadline
)

// getUndoneState returns the parts that a late operation can undo. token and hasValue are its arguments.
func getUndoneState(operation Operation, token uint64, hasValue bool) keyState {
	switch operation {
	case Operation_OPERATION_PUT, Operation_OPERATION_FENCE_RESET, Operation_OPERATION_LEASE_ACQUIRE, Operation_OPERATION_LOCK_ENQUEUE,
		Operation_OPERATION_NAMESPACE_WRITE:
		return stateValue
	case Operation_OPERATION_LEASE_RENEW:
		if hasValue {
			return stateValue
		}
		return 0 // It can only extend the deadline.
	case Operation_OPERATION_DELETE, Operation_OPERATION_LEASE_REVOKE:
		// Without a token, a delete reaches no lease, and a revocation is meant to prevail over the holder's renewals.
		if token == 0 {
			return stateValue
		}
		return stateValue | stateDeadline
	case Operation_OPERATION_LEASE_RELEASE, Operation_OPERATION_LEASE_TRANSFER, Operation_OPERATION_LEASE_CLAIM,
		Operation_OPERATION_LOCK_CANCEL:
		return stateValue | stateDeadline
	default:
		return 0
	}
}

// CanUndoWrite reports whether the request, if it arrives late, can undo any effect or result of a write that has overtaken it.
func (r *Request) CanUndoWrite() bool {
	if r.Operation == Operation_OPERATION_TRANSACTION {
		return r.IsWrite()
	}
	return getUndoneState(r.Operation, r.Token, r.HasValue) != 0
}

// CanUndoRenewal reports whether the request, if it arrives late, can end or shorten a lease that has been renewed since.
// It is false for a transaction, whose operations tell.
func (r *Request) CanUndoRenewal() bool {
	return getUndoneState(r.Operation, r.Token, r.HasValue)&stateDeadline != 0
}

// CanUndoRenewal is as in Request.
func (o *TransactionOperation) CanUndoRenewal() bool {
	return getUndoneState(o.GetOperation(), o.GetToken(), false)&stateDeadline != 0
}

// ListUndoneTokens returns the tokens of the leases for which CanUndoRenewal holds. 0 stands for any lease of the key.
func (r *Request) ListUndoneTokens() (tokens []uint64) {
	if r.CanUndoRenewal() {
		tokens = append(tokens, r.Token)
	}
	for _, operation := range r.Transaction.GetOperations() {
		if operation.CanUndoRenewal() {
			tokens = append(tokens, operation.Token)
		}
	}
	return tokens
}

// CanOverwrite reports whether the request has CanUndoWrite, and can replace or remove data that its caller does not name
// by a version, or by the token of a removal. Only such a write needs a permit.
func (r *Request) CanOverwrite() bool {
	switch r.Operation {
	case Operation_OPERATION_PUT:
		return r.IfVersion == 0
	case Operation_OPERATION_LEASE_RENEW:
		return r.IfVersion == 0 && r.HasValue
	case Operation_OPERATION_DELETE, Operation_OPERATION_LEASE_REVOKE:
		return r.IfVersion == 0 && r.Token == 0
	case Operation_OPERATION_FENCE_RESET:
		return true
	case Operation_OPERATION_TRANSACTION:
		return r.Transaction.HasFence() || slices.ContainsFunc(r.Transaction.GetOperations(), r.Transaction.canOverwrite)
	default:
		return false
	}
}

func (t *Transaction) canOverwrite(operation *TransactionOperation) bool {
	kind := operation.GetOperation()
	return (kind == Operation_OPERATION_PUT || kind == Operation_OPERATION_DELETE && operation.GetToken() == 0) &&
		!slices.ContainsFunc(t.Conditions, func(condition *Condition) bool {
			return condition.GetVersion() != 0 && bytes.Equal(condition.GetKey(), operation.GetKey())
		})
}
