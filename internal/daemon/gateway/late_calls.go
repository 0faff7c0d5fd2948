package gateway

import (
	"errors"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/admission"
)

// admitRequest rejects a request whose connection has waited too long for its turn. An HTTP or gRPC client has no
// window, and slows down only after a rejection. The owner, which knows the lease's deadline, decides about a renewal.
func (s *senderContext) admitRequest(request *api.Request) error {
	// TRAFFIC finds the cause of an overload.
	if !s.flow.IsLate() || request.GetClass() == api.RequestClass_REQUEST_CLASS_RENEWAL || request.Operation == api.Operation_OPERATION_TRAFFIC {
		s.flow.RecordCall(request.Scope, request.StartsTTL())
		return nil
	}
	s.gateway.config.LateCallCount.Add(1)
	result := toFailure(newOverloadedError(errors.New(admission.ReasonQueueDelay.GetMessage())))
	// An HTTP connection has one call at a time, and its client may have others that are established.
	result.retryAfter = s.flow.RecordRejection(request.Scope, s.httpMethod == "" && !request.StartsTTL())
	return result
}
