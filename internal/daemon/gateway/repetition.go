package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/validation"
)

// previousAttemptsHeader marks each attempt of a gRPC retry or hedging policy but the first.
const previousAttemptsHeader = "grpc-previous-rpc-attempts"

var (
	proxyHeaders = []string{"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

	errUnkeyedRetry = fmt.Errorf("%w: gRPC has retried a write that has no permit or idempotency_key, and an earlier attempt may have "+
		"applied: set either, or remove the method from the retry policy", client.ErrUnknown)
	errPossibleRepetition = fmt.Errorf("%w: this call has applied nothing, but it may be a proxy's repetition of an equal write that has "+
		"applied: give each write a permit or an idempotency key to get a definite answer", client.ErrUnknown)
)

// markAnonymousWrite makes the owner look for an applied write that the call may repeat, unless the call has an identity,
// or its sender or node accepts the effects of repetitions. A repeated renewal without a condition succeeds again, and
// a repeated Lock waits.
func (c *keyCall) markAnonymousWrite() {
	request := c.request
	canFail := request.IfVersion != 0 || request.CanUndoWrite() && request.Operation != api.Operation_OPERATION_LOCK_ENQUEUE
	if canFail && len(request.IdempotencyKey) == 0 && !c.sender.isUnordered && !c.sender.gateway.config.AllowsUnorderedWrites {
		request.Sequence = api.AnonymousSequenceBit
	}
}

// mayRepeatAppliedWrite reports whether the failure in response may belong to a write that has applied. A proxy repeats
// a DELETE by default, and its timeout can outlast the owner's outcomes.
func (c *keyCall) mayRepeatAppliedWrite(response *api.Response) bool {
	isAnonymous := c.request.Sequence&api.AnonymousSequenceBit != 0
	return response.GetMayRepeatAppliedWrite() || isAnonymous && c.sender.mayBeProxyRetry && response.GetStatus() == api.Status_STATUS_LEASE_LOST
}

// explainEndedSession returns sessionErr for the anonymous write request, unless an equal write has applied in that session.
func (s *service) explainEndedSession(ctx context.Context, request *api.Request, sessionErr error) error {
	response, err := s.backend.TryDo(ctx, &api.Request{
		Operation: api.Operation_OPERATION_GET, Key: validation.GetRoutedKey(request), Scope: request.Scope,
		KeysOnly: true, WithLeaseTimes: true, WriteFingerprint: validation.ComputeFingerprint(request),
	})
	switch {
	case errors.Is(err, client.ErrInvalid): // The owner runs release 0.4.0, which keeps no contents.
		return sessionErr
	case !isDecision(response):
		return err
	case response.MayRepeatAppliedWrite:
		return newRepetitionFailure()
	default:
		return sessionErr
	}
}

func newRepetitionFailure() *failure {
	result := toFailure(errPossibleRepetition)
	result.isOutcomeExpired = true
	return result
}

// showsProxy reports whether request has a sign of a proxy. nginx adds no header by default, but speaks HTTP/1.0.
func showsProxy(request *http.Request) bool {
	return !request.ProtoAtLeast(1, 1) || slices.ContainsFunc(proxyHeaders, func(name string) bool { return request.Header[name] != nil })
}

// mayBeProxyRetry reports whether a proxy can have sent request before. HTTP lets it repeat a PUT or a DELETE.
func mayBeProxyRetry(request *http.Request) bool {
	return isRepeatableMethod(request.Method) && showsProxy(request)
}

func isRepeatableMethod(httpMethod string) bool {
	return httpMethod == http.MethodPut || httpMethod == http.MethodDelete
}

// isRetriedWrite reports whether the gRPC method at path, which is in Store, has side effects, and the sender's library
// has made an earlier attempt of the call of ctx.
func isRetriedWrite(ctx context.Context, path string) bool {
	return metadata.ValueFromIncomingContext(ctx, previousAttemptsHeader) != nil &&
		!isReadMethod(strings.TrimPrefix(path, storeMethodPrefix))
}

// hasUnkeyedWrite reports whether a repetition of request, which belongs to a method with side effects, can apply again.
func hasUnkeyedWrite(request any) bool {
	switch message := request.(type) {
	case *api.BatchRenewRequest:
		return slices.ContainsFunc(message.Requests, func(renewal *api.RenewLeaseRequest) bool { return hasUnkeyedWrite(renewal) })
	case *api.CommitRequest:
		transaction, err := newTransaction(message)
		native := &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: transaction}
		return err == nil && native.IsWrite() && message.GetIdempotencyKey()+message.Permit == ""
	case writeMessage:
		return message.GetIdempotencyKey()+message.GetPermit() == ""
	case interface{ GetIdempotencyKey() string }:
		return message.GetIdempotencyKey() == ""
	default:
		return true
	}
}

// coverEarlierAttempts returns the error of a write whose caller has not seen its earlier attempts, given that of the
// last. "Try again" describes only that one.
func coverEarlierAttempts(err error) error {
	if err == nil || toFailure(err).getPushback() == 0 {
		return err
	}
	return fmt.Errorf("%w: an earlier attempt may have applied, and this one has failed: %s", client.ErrUnknown, err.Error())
}

func (s *service) ResolveWrite(ctx context.Context, request *api.ResolveWriteRequest) (*api.Resolution, error) {
	call := newKeyCall(request, nil, &api.Request{Operation: api.Operation_OPERATION_RESOLVE})
	if err := call.prepareRequest(ctx); err != nil {
		return nil, err
	}
	if request.GetIdempotencyKey() == "" || request.Permit == "" {
		return nil, newInvalidError("expected the idempotency_key and the permit of the write")
	}
	if call.missingProof != "" {
		return nil, newInvalidError("%s", call.missingProof)
	}
	response, err := s.backend.TryDo(ctx, call.request)
	if !isDecision(response) {
		return nil, call.convertFailure(response, err)
	}
	return &api.Resolution{IsApplied: err == nil}, nil
}
