package kv

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// operation describes how an Evaluator handles one api.Operation. A read sets read or query, and a write sets one of
// writeKey, write and writeIdempotently. TRANSACTION is a read or a write, by its content.
type operation struct {
	// read answers at once.
	read func(*Evaluator, *api.Request, *api.Response)
	// query answers a read that can be parked, and reports whether there is no reason to wait.
	query func(*Evaluator, *query, *api.Response) (isFinal bool)
	// writeKey evaluates a write of the request's key, whose state at the tail is current.
	writeKey func(e *Evaluator, request *api.Request, current *tailRecord, response *api.Response) api.Status
	// write evaluates any other write whose outcome is stored.
	write func(*Evaluator, *api.Request, *api.Response)
	// writeIdempotently evaluates a write that stores no outcome, because a repetition changes nothing.
	writeIdempotently func(*Evaluator, *api.Request, *api.Response)
	// prepareHandoffs is set if the write can end a lease. It calls Evaluator.prepareHandoffs with the keys of those leases.
	prepareHandoffs func(*Evaluator, *api.Request) (isReady bool)

	// readsCommittedState means that the query ignores pending entries, and so first waits for those that precede it.
	readsCommittedState bool
	// storesOutcomeWithKey means that a first attempt stores an outcome only together with a write of its key.
	storesOutcomeWithKey bool
	// isBoundedByRecordCount means that the successes keep at most one hidden record for each existing record, and so
	// need no reserve above a quota. A failure has no effect.
	isBoundedByRecordCount bool
}

// operations is indexed by api.Operation. The handlers refer to it, so only init can fill it.
var operations []operation

func init() {
	type e = Evaluator
	operations = []operation{
		api.Operation_OPERATION_GET:           {read: (*e).get},
		api.Operation_OPERATION_PROBE:         {read: func(*e, *api.Request, *api.Response) {}},
		api.Operation_OPERATION_LIST:          {query: (*e).answerList, readsCommittedState: true},
		api.Operation_OPERATION_LEASE_HISTORY: {query: (*e).answerLeaseHistory, readsCommittedState: true},
		api.Operation_OPERATION_WATCH:         {query: (*e).answerWatch},
		api.Operation_OPERATION_LOCK_WAIT:     {query: (*e).answerLockWait},

		api.Operation_OPERATION_PUT: {writeKey: (*e).put, storesOutcomeWithKey: true},
		api.Operation_OPERATION_DELETE: {
			writeKey: (*e).delete, prepareHandoffs: (*e).prepareKeyHandoff, storesOutcomeWithKey: true, isBoundedByRecordCount: true,
		},
		api.Operation_OPERATION_TRANSACTION: {
			read: (*e).runTransaction, write: (*e).runTransaction, prepareHandoffs: (*e).prepareTransactionHandoffs,
		},
		api.Operation_OPERATION_FENCE_RESET: {writeKey: (*e).resetFence},

		api.Operation_OPERATION_LEASE_ACQUIRE: {
			writeKey: (*e).acquire, prepareHandoffs: (*e).prepareKeyHandoff, storesOutcomeWithKey: true,
		},
		api.Operation_OPERATION_LEASE_RENEW: {writeKey: (*e).renew, storesOutcomeWithKey: true, isBoundedByRecordCount: true},
		api.Operation_OPERATION_LEASE_RELEASE: {
			writeKey: (*e).delete, prepareHandoffs: (*e).prepareKeyHandoff, storesOutcomeWithKey: true, isBoundedByRecordCount: true,
		},
		api.Operation_OPERATION_LEASE_REVOKE: {
			writeKey: (*e).revoke, prepareHandoffs: (*e).prepareKeyHandoff, storesOutcomeWithKey: true, isBoundedByRecordCount: true,
		},
		api.Operation_OPERATION_LEASE_TRANSFER: {writeKey: (*e).transfer, storesOutcomeWithKey: true},
		api.Operation_OPERATION_LEASE_CLAIM:    {writeKey: (*e).claim, storesOutcomeWithKey: true},

		api.Operation_OPERATION_LOCK_ENQUEUE: {writeKey: (*e).acquire, prepareHandoffs: (*e).prepareKeyHandoff},
		api.Operation_OPERATION_LOCK_REFRESH: {writeKey: (*e).refreshTicket},
		api.Operation_OPERATION_LOCK_CANCEL:  {writeKey: (*e).cancelTicket, prepareHandoffs: (*e).prepareKeyHandoff},

		api.Operation_OPERATION_RESOLVE:             {write: (*e).resolve},
		api.Operation_OPERATION_RAISE_VERSION:       {writeIdempotently: (*e).raiseVersion},
		api.Operation_OPERATION_MARK_PREFIX:         {writeIdempotently: (*e).markPrefix},
		api.Operation_OPERATION_IDEMPOTENCY_RESTORE: {writeIdempotently: (*e).restoreIdempotencyKey},
		api.Operation_OPERATION_SHORTEN_LEASE_DELAY: {writeIdempotently: (*e).shortenLeaseDelay},
		api.Operation_OPERATION_START_LEASE_DELAY:   {writeIdempotently: (*e).startLeaseDelay},

		api.Operation_OPERATION_NAMESPACE_READ:       {read: (*e).readNamespace},
		api.Operation_OPERATION_NAMESPACE_WATCH:      {query: (*e).answerNamespaceWatch},
		api.Operation_OPERATION_NAMESPACE_WRITE:      {write: (*e).writeNamespace},
		api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE: {writeIdempotently: (*e).keepNamespaceLeaseAlive},
	}
}

// unknownOperation describes each operation that is not addressed to a partition.
var unknownOperation operation

func getOperation(code api.Operation) *operation {
	if uint(code) < uint(len(operations)) {
		return &operations[code]
	}
	return &unknownOperation
}

func (e *Evaluator) evaluateRead(request *api.Request, response *api.Response, callRef CallRef) (isParked bool) {
	switch operation := getOperation(request.Operation); {
	case operation.read != nil:
		operation.read(e, request, response)
	case operation.query != nil:
		return e.answerOrPark(request, response, callRef)
	default:
		response.Status = api.Status_STATUS_INVALID
		response.Message = fmt.Sprintf("operation %v is not addressed to a partition", request.Operation)
	}
	return false
}

// execute evaluates a write that has no stored outcome. STATUS_OVERLOADED is no outcome, and must not be stored.
func (e *Evaluator) execute(request *api.Request, response *api.Response) {
	operation := getOperation(request.Operation)
	if operation.prepareHandoffs != nil && !operation.prepareHandoffs(e, request) {
		response.Status, response.Message = api.Status_STATUS_OVERLOADED, "the owner is dropping the expired waiters of the lock"
		return
	}
	var previousVersion ids.Version
	if operation.writeKey == nil {
		start := e.getEntryPosition()
		operation.write(e, request, response)
		e.enforceWriteLimits(start, response)
	} else {
		e.lookUpLease(request.Key, request.Token, &e.current)
		previousVersion = e.current.Version
		response.Status = operation.writeKey(e, request, &e.current, response)
		e.current = tailRecord{}
		if response.Status != api.Status_STATUS_OK {
			e.describeFailure(request.Key, request.Token, response)
		}
	}
	if e.deferFailure(request, response) {
		return
	}
	e.markExecutedWrite(request, response.Status, previousVersion)
	if response.Status == api.Status_STATUS_OK {
		response.Version = uint64(e.getNextVersion())
	}
}
