package calls

import (
	"errors"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

// IncludeEarlierCalls returns the error of result as it applies to the write that request names. An earlier call may
// have applied the write of a RESOLVE or of an idempotency key, so only the owner's outcome, or an invalid request,
// shows that it has not.
func IncludeEarlierCalls(request *api.Request, result Result) error {
	err, isKeyed := result.Err, request.IsWrite() && len(request.IdempotencyKey) > 0
	switch {
	case err == nil, !isKeyed && request.Operation != api.Operation_OPERATION_RESOLVE,
		result.Response != nil && failure.IsOutcome(result.Response.Status),
		errors.Is(err, failure.ErrUnknown), errors.Is(err, failure.ErrInvalid), errors.Is(err, failure.ErrTooLarge):
		return err
	case isKeyed:
		return &failure.UnknownError{Cause: err}
	default:
		return &failure.UnknownError{Write: getWriteID(request), Cause: err}
	}
}

func getWriteID(request *api.Request) failure.WriteID {
	write := failure.WriteID{
		ClusterID:   request.ClusterId,
		ClientID:    request.ClientId,
		Sequence:    request.Sequence,
		SeenVersion: request.SeenVersion,
	}
	if request.Operation == api.Operation_OPERATION_LEASE_RENEW || request.Operation == api.Operation_OPERATION_PUT {
		write.Token = request.Token
	}
	visitKeys(request, func(key []byte) { write.Key = string(key) })
	return write
}

// visitKeys calls visit for each key that request names, with repetitions.
func visitKeys(request *api.Request, visit func(key []byte)) {
	if len(request.Key) > 0 {
		visit(request.Key)
	}
	for _, condition := range request.Transaction.GetConditions() {
		visit(condition.GetKey())
	}
	for _, operation := range request.Transaction.GetOperations() {
		visit(operation.GetKey())
	}
}

// resolveInBackground blocks the keys of call until write has applied or never can. An expired outcome also
// ends the wait, because the owner then rejects every further attempt.
func (e *Engine) resolveInBackground(call *Call, write failure.WriteID) {
	if write.Key == "" {
		return
	}
	unblock, resolution := e.blockKeys(call.Request, call.startSequence), write.NewResolveRequest()
	resolution.Scope = call.Request.Scope
	e.budget.SpendRetry() // It is sent without a token too, because a renewal with a value may wait for it.
	e.Do(resolution, 0, func(Result) { unblock() })
}
