// Package validation checks requests and finds their routing keys, without any state. Clients and nodes share it.
package validation

import (
	"bytes"
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

// MaxVersion bounds version jumps, so that versions never overflow.
const MaxVersion = 1 << 62

// GetRoutingHash returns the hash that determines the partition of a valid request. It returns false for
// a request that is addressed to a partition as a whole (such as LIST, a prefix WATCH and PROBE) or to none.
func GetRoutingHash(request *api.Request) (uint64, bool) {
	key := GetRoutedKey(request)
	if key == nil {
		return 0, false
	}
	return routing.HashKey(key), true
}

// GetRoutedKey returns the key that determines the request's partition, or nil.
func GetRoutedKey(request *api.Request) []byte {
	if request.Operation == api.Operation_OPERATION_TRANSACTION {
		return GetFirstKey(request.Transaction)
	}
	if !needsKey(request) {
		return nil
	}
	return request.Key
}

// GetFirstKey returns the key of the first condition, or else of the first operation, or nil.
func GetFirstKey(transaction *api.Transaction) []byte {
	if conditions := transaction.GetConditions(); len(conditions) > 0 {
		return conditions[0].GetKey()
	}
	if operations := transaction.GetOperations(); len(operations) > 0 {
		return operations[0].GetKey()
	}
	return nil
}

func needsKey(request *api.Request) bool {
	switch request.Operation {
	case api.Operation_OPERATION_TRANSACTION, api.Operation_OPERATION_LIST, api.Operation_OPERATION_PROBE,
		api.Operation_OPERATION_ROUTES, api.Operation_OPERATION_ADMIN, api.Operation_OPERATION_RAISE_VERSION,
		api.Operation_OPERATION_MARK_PREFIX, api.Operation_OPERATION_STREAM, api.Operation_OPERATION_TRAFFIC,
		api.Operation_OPERATION_SHORTEN_LEASE_DELAY, api.Operation_OPERATION_START_LEASE_DELAY:
		return false
	case api.Operation_OPERATION_WATCH:
		return !request.IsPrefix
	default:
		return true
	}
}

// rejection is the reason for which a request is not valid.
type rejection struct {
	status  api.Status
	message string
}

func rejectAsInvalid(format string, arguments ...any) *rejection {
	return &rejection{api.Status_STATUS_INVALID, fmt.Sprintf(format, arguments...)}
}

// Validate checks the limits and the shape of a request, without any state. It returns STATUS_OK, or
// STATUS_INVALID or STATUS_TOO_LARGE with the reason. It does not check the request ID or the route.
func Validate(request *api.Request) (api.Status, string) {
	if request.Operation == api.Operation_OPERATION_ROUTES || request.Operation == api.Operation_OPERATION_ADMIN {
		return api.Status_STATUS_OK, ""
	}
	rejected := checkSizes(request)
	if rejected == nil {
		rejected = checkShape(request)
	}
	if rejected == nil {
		rejected = checkArguments(request)
	}
	if rejected != nil {
		return rejected.status, rejected.message
	}
	return api.Status_STATUS_OK, ""
}

func checkLimit(name string, size int, unit string, limit int) *rejection {
	if size <= limit {
		return nil
	}
	return rejectAsTooLarge(name, size, unit, limit)
}

func rejectAsTooLarge(name string, size int, unit string, limit int) *rejection {
	return &rejection{api.Status_STATUS_TOO_LARGE, fmt.Sprintf("%s has %d %s, the limit is %d", name, size, unit, limit)}
}

func checkSizes(request *api.Request) *rejection {
	switch {
	case len(request.Key) > api.MaxKeyBytes:
		return rejectAsTooLarge("key", len(request.Key), "bytes", api.MaxKeyBytes)
	case len(request.Value) > api.MaxValueBytes && !isNamespaceCall(request):
		return rejectAsTooLarge("value", len(request.Value), "bytes", api.MaxValueBytes)
	case len(request.Holder) > api.MaxHolderBytes:
		return rejectAsTooLarge("holder", len(request.Holder), "bytes", api.MaxHolderBytes)
	case len(request.SessionKey) > api.MaxKeyBytes:
		return rejectAsTooLarge("session key", len(request.SessionKey), "bytes", api.MaxKeyBytes)
	case len(request.StartAfter) > api.MaxKeyBytes:
		return rejectAsTooLarge("start_after", len(request.StartAfter), "bytes", api.MaxKeyBytes)
	case len(request.IdempotencyKey) > api.MaxIdempotencyKeyBytes:
		return rejectAsTooLarge("idempotency key", len(request.IdempotencyKey), "bytes", api.MaxIdempotencyKeyBytes)
	default:
		return nil
	}
}

func checkShape(request *api.Request) *rejection {
	var rejected *rejection
	switch request.Operation {
	case api.Operation_OPERATION_GET, api.Operation_OPERATION_WATCH, api.Operation_OPERATION_LEASE_HISTORY,
		api.Operation_OPERATION_RESOLVE, api.Operation_OPERATION_PROBE, api.Operation_OPERATION_FENCE_RESET,
		api.Operation_OPERATION_IDEMPOTENCY_RESTORE, api.Operation_OPERATION_MARK_PREFIX:
	case api.Operation_OPERATION_LIST:
		rejected = checkListKind(request)
	case api.Operation_OPERATION_TRAFFIC:
		rejected = checkScopes(request.Value)
	case api.Operation_OPERATION_PUT:
		rejected = checkSession(request)
		if request.IfAbsent && (request.IfVersion != 0 || request.Token != 0) {
			rejected = rejectAsInvalid("if_absent excludes if_version (%d) and token (%d)", request.IfVersion, request.Token)
		}
	case api.Operation_OPERATION_DELETE, api.Operation_OPERATION_LEASE_REVOKE:
	case api.Operation_OPERATION_LEASE_ACQUIRE, api.Operation_OPERATION_LOCK_ENQUEUE:
		rejected = cmp.Or(checkTTL(request.TtlMs), checkSession(request))
	case api.Operation_OPERATION_LEASE_TRANSFER, api.Operation_OPERATION_LEASE_CLAIM:
		rejected = checkTransfer(request)
	case api.Operation_OPERATION_LEASE_RENEW, api.Operation_OPERATION_LEASE_RELEASE:
		rejected = cmp.Or(checkRequired(request, "token", request.Token), checkTTL(request.TtlMs))
	case api.Operation_OPERATION_LOCK_REFRESH, api.Operation_OPERATION_LOCK_WAIT, api.Operation_OPERATION_LOCK_CANCEL:
		rejected = checkRequired(request, "ticket", request.Ticket)
	case api.Operation_OPERATION_TRANSACTION:
		if request.IfAbsent || request.Token != 0 {
			return rejectAsInvalid("a transaction accepts if_absent (%t) and token (%d) only among its conditions", request.IfAbsent, request.Token)
		}
		rejected = checkTransaction(request.Transaction)
	case api.Operation_OPERATION_STREAM:
		rejected = checkStreamChange(request.Stream)
	case api.Operation_OPERATION_RAISE_VERSION, api.Operation_OPERATION_SHORTEN_LEASE_DELAY:
		rejected = checkRecovery(request)
	case api.Operation_OPERATION_START_LEASE_DELAY:
	case api.Operation_OPERATION_NAMESPACE_READ, api.Operation_OPERATION_NAMESPACE_WRITE,
		api.Operation_OPERATION_NAMESPACE_WATCH, api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE:
		rejected = checkNamespaceCall(request)
	default:
		return rejectAsInvalid("operation %d is unknown", int32(request.Operation))
	}
	if len(request.Key) == 0 && needsKey(request) {
		return rejectEmptyKey()
	}
	return rejected
}

func checkListKind(request *api.Request) *rejection {
	switch {
	case api.ListKind_name[int32(request.ListKind)] == "":
		return rejectAsInvalid("list_kind %d is unknown", int32(request.ListKind))
	case len(request.Holder) > 0 && request.ListKind != api.ListKind_LIST_KIND_LEASES:
		return rejectAsInvalid("%v does not accept holder with %v", request.Operation, request.ListKind)
	case request.WithHolders && (request.ListKind != api.ListKind_LIST_KIND_LEASES || !request.KeysOnly), request.StartToken != 0 && !request.WithHolders:
		return rejectAsInvalid("%v accepts with_holders only with %v and keys_only, and start_token only with with_holders", request.Operation, api.ListKind_LIST_KIND_LEASES)
	case (len(request.SessionKey) > 0) != (request.ListKind == api.ListKind_LIST_KIND_ATTACHED),
		request.SessionToken != 0 && len(request.SessionKey) == 0:
		return rejectAsInvalid("%v needs session_key with %v, and accepts a session only then", request.Operation, api.ListKind_LIST_KIND_ATTACHED)
	case request.AfterVersion != 0 && request.ListKind != api.ListKind_LIST_KIND_SNAPSHOT:
		return rejectAsInvalid("%v does not accept after_version with %v", request.Operation, request.ListKind)
	case request.IdempotencyHash != 0 && request.ListKind != api.ListKind_LIST_KIND_IDEMPOTENCY_KEYS:
		return rejectAsInvalid("%v does not accept idempotency_hash with %v", request.Operation, request.ListKind)
	// Without a prefix, only a caller that may read every key is authorized.
	case len(request.Key) > 0 && (request.ListKind == api.ListKind_LIST_KIND_NAMESPACES ||
		request.ListKind == api.ListKind_LIST_KIND_SNAPSHOT || request.ListKind == api.ListKind_LIST_KIND_IDEMPOTENCY_KEYS):
		return rejectAsInvalid("%v does not accept key with %v", request.Operation, request.ListKind)
	default:
		return nil
	}
}

func checkScopes(value []byte) *rejection {
	if len(value)%api.ScopeBytes != 0 {
		return rejectAsInvalid("value has %d bytes, expected scopes of %d bytes each", len(value), api.ScopeBytes)
	}
	return checkLimit("value", len(value)/api.ScopeBytes, "scopes", api.MaxTrafficScopes)
}

func rejectEmptyKey() *rejection {
	return rejectAsInvalid("key is empty, expected 1 to %d bytes", api.MaxKeyBytes)
}

func checkRequired(request *api.Request, name string, value uint64) *rejection {
	if value == 0 {
		return rejectAsInvalid("%v needs a %s other than 0", request.Operation, name)
	}
	return nil
}

// checkTTL accepts 0, which means the default TTL or, in a renewal, the current one.
func checkTTL(ttlMs uint32) *rejection {
	if ttl := time.Duration(ttlMs) * time.Millisecond; ttl != 0 && (ttl < api.MinTTL || ttl > api.MaxTTL) {
		return rejectAsInvalid("TTL is %v, expected %v to %v", ttl, api.MinTTL, api.MaxTTL)
	}
	return nil
}

func checkTransaction(transaction *api.Transaction) *rejection {
	conditions, operations := transaction.GetConditions(), transaction.GetOperations()
	if len(conditions)+len(operations) == 0 {
		return rejectAsInvalid("transaction has no conditions and no operations")
	}
	if rejected := cmp.Or(
		checkLimit("transaction", len(conditions), "conditions", api.MaxTransactionOperations),
		checkLimit("transaction", len(operations), "operations", api.MaxTransactionOperations),
	); rejected != nil {
		return rejected
	}
	var keys transactionKeys
	for index, condition := range conditions {
		leaseKey := condition.GetFence().GetLeaseKey()
		if rejected := cmp.Or(checkFence(conditions, index), keys.add(condition.GetKey(), leaseKey)); rejected != nil {
			return rejected
		}
		if bits.OnesCount32(uint32(getConditionArguments(condition))) != 1 {
			return rejectAsInvalid("condition %d on key %q must set exactly one of version, absent, token and fence", index, condition.Key)
		}
	}
	for index, operation := range operations {
		keys.totalBytes += len(operation.GetHolder()) + len(operation.GetSessionKey())
		if rejected := cmp.Or(keys.add(operation.GetKey(), operation.GetValue()), checkOperation(operations, index)); rejected != nil {
			return rejected
		}
	}
	return checkLimit("transaction", keys.totalBytes, "bytes", api.MaxTransactionBytes)
}

func checkOperation(operations []*api.TransactionOperation, index int) *rejection {
	operation := operations[index]
	switch kind := operation.GetOperation(); {
	case kind == api.Operation_OPERATION_GET:
		return nil
	case kind != api.Operation_OPERATION_PUT && kind != api.Operation_OPERATION_DELETE && !operation.IsGrant():
		return rejectAsInvalid("operation %d is %v, expected GET, PUT, DELETE, LEASE_ACQUIRE or LEASE_TRANSFER", index, kind)
	}
	switch earlier := FindLastWrite(operations[:index], operation.Key); {
	case earlier == nil:
	case earlier.IsGrant() || operation.IsGrant():
		return rejectAsInvalid("operation %d writes key %q again, but an acquisition or a transfer must be its only write", index, operation.Key)
	case earlier.EndsLease():
		// The release can grant the key to a waiter, whose lease a later write must not replace.
		return rejectAsInvalid("operation %d writes key %q after the transaction has released its lease", index, operation.Key)
	}
	request := newOperationRequest(operation)
	return cmp.Or(checkSizes(request), checkShape(request))
}

// transactionKeys checks the keys and values of one transaction.
type transactionKeys struct {
	first      []byte
	totalBytes int
}

func (t *transactionKeys) add(key, value []byte) *rejection {
	if len(key) == 0 {
		return rejectEmptyKey()
	}
	if rejected := checkSizes(&api.Request{Key: key, Value: value}); rejected != nil {
		return rejected
	}
	if t.first == nil {
		t.first = key
	}
	if !bytes.Equal(routing.GetRoutingKey(key), routing.GetRoutingKey(t.first)) {
		return rejectAsInvalid("keys %q and %q have different routing keys: give all keys of a transaction "+
			`the same {tag}, as in "{job7}/lease" and "{job7}/output"; only a fence can name a lease with another tag`,
			t.first, key)
	}
	t.totalBytes += len(key) + len(value)
	return nil
}

// FindLastWrite returns the last operation that writes key, or nil.
func FindLastWrite(operations []*api.TransactionOperation, key []byte) *api.TransactionOperation {
	for _, operation := range slices.Backward(operations) {
		if operation.Operation != api.Operation_OPERATION_GET && bytes.Equal(operation.Key, key) {
			return operation
		}
	}
	return nil
}

func checkRecovery(request *api.Request) *rejection {
	switch {
	case request.AfterVersion > MaxVersion:
		return rejectAsInvalid("after_version is %d, the limit is %d", request.AfterVersion, uint64(MaxVersion))
	case request.LeaseDelayMs == nil:
		return rejectAsInvalid("%v needs lease_delay_ms: upgrade the epochkv command to release 0.4.0 or later", request.Operation)
	case *request.LeaseDelayMs > uint64(api.MaxLeaseDelay.Milliseconds()):
		return rejectAsInvalid("lease_delay_ms %d exceeds the maximum TTL of %v", *request.LeaseDelayMs, api.MaxLeaseDelay)
	default:
		return nil
	}
}
