package validation

import (
	"math/bits"

	"github.com/epochkv/epochkv/api"
)

// argumentSet is a set of the fields of api.Request whose meaning depends on the operation.
// The route, the request ID and the idempotency key are valid with every operation.
type argumentSet uint64

const (
	argumentKey argumentSet = 1 << iota
	argumentValue
	argumentToken
	argumentIfVersion
	argumentIfAbsent
	argumentHolder
	argumentTTL
	argumentTicket
	argumentWait
	argumentTransaction
	argumentStartAfter
	argumentLimit
	argumentKeysOnly
	argumentIsPrefix
	argumentAfterVersion
	argumentSkipRenewals
	argumentRepeatCount
	argumentStream
	argumentListKind
	argumentLeaseTimes
	argumentFence
	argumentOtherRouteHashes
	argumentIdempotencyHash
	argumentIsImmediate
	argumentLeaseDelay
	argumentSession
	argumentPermitCount
	argumentIsSession
	argumentMaxValueBytes
	argumentWithHolders
)

// argumentNames is in the order of the constants.
var argumentNames = [...]string{
	"key", "value", "token", "if_version", "if_absent", "holder", "ttl_ms", "ticket", "wait_ms", "transaction",
	"start_after", "limit", "keys_only", "is_prefix", "after_version", "skip_renewals", "repeat_count", "stream",
	"list_kind", "with_lease_times", "fence", "other_route_hashes", "idempotency_hash", "is_immediate", "lease_delay_ms",
	"session", "permit_count", "is_session", "max_value_bytes", "with_holders",
}

const (
	writeArguments   = argumentKey | argumentToken | argumentIfVersion
	acquireArguments = argumentKey | argumentValue | argumentHolder | argumentTTL | argumentSession | argumentPermitCount
	pageArguments    = argumentKey | argumentIsPrefix | argumentLimit | argumentKeysOnly
	watchArguments   = pageArguments | argumentAfterVersion | argumentWait | argumentSkipRenewals | argumentRepeatCount
)

// acceptedArguments holds the arguments that each operation enforces. An operation that is missing accepts none.
var acceptedArguments = [...]argumentSet{
	api.Operation_OPERATION_GET:           argumentKey | argumentToken | argumentKeysOnly | argumentLeaseTimes | argumentMaxValueBytes,
	api.Operation_OPERATION_PUT:           writeArguments | argumentValue | argumentIfAbsent | argumentSession,
	api.Operation_OPERATION_DELETE:        writeArguments,
	api.Operation_OPERATION_LEASE_ACQUIRE: acquireArguments | argumentIsSession | argumentIfAbsent, // It always requires a free key.
	api.Operation_OPERATION_LEASE_RENEW:   writeArguments | argumentValue | argumentTTL,
	api.Operation_OPERATION_LEASE_RELEASE: writeArguments,
	api.Operation_OPERATION_LEASE_REVOKE:  writeArguments | argumentIsImmediate,
	api.Operation_OPERATION_LOCK_ENQUEUE:  acquireArguments,
	api.Operation_OPERATION_LOCK_REFRESH:  argumentKey | argumentTicket,
	api.Operation_OPERATION_LOCK_WAIT:     argumentKey | argumentTicket | argumentWait,
	api.Operation_OPERATION_LOCK_CANCEL:   argumentKey | argumentTicket,
	api.Operation_OPERATION_TRANSACTION:   argumentTransaction | argumentMaxValueBytes,
	api.Operation_OPERATION_LIST: pageArguments | argumentStartAfter | argumentListKind | argumentHolder |
		argumentAfterVersion | argumentIdempotencyHash | argumentSession | argumentWithHolders | argumentMaxValueBytes,
	api.Operation_OPERATION_WATCH:         watchArguments,
	api.Operation_OPERATION_STREAM:        argumentStream,
	api.Operation_OPERATION_RESOLVE:       argumentKey,
	api.Operation_OPERATION_PROBE:         argumentKey | argumentIsPrefix, // They authorize the watch that follows.
	api.Operation_OPERATION_RAISE_VERSION: argumentAfterVersion | argumentLeaseDelay,
	api.Operation_OPERATION_LEASE_HISTORY: argumentKey,
	api.Operation_OPERATION_FENCE_RESET:   argumentKey,
	api.Operation_OPERATION_MARK_PREFIX:   argumentKey,
	api.Operation_OPERATION_TRAFFIC:       argumentValue,

	api.Operation_OPERATION_IDEMPOTENCY_RESTORE: argumentKey | argumentIdempotencyHash,
	api.Operation_OPERATION_SHORTEN_LEASE_DELAY: argumentLeaseDelay,
	api.Operation_OPERATION_START_LEASE_DELAY:   argumentAfterVersion,

	api.Operation_OPERATION_LEASE_TRANSFER: writeArguments | argumentHolder | argumentTTL,
	api.Operation_OPERATION_LEASE_CLAIM:    argumentKey | argumentHolder | argumentTTL | argumentSession,

	api.Operation_OPERATION_NAMESPACE_READ:       argumentKey | argumentValue | argumentListKind | argumentStartAfter | argumentAfterVersion,
	api.Operation_OPERATION_NAMESPACE_WRITE:      argumentKey | argumentValue,
	api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE: argumentKey | argumentValue,
	api.Operation_OPERATION_NAMESPACE_WATCH:      argumentKey | argumentValue | argumentWait,
}

func includeIf(isSet bool, argument argumentSet) argumentSet {
	if isSet {
		return argument
	}
	return 0
}

func getArguments(request *api.Request) argumentSet {
	return includeIf(len(request.Key) > 0, argumentKey) |
		includeIf(len(request.Value) > 0 || request.HasValue, argumentValue) |
		includeIf(request.Token != 0, argumentToken) |
		includeIf(request.IfVersion != 0, argumentIfVersion) |
		includeIf(request.IfAbsent, argumentIfAbsent) |
		includeIf(request.IsImmediate, argumentIsImmediate) |
		includeIf(len(request.Holder) > 0, argumentHolder) |
		includeIf(request.TtlMs != 0, argumentTTL) |
		includeIf(request.Ticket != 0, argumentTicket) |
		includeIf(request.WaitMs != 0, argumentWait) |
		includeIf(request.Transaction != nil, argumentTransaction) |
		includeIf(len(request.StartAfter) > 0, argumentStartAfter) |
		includeIf(request.Limit != 0, argumentLimit) |
		includeIf(request.KeysOnly, argumentKeysOnly) |
		includeIf(request.IsPrefix, argumentIsPrefix) |
		includeIf(request.AfterVersion != 0, argumentAfterVersion) |
		includeIf(request.SkipRenewals, argumentSkipRenewals) |
		includeIf(request.RepeatCount != 0, argumentRepeatCount) |
		includeIf(request.Stream != nil, argumentStream) |
		includeIf(request.ListKind != api.ListKind_LIST_KIND_KEYS, argumentListKind) |
		includeIf(request.WithLeaseTimes || request.WriteFingerprint != 0, argumentLeaseTimes) |
		includeIf(len(request.OtherRouteHashes) > 0, argumentOtherRouteHashes) |
		includeIf(request.IdempotencyHash != 0, argumentIdempotencyHash) |
		includeIf(request.SessionToken != 0 || len(request.SessionKey) > 0, argumentSession) |
		includeIf(request.PermitCount != 0, argumentPermitCount) |
		includeIf(request.IsSession, argumentIsSession) |
		includeIf(request.MaxValueBytes != 0, argumentMaxValueBytes) |
		includeIf(request.WithHolders || request.StartToken != 0, argumentWithHolders) |
		includeIf(request.LeaseDelayMs != nil, argumentLeaseDelay)
}

func getConditionArguments(condition *api.Condition) argumentSet {
	return includeIf(condition.Version != 0, argumentIfVersion) | includeIf(condition.Absent, argumentIfAbsent) |
		includeIf(condition.Token != 0, argumentToken) | includeIf(condition.Fence != nil, argumentFence)
}

// checkArguments rejects a field that the operation would ignore. checkShape must have accepted request.
func checkArguments(request *api.Request) *rejection {
	ignored := getArguments(request)
	if int(request.Operation) < len(acceptedArguments) {
		ignored &^= acceptedArguments[request.Operation]
	}
	if ignored != 0 {
		return rejectAsInvalid("%v does not accept %s", request.Operation, argumentNames[bits.TrailingZeros64(uint64(ignored))])
	}
	if request.Operation == api.Operation_OPERATION_LEASE_RENEW && len(request.Value) > 0 && !request.HasValue {
		return rejectAsInvalid("%v accepts a value only with has_value", request.Operation)
	}
	if request.IsOrdered && !request.CanUndoWrite() {
		return rejectAsInvalid("%v accepts is_ordered only if it can undo another write", request.Operation)
	}
	if err := request.CheckKnownFields(); err != nil {
		return rejectAsInvalid("%v", err)
	}
	for index, operation := range request.Transaction.GetOperations() {
		accepted := acceptedArguments[operation.Operation] &^ includeIf(operation.Operation == api.Operation_OPERATION_GET, argumentToken)
		ignored = getArguments(newOperationRequest(operation)) &^ accepted
		if ignored != 0 {
			return rejectAsInvalid("operation %d is %v, which does not accept %s",
				index, operation.Operation, argumentNames[bits.TrailingZeros64(uint64(ignored))])
		}
	}
	return nil
}
