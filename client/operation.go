package client

import (
	"cmp"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// Operation describes one request on one key, for Execute, Start and Batch.
// The caller must not modify its value until the operation has finished.
type Operation struct {
	kind     api.Operation
	key      string
	value    []byte
	hasValue bool
	holder   string
	ttl      time.Duration
	option   Option
	// borrowsValue is set by BorrowValue.
	borrowsValue bool
}

// BorrowValue returns the operation with the promise that its callback does not use Result.Value after it returns.
// The Client then reuses that memory, so that Start and StartAll allocate nothing. Execute and Batch ignore it.
func (o Operation) BorrowValue() Operation {
	o.borrowsValue = true
	return o
}

// OpGet describes Client.Get.
func OpGet(key string) Operation { return Operation{kind: api.Operation_OPERATION_GET, key: key} }

// OpPut describes Client.Put.
func OpPut(key string, value []byte, options ...Option) Operation {
	return Operation{kind: api.Operation_OPERATION_PUT, key: key, value: value, option: mergeOptions(Option{}, options)}
}

// OpDelete describes Client.Delete.
func OpDelete(key string, options ...Option) Operation {
	return Operation{kind: api.Operation_OPERATION_DELETE, key: key, option: mergeOptions(Option{}, options)}
}

// OpAcquire describes Client.AcquireLease.
func OpAcquire(key, holder string, ttl time.Duration, value []byte, options ...Option) Operation {
	return Operation{
		kind: api.Operation_OPERATION_LEASE_ACQUIRE, key: key, holder: holder, ttl: ttl, value: value,
		option: mergeOptions(Option{}, options),
	}
}

// OpRenew describes Client.RenewLease.
func OpRenew(key string, token uint64, value []byte, options ...Option) Operation {
	return Operation{
		kind: api.Operation_OPERATION_LEASE_RENEW, key: key, value: value, hasValue: value != nil,
		option: mergeOptions(WithToken(token), options),
	}
}

// OpRelease describes Client.ReleaseLease.
func OpRelease(key string, token uint64, options ...Option) Operation {
	return Operation{kind: api.Operation_OPERATION_LEASE_RELEASE, key: key, option: mergeOptions(WithToken(token), options)}
}

// OpTransfer describes the passing of the lease with token to successor, as by Lease.Transfer.
func OpTransfer(key string, token uint64, successor string, options ...Option) Operation {
	return Operation{kind: api.Operation_OPERATION_LEASE_TRANSFER, key: key, holder: successor, option: mergeOptions(WithToken(token), options)}
}

// OpClaim describes TryClaim for a caller that renews the lease itself. The lease keeps its TTL.
func OpClaim(key, holder string, options ...Option) Operation {
	return Operation{kind: api.Operation_OPERATION_LEASE_CLAIM, key: key, holder: holder, option: mergeOptions(Option{}, options)}
}

// OpRevoke describes Client.RevokeLease.
func OpRevoke(key string, options ...Option) Operation {
	return Operation{kind: api.Operation_OPERATION_LEASE_REVOKE, key: key, option: mergeOptions(Option{}, options)}
}

// fill sets the fields of the empty request. It appends the key to request.Key, whose capacity can be reused.
func (o *Operation) fill(request *api.Request) error {
	request.Operation, request.Key = o.kind, append(request.Key, o.key...)
	request.Value, request.HasValue = o.value, o.hasValue
	if o.holder != "" {
		request.Holder = []byte(o.holder)
	}
	if o.kind == api.Operation_OPERATION_LEASE_ACQUIRE {
		request.TtlMs = clientcore.GetTTLMilliseconds(cmp.Or(o.ttl, api.DefaultTTL))
	}
	return o.option.fill(request)
}

// Record is the state of a key.
type Record struct {
	Key   string
	Value []byte
	// Version rises with every write of the key, and is never reused. It is 0 for an absent key.
	Version uint64
	// Token is the fencing token if the key is a lease, and otherwise 0. Holder and TTL are set with it.
	Token  uint64
	Holder string
	TTL    time.Duration
	// Session is the key of the session with which the record ends, or empty.
	Session string
	// Sharing is set for a semaphore or a read lock, and for each of its holders.
	Sharing Sharing
	// IsSession marks the lease of a session. IsOffered marks a lease that has been transferred, and not claimed yet.
	IsSession, IsOffered bool
	// RevokedBy is the certificate name behind a revocation, in an Event or a LeaseHistory.
	RevokedBy string
}

// Sharing describes a key that several can hold.
type Sharing struct {
	// Permits is the size of a semaphore, or api.SharedPermitCount for a read lock. HolderCount is 0 in a holder's own record.
	Permits, HolderCount uint32
}

// NewRecord converts a record in a response of Do. It shares the value.
func NewRecord(record *api.Record) Record {
	return Record{
		Key:     string(record.GetKey()),
		Value:   record.GetValue(),
		Version: record.GetVersion(),
		Token:   record.GetToken(),
		Holder:  string(record.GetHolder()),
		TTL:     time.Duration(record.GetTtlMs()) * time.Millisecond,
		Session: string(record.GetSessionKey()),
		Sharing: Sharing{record.GetPermitCount(), record.GetHolderCount()},

		IsSession: record.GetIsSession(), IsOffered: record.GetIsOffered(), RevokedBy: record.GetActor(),
	}
}

// Result is the answer to an operation. After a read, Record is the key's state. After a write, Version is the
// version written. With ErrConditionFailed and ErrLeaseHeld, Record describes what stood in the way.
type Result struct {
	Record
	// Epoch is the partition's epoch in which the owner answered.
	Epoch uint64
}
