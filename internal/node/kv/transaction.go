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
			e.describeFailure(condition.Key, response)
			if condition.Fence != nil {
				response.Message = e.describeFenceFailure(condition)
			}
			return
		}
	}
	plan := transactionPlan{operations: transaction.Operations, growthBytes: e.getFenceGrowth(transaction.Conditions)}
	for index, operation := range plan.operations {
		if response.Status = e.planOperation(&plan, index); response.Status != api.Status_STATUS_OK {
			response.Message = fmt.Sprintf("operation %d lacks the current token of key %q", index, operation.Key)
			response.FailedOperationNumber = uint32(index + 1)
			e.describeFailure(operation.Key, response)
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
		e.describeFailure(validation.GetFirstKey(transaction), response)
	case plan.resultBytes > maxSmallResultBytes && request.IsWrite() && len(request.IdempotencyKey) > 0 &&
		e.resultLimits.RejectsLargeKeyedResults:
		response.Status = api.Status_STATUS_OVERLOADED
		response.Message = fmt.Sprintf("the node has no room to keep %d bytes of results for a repetition: read large values in a separate call",
			plan.resultBytes)
	default:
		response.Records = e.results.records.getAll()
		e.commitPlan(&plan)
		e.raiseFences(transaction.Conditions)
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
	e.lookUp(records.Key{Name: condition.Key}, &current)
	switch {
	case condition.Absent:
		return !current.exists()
	case condition.Token != 0:
		return condition.Token == current.Token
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
	if operation.Operation == api.Operation_OPERATION_DELETE {
		record.Record = records.Record{Key: record.Key}
	} else {
		record.Value, record.Version = operation.Value, e.getNextVersion()
	}
}

// planOperation checks the operation at index, and adds its result to e.results.
func (e *Evaluator) planOperation(plan *transactionPlan, index int) api.Status {
	operation := plan.operations[index]
	var current tailRecord
	e.lookUp(records.Key{Name: operation.Key}, &current)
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
	if status := checkToken(operation.Token, current.Token); status != api.Status_STATUS_OK {
		return status
	}
	if operation.Operation == api.Operation_OPERATION_PUT && e.isReserved(&current) {
		return api.Status_STATUS_LEASE_HELD
	}
	plan.hasWrite = true
	plan.resultBytes += len(operation.Key)
	plan.eventBytes += len(operation.Key) + len(operation.Value) + len(current.Holder)
	*result = api.Record{Key: operation.Key}
	if operation.Operation == api.Operation_OPERATION_PUT {
		plan.growthBytes += getGrowth(&current, operation.Value)
		result.Version = uint64(e.getNextVersion())
	} else if current.exists() {
		plan.growthBytes -= len(operation.Key) + len(current.Value)
		plan.eventBytes += e.getHandoffBytes(operation.Key)
		result.Version = uint64(e.getNextVersion())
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
		e.lookUp(records.Key{Name: operation.Key}, &current)
		if operation.Operation == api.Operation_OPERATION_PUT {
			current.Value = operation.Value
			e.write(&current.Record, api.EventType_EVENT_TYPE_PUT)
		} else if current.exists() {
			e.deleteRecord(&current)
		}
	}
}
