package kv

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/validation"
)

// runTransaction first computes every result without writing, so that a failure leaves nothing to undo.
func (e *Evaluator) runTransaction(request *api.Request, response *api.Response) {
	transaction := request.Transaction
	for index, condition := range transaction.Conditions {
		if !e.isConditionTrue(condition) {
			response.Status, response.FailedCondition = api.Status_STATUS_CONDITION_FAILED, uint32(index)
			response.FailedTokenConditions = e.listFailedTokenConditions(transaction)
			e.describeFailure(condition.Key, 0, response)
			if condition.Fence != nil {
				response.Message = e.describeFenceFailure(condition)
			}
			return
		}
	}
	plan := transactionPlan{operations: transaction.Operations, growthBytes: e.getFenceGrowth(transaction.Conditions)}
	for index, operation := range plan.operations {
		if response.Status = e.planOperation(&plan, index); response.Status != api.Status_STATUS_OK {
			response.Message = describeFailedOperation(operation, index, response.Status)
			if response.Status == api.Status_STATUS_CONDITION_FAILED {
				response.FailedCondition = uint32(len(transaction.Conditions))
			}
			response.FailedOperationNumber = uint32(index + 1)
			e.describeFailure(operation.Key, operation.Token, response)
			return
		}
	}
	switch {
	case max(plan.resultBytes, plan.eventBytes) > api.MaxTransactionBytes:
		response.Status = api.Status_STATUS_TOO_LARGE
		response.Message = fmt.Sprintf("transaction reads %d bytes and writes %d bytes, the limit for each is %d",
			plan.resultBytes, plan.eventBytes, api.MaxTransactionBytes)
	case !e.mayGrow && plan.growthBytes > 0:
		response.Status = api.Status_STATUS_QUOTA_EXCEEDED
		e.describeFailure(validation.GetFirstKey(transaction), 0, response)
	case plan.resultBytes > maxSmallResultBytes && request.IsWrite() && len(request.IdempotencyKey) > 0 &&
		e.resultLimits.RejectsLargeKeyedResults:
		response.Status = api.Status_STATUS_OVERLOADED
		response.Message = fmt.Sprintf("the node has no room to keep %d bytes of results for a repetition: read large values in a separate call",
			plan.resultBytes)
	case request.MaxValueBytes != 0 && plan.resultBytes > int(request.MaxValueBytes) && !request.IsWrite():
		response.OmittedValueBytes = uint32(plan.resultBytes)
	default:
		response.Records = e.results.records.getAll()
		e.commitPlan(&plan)
		e.raiseFences(transaction.Conditions)
	}
}

func describeFailedOperation(operation *api.TransactionOperation, index int, status api.Status) string {
	switch {
	case operation.IsAcquisition():
		return fmt.Sprintf("operation %d acquires key %q, which is not free", index, operation.Key)
	case status == api.Status_STATUS_LEASE_LOST && operation.Token == 0:
		return fmt.Sprintf("operation %d, on key %q: %s", index, operation.Key, supersededSessionMessage)
	case status != api.Status_STATUS_CONDITION_FAILED:
		return fmt.Sprintf("operation %d lacks the current token of key %q", index, operation.Key)
	case operation.IsGrant():
		return fmt.Sprintf("operation %d, on key %q: %s", index, operation.Key, untransferableMessage)
	default:
		return fmt.Sprintf("operation %d, on key %q: %s", index, operation.Key, sharedPutMessage)
	}
}

func (e *Evaluator) listFailedTokenConditions(transaction *api.Transaction) (indexes []uint32) {
	for index, condition := range transaction.Conditions {
		if condition.Token != 0 && !e.isConditionTrue(condition) {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func (e *Evaluator) isConditionTrue(condition *api.Condition) bool {
	if condition.Fence != nil {
		return e.isFenceAccepted(condition)
	}
	var current tailRecord
	e.lookUpLease(condition.Key, condition.Token, &current)
	switch {
	case condition.Absent:
		return !current.exists()
	case condition.Token != 0:
		return current.acceptsToken(condition.Token)
	default:
		return condition.Version == uint64(current.Version)
	}
}

type transactionPlan struct {
	operations                           []*api.TransactionOperation
	resultBytes, eventBytes, growthBytes int
	hasWrite                             bool
}

// simulateWrite changes record as operation would.
func (e *Evaluator) simulateWrite(operation *api.TransactionOperation, record *tailRecord) {
	version := e.getNextVersion()
	switch {
	case operation.IsGrant():
		record.Record = newGrant(operation, record)
		record.Token = uint64(version)
	case operation.Operation == api.Operation_OPERATION_PUT:
		setValue(record, operation.Value, operation.SessionKey, operation.SessionToken)
	case record.HolderCount > 1:
		record.HolderCount--
	default:
		record.Record, version = records.Record{Key: record.Key}, 0
	}
	record.Version = version
}

// newGrant returns the lease, without its token, by which operation replaces current.
func newGrant(operation *api.TransactionOperation, current *tailRecord) records.Record {
	if !operation.IsAcquisition() {
		return newOffer(current, operation.Holder, operation.TtlMs)
	}
	lease := records.Record{Key: current.Key, Value: operation.Value, Holder: operation.Holder, TTLMs: getTTLOrDefault(operation.TtlMs)}
	lease.SessionKey, lease.SessionToken = operation.SessionKey, operation.SessionToken
	return lease
}

// checkOperation tests whether the write operation may replace current.
func (e *Evaluator) checkOperation(operation *api.TransactionOperation, current *tailRecord) api.Status {
	switch status := checkToken(operation.Token, current); {
	case status != api.Status_STATUS_OK:
		return status
	case operation.Operation == api.Operation_OPERATION_DELETE:
		return api.Status_STATUS_OK
	case e.isReserved(current):
		return api.Status_STATUS_LEASE_HELD
	case operation.Operation == api.Operation_OPERATION_PUT && current.hasLaterSession(operation.SessionKey, operation.SessionToken):
		return api.Status_STATUS_LEASE_LOST
	case current.isHolder(), operation.IsAcquisition() && current.exists(), operation.IsGrant() && !current.isTransferable():
		return api.Status_STATUS_CONDITION_FAILED
	default:
		return api.Status_STATUS_OK
	}
}

// planOperation checks the operation at index, and adds its result to e.results.
func (e *Evaluator) planOperation(plan *transactionPlan, index int) api.Status {
	operation := plan.operations[index]
	var current tailRecord
	e.lookUpLease(operation.Key, operation.Token, &current)
	if earlier := validation.FindLastWrite(plan.operations[:index], operation.Key); earlier != nil {
		e.simulateWrite(earlier, &current)
	}
	result := e.results.records.take()
	if operation.Operation == api.Operation_OPERATION_GET {
		setResult(result, &current.Record)
		if plan.resultBytes += getRecordBytes(&current.Record); plan.resultBytes <= api.MaxTransactionBytes {
			e.store.table.VerifyValue(&current.Record)
		}
		return api.Status_STATUS_OK
	}
	if status := e.checkOperation(operation, &current); status != api.Status_STATUS_OK {
		return status
	}
	plan.hasWrite = true
	plan.resultBytes += len(operation.Key)
	addedBytes := len(operation.Holder) + len(operation.SessionKey)
	plan.eventBytes += len(operation.Key) + len(operation.Value) + len(current.Holder) + len(current.SessionKey) + addedBytes
	*result = api.Record{Key: operation.Key, Version: uint64(e.getNextVersion())}
	switch {
	case operation.Operation == api.Operation_OPERATION_LEASE_TRANSFER:
		plan.growthBytes += addedBytes - len(current.Holder)
		plan.eventBytes += len(current.Value)
	case operation.IsAcquisition():
		plan.growthBytes += getGrowth(&current, operation.Value) + addedBytes
		result.Token, result.TtlMs = result.Version, getTTLOrDefault(operation.TtlMs)
	case operation.Operation == api.Operation_OPERATION_PUT:
		plan.growthBytes += getPutGrowth(&current, operation.Value, operation.SessionKey)
	case current.exists():
		plan.growthBytes -= len(operation.Key) + len(current.Value)
		plan.eventBytes += e.getHandoffBytes(operation.Key)
	default:
		result.Version = 0
	}
	return api.Status_STATUS_OK
}

// commitPlan writes the final state of each key.
func (e *Evaluator) commitPlan(plan *transactionPlan) {
	if !plan.hasWrite {
		return
	}
	for index, operation := range plan.operations {
		if validation.FindLastWrite(plan.operations[index:], operation.Key) != operation {
			continue
		}
		var current tailRecord
		switch e.lookUpLease(operation.Key, operation.Token, &current); {
		case operation.IsGrant():
			lease := newGrant(operation, &current)
			e.grant(&lease)
		case operation.Operation == api.Operation_OPERATION_PUT:
			setValue(&current, operation.Value, operation.SessionKey, operation.SessionToken)
			e.write(&current.Record, api.EventType_EVENT_TYPE_PUT)
		case current.exists():
			e.deleteRecord(&current)
		}
	}
}
