package history

import (
	"cmp"

	"github.com/epochkv/epochkv/api"
)

// NewOperation converts a request and its final response. The caller sets Client, Call and Return.
//
// response is nil if there was none: a write's outcome is then unknown, and a caller that knows better overwrites it.
// isRecorded is false for requests that neither change nor reveal a record, such as a lock wait without a grant.
func NewOperation(request *api.Request, response *api.Response) (operation Operation, isRecorded bool) {
	operation = Operation{
		Key:       string(request.Key),
		IfAbsent:  request.IfAbsent,
		IfVersion: request.IfVersion,
		Token:     request.Token,
		Outcome:   getOutcome(request, response),
	}
	if operation.Outcome.IsAnswer() {
		operation.Epoch = response.Epoch
		operation.Result = Record{Version: response.Version, Token: response.Token}
	}
	isOK := operation.Outcome == OutcomeOK
	if isOK && response.Status == api.Status_STATUS_LEASE_LOST {
		operation.Result.Token = cmp.Or(request.Token, response.Version)
	}
	switch request.Operation {
	case api.Operation_OPERATION_GET:
		if isOK && !request.KeysOnly {
			operation.Result.Value = HashValue(response.Value)
		}
	case api.Operation_OPERATION_PUT:
		operation.Kind, operation.Value = KindPut, HashValue(request.Value)
	case api.Operation_OPERATION_DELETE:
		operation.Kind = KindDelete
	case api.Operation_OPERATION_LEASE_ACQUIRE:
		operation.Kind, operation.Value = KindAcquire, HashValue(request.Value)
	case api.Operation_OPERATION_LEASE_RENEW:
		operation.Kind = KindRenew
		if request.HasValue {
			operation.Value = HashValue(request.Value)
		}
	case api.Operation_OPERATION_LEASE_RELEASE:
		operation.Kind = KindRelease
	case api.Operation_OPERATION_LEASE_REVOKE:
		operation.Kind, operation.ReservesKey = KindRevoke, !request.IsImmediate
	case api.Operation_OPERATION_LOCK_ENQUEUE:
		operation.Kind, operation.Value = KindEnqueue, HashValue(request.Value)
		if isOK && response.Token != 0 {
			operation.Kind = KindAcquire
		}
	case api.Operation_OPERATION_LOCK_WAIT:
		return operation, isOK && response.Token != 0 && response.Version != 0
	case api.Operation_OPERATION_TRANSACTION:
		convertTransaction(&operation, request.Transaction, response)
	case api.Operation_OPERATION_LIST:
		convertPage(&operation, request, response)
	case api.Operation_OPERATION_WATCH:
		convertWatch(&operation, request, response)
		return operation, isOK
	default:
		return operation, false
	}
	return operation, true
}

func getOutcome(request *api.Request, response *api.Response) Outcome {
	status := api.Status_STATUS_IN_DOUBT
	if response != nil {
		status = response.Status
	}
	switch status {
	case api.Status_STATUS_OK:
		return OutcomeOK
	case api.Status_STATUS_NOT_FOUND:
		return OutcomeNotFound
	case api.Status_STATUS_CONDITION_FAILED:
		return OutcomeConditionFailed
	case api.Status_STATUS_LEASE_HELD:
		return OutcomeLeaseHeld
	case api.Status_STATUS_LEASE_LOST:
		if response.Version != 0 && len(request.IdempotencyKey) > 0 {
			return OutcomeOK // The write applied at that version, and its lease ended before a repetition.
		}
		return OutcomeLeaseLost
	case api.Status_STATUS_IN_DOUBT, api.Status_STATUS_OUTCOME_EXPIRED:
		if request.IsWrite() {
			return OutcomeUnknown
		}
	}
	return OutcomeNotApplied
}

func convertRecord(record *api.Record, hasValue bool) Record {
	result := Record{Version: record.GetVersion(), Token: record.GetToken()}
	if hasValue && result.Version != 0 {
		result.Value = HashValue(record.Value)
	}
	return result
}

func convertTransaction(operation *Operation, transaction *api.Transaction, response *api.Response) {
	detail := &Detail{FailedCondition: uint64(response.GetFailedCondition())}
	operation.Kind, operation.Detail = KindTransaction, detail
	for _, condition := range transaction.GetConditions() {
		operation.Key = string(condition.Key)
		detail.Conditions = append(detail.Conditions,
			Condition{Key: operation.Key, Version: condition.Version, Token: condition.Token, IsAbsent: condition.Absent})
	}
	for index, part := range transaction.GetOperations() {
		operation.Key = string(part.Key)
		item := Item{Key: operation.Key, Record: Record{Token: part.Token}}
		switch {
		case part.Operation == api.Operation_OPERATION_PUT:
			item.Kind, item.Value = KindPut, HashValue(part.Value)
		case part.Operation == api.Operation_OPERATION_DELETE:
			item.Kind = KindDelete
		case index < len(response.GetRecords()):
			item.Record = convertRecord(response.Records[index], true)
		default:
			continue
		}
		detail.Items = append(detail.Items, item)
	}
}

func convertPage(operation *Operation, request *api.Request, response *api.Response) {
	detail := &Detail{StartAfter: string(request.StartAfter), HasMore: response.GetHasMore()}
	operation.Kind, operation.Detail = KindList, detail
	for _, record := range response.GetRecords() {
		detail.Items = append(detail.Items, Item{Key: string(record.Key), Record: convertRecord(record, !request.KeysOnly)})
	}
}

func convertWatch(operation *Operation, request *api.Request, response *api.Response) {
	operation.Kind = KindWatch
	operation.Detail = &Detail{IsPrefix: request.IsPrefix, SkipsRenewals: request.SkipRenewals}
	if request.AfterVersion != 0 {
		operation.Detail.AfterVersion, operation.Detail.ThroughVersion = request.AfterVersion, response.GetCommitVersion()
	}
	for _, event := range response.GetEvents() {
		operation.Detail.Items = append(operation.Detail.Items, NewEventItem(event))
	}
}

// NewEventItem converts an event for a KindWatch operation.
func NewEventItem(event *api.Event) Item {
	kind := KindRelease
	switch event.Type {
	case api.EventType_EVENT_TYPE_PUT:
		kind = KindPut
	case api.EventType_EVENT_TYPE_DELETE:
		kind = KindDelete
	case api.EventType_EVENT_TYPE_ACQUIRE:
		kind = KindAcquire
	case api.EventType_EVENT_TYPE_RENEW:
		kind = KindRenew
	}
	return Item{Key: string(event.Record.GetKey()), Kind: kind, Record: convertRecord(event.Record, !isRemoval(kind))}
}

func isRemoval(kind Kind) bool {
	return kind == KindDelete || kind == KindRelease || kind == KindRevoke
}
