package gateway

import (
	"context"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/validation"
)

func (s *service) Commit(ctx context.Context, request *api.CommitRequest) (*api.CommitResponse, error) {
	transaction, err := newTransaction(request)
	if err != nil {
		return nil, err
	}
	call := keyCall{
		key:     string(validation.GetFirstKey(transaction)),
		request: &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: transaction},
	}
	if err := call.admitRequest(ctx, request); err != nil {
		return nil, err
	}
	if err := s.checkSessions(ctx, call.request); err != nil {
		return nil, err
	}
	response, err := s.sendRequest(ctx, call.request)
	if result := call.convertFailure(response, err); result != nil {
		if result.message.Reason == api.Failure_CONDITION_FAILED && response.GetFailedOperationNumber() == 0 {
			result.message.FailedCondition = new(response.GetFailedCondition())
		}
		return nil, result
	}
	result := &api.CommitResponse{Version: response.Version, Epoch: response.Epoch, Permit: call.issuePermit(response)}
	for index, record := range response.Records[:min(len(response.Records), len(transaction.Operations))] {
		operation := transaction.Operations[index]
		record.Key = operation.Key
		entry := newEntry(client.NewRecord(record))
		if operation.IsAcquisition() {
			entry.Session = string(operation.SessionKey)
			setValidity(entry)
		}
		result.Results = append(result.Results, entry)
	}
	return result, nil
}

// newTransaction translates request. A condition on a lease's token also lets the operations write that lease's key.
func newTransaction(request *api.CommitRequest) (*api.Transaction, error) {
	transaction := &api.Transaction{}
	tokens := map[string]uint64{}
	for _, condition := range request.Conditions {
		key, err := getKey(condition)
		if err != nil {
			return nil, err
		}
		fence, err := newFence(condition.Fence)
		if err != nil {
			return nil, err
		}
		transaction.Conditions = append(transaction.Conditions, &api.Condition{
			Key: []byte(key), Version: condition.GetVersion(), Absent: condition.Absent, Token: condition.GetToken(), Fence: fence,
		})
		tokens[key] = max(tokens[key], condition.GetToken())
	}
	for index, operation := range request.Operations {
		translated := &api.TransactionOperation{Value: operation.GetPut().GetValue()}
		var target keyedMessage
		switch kind := operation.Kind.(type) {
		case *api.CommitRequest_Operation_Get:
			translated.Operation, target = api.Operation_OPERATION_GET, kind.Get
		case *api.CommitRequest_Operation_Put:
			translated.Operation, target = api.Operation_OPERATION_PUT, kind.Put
		case *api.CommitRequest_Operation_Acquire:
			translated.Operation, target = api.Operation_OPERATION_LEASE_ACQUIRE, kind.Acquire
			translated.Holder, translated.TtlMs, translated.Value = []byte(kind.Acquire.GetHolder()), kind.Acquire.GetTtlMs(), kind.Acquire.GetValue()
		case *api.CommitRequest_Operation_Release:
			translated.Operation, target = api.Operation_OPERATION_DELETE, kind.Release
			if translated.Token, translated.Holder = kind.Release.GetToken(), []byte(kind.Release.GetSuccessor()); translated.Token == 0 {
				return nil, newInvalidError("operation %d is a release without a token", index)
			} else if len(translated.Holder) > 0 {
				translated.Operation = api.Operation_OPERATION_LEASE_TRANSFER
			}
		case *api.CommitRequest_Operation_Delete:
			translated.Operation, target = api.Operation_OPERATION_DELETE, kind.Delete
		default:
			return nil, newInvalidError("operation %d sets none of get, put, delete, acquire and release", index)
		}
		key, err := getKey(target)
		if err != nil {
			return nil, err
		}
		if attached, canAttach := target.(attachedMessage); canAttach {
			translated.SessionKey, translated.SessionToken, translated.SessionProof = getSessionFields(attached)
		}
		if translated.Key = []byte(key); translated.Operation != api.Operation_OPERATION_GET && translated.Token == 0 {
			translated.Token = tokens[key]
		}
		transaction.Operations = append(transaction.Operations, translated)
	}
	return transaction, nil
}

func newFence(fence *api.CommitRequest_Fence) (*api.Fence, error) {
	if fence == nil {
		return nil, nil
	}
	leaseKey, err := chooseKey("lease_key", fence.LeaseKey, fence.LeaseKeyBytes)
	return &api.Fence{LeaseKey: []byte(leaseKey), Token: fence.Token}, err
}

func (s *service) ResetFence(ctx context.Context, request *api.ResetFenceRequest) (*api.Entry, error) {
	return s.forward(ctx, newKeyCall(request, nil, &api.Request{Operation: api.Operation_OPERATION_FENCE_RESET}))
}
