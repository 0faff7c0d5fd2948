package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// leaseLostHeader is the HTTP header and gRPC trailer of a failure with isLeaseLost. A field of api.Failure would break
// the clients that decode JSON with an earlier schema.
const leaseLostHeader = "Epochkv-Lease-Lost"

// outcomeExpiredHeader is the same for isOutcomeExpired.
const outcomeExpiredHeader = "Epochkv-Outcome-Expired"

// defaultPushback is the pushback of a failure that has no retryAfter.
const defaultPushback = 100 * time.Millisecond

// failure is an error as both protocols report it.
type failure struct {
	message    *api.Failure
	grpcCode   codes.Code
	httpStatus int
	// isLeaseLost is true for LEASE_LOST, and for the CONDITION_FAILED of a token condition.
	isLeaseLost bool
	// isOutcomeExpired is true for an OUTCOME_UNKNOWN that no repetition can settle.
	isOutcomeExpired bool
	// retryAfter is the pause that an overloaded node asks for, or 0.
	retryAfter time.Duration
}

func (f *failure) Error() string { return f.message.Message }

// getPushback returns how long the caller should wait before a retry, or 0 if the call is not to be retried.
func (f *failure) getPushback() time.Duration {
	if f.grpcCode != codes.Aborted {
		return 0
	}
	return cmp.Or(f.retryAfter, defaultPushback)
}

// toFailure classifies err.
//
// A gRPC library itself reports UNAVAILABLE and DEADLINE_EXCEEDED when it cannot know a call's outcome.
// "Not applied, try again" is therefore ABORTED, which no library generates.
func toFailure(err error) *failure {
	if known, isFailure := errors.AsType[*failure](err); isFailure {
		return known
	}
	newFailure := func(reason api.Failure_Reason, grpcCode codes.Code, httpStatus int) *failure {
		message := &api.Failure{Reason: reason, Message: toValidText(err.Error())}
		return &failure{message, grpcCode, httpStatus, errors.Is(err, client.ErrLeaseLost), errors.Is(err, client.ErrOutcomeExpired), 0}
	}
	switch {
	case errors.Is(err, client.ErrUnknown): // It is first, because it also matches its cause.
		return newFailure(api.Failure_OUTCOME_UNKNOWN, codes.DeadlineExceeded, http.StatusGatewayTimeout)
	case errors.Is(err, client.ErrNotFound):
		return newFailure(api.Failure_NOT_FOUND, codes.NotFound, http.StatusNotFound)
	case errors.Is(err, client.ErrConditionFailed):
		return newFailure(api.Failure_CONDITION_FAILED, codes.FailedPrecondition, http.StatusPreconditionFailed)
	case errors.Is(err, client.ErrLeaseLost):
		return newFailure(api.Failure_LEASE_LOST, codes.FailedPrecondition, http.StatusPreconditionFailed)
	case errors.Is(err, client.ErrLeaseHeld):
		return newFailure(api.Failure_LEASE_HELD, codes.AlreadyExists, http.StatusConflict)
	case errors.Is(err, client.ErrHistoryLost):
		return newFailure(api.Failure_HISTORY_LOST, codes.OutOfRange, http.StatusGone)
	case errors.Is(err, client.ErrInvalid):
		return newFailure(api.Failure_INVALID, codes.InvalidArgument, http.StatusBadRequest)
	case errors.Is(err, client.ErrTooLarge):
		return newFailure(api.Failure_TOO_LARGE, codes.InvalidArgument, http.StatusRequestEntityTooLarge)
	case errors.Is(err, client.ErrPermissionDenied):
		return newFailure(api.Failure_PERMISSION_DENIED, codes.PermissionDenied, http.StatusForbidden)
	case errors.Is(err, errPermitRequired): // FAILED_PRECONDITION would read as a false condition of the caller's.
		return newFailure(api.Failure_PERMIT_REQUIRED, codes.InvalidArgument, http.StatusPreconditionRequired)
	case errors.Is(err, errWrongCluster):
		return newFailure(api.Failure_WRONG_CLUSTER, codes.Aborted, http.StatusMisdirectedRequest)
	case errors.Is(err, client.ErrQuotaExceeded):
		return newFailure(api.Failure_QUOTA_EXCEEDED, codes.Aborted, http.StatusTooManyRequests)
	case errors.Is(err, client.ErrTooManyRequests), errors.Is(err, errOverloaded):
		return newFailure(api.Failure_OVERLOADED, codes.Aborted, http.StatusTooManyRequests)
	default: // The client reports every write that can have applied as ErrUnknown.
		return newFailure(api.Failure_UNAVAILABLE, codes.Aborted, http.StatusServiceUnavailable)
	}
}

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", client.ErrInvalid, fmt.Errorf(format, arguments...))
}

// toValidText makes text fit for a protobuf string.
func toValidText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }
