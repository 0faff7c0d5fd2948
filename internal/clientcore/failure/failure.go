// Package failure defines the client's errors, and derives them from responses.
package failure

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochkv/epochkv/api"
)

// The sentinel errors. Package client documents and exports them.
var (
	ErrUnknown          = errors.New("outcome unknown")
	ErrUnavailable      = errors.New("no answer from the cluster")
	ErrNotFound         = errors.New("not found")
	ErrConditionFailed  = errors.New("condition failed")
	ErrLeaseHeld        = errors.New("lease held")
	ErrLeaseLost        = errors.New("lease lost")
	ErrLeaseUnconfirmed = errors.New("lease not renewed before its deadline")
	ErrLeaseReleased    = errors.New("lease released")
	ErrNeverApplied     = errors.New("the write never applies")
	ErrOutcomeExpired   = errors.New("the partition no longer stores the outcome")
	ErrInvalid          = errors.New("invalid request")
	ErrTooLarge         = errors.New("request too large")
	ErrQuotaExceeded    = errors.New("quota exceeded")
	ErrPermissionDenied = errors.New("permission denied")
	ErrHistoryLost      = errors.New("watch history lost")
	ErrWrongCluster     = errors.New("wrong cluster")
	ErrPartitionSplit   = errors.New("partition split")
	ErrTooManyRequests  = errors.New("too many pending requests")
	ErrClosed           = errors.New("closed")
)

// ErrConnectionLimit is the cause of a link failure in which the node had no room for the connection.
var ErrConnectionLimit = errors.New("rejected with STATUS_OVERLOADED")

// ErrTimeout ends a call at its deadline.
var ErrTimeout = fmt.Errorf("%w: %w", ErrUnavailable, context.DeadlineExceeded)

// WriteID identifies a write for Resolve.
type WriteID struct {
	// Key is the key of the write, or any key of its transaction.
	Key         string
	ClusterID   uint64
	ClientID    uint64
	Sequence    uint64
	SeenVersion uint64
	// Token is that of a renewal or a put, which the stored outcome lacks.
	Token uint64
	// Identity is the name in the writer's certificate, to which its request IDs belong. It is empty without TLS.
	Identity string
}

// UnknownError reports a write that may have applied, or may still apply. It matches ErrUnknown.
type UnknownError struct {
	// Write is zero for a write with an idempotency key, which is resolved by repeating it,
	// for the cancelled acquisition or release of a Lease, which ends with its TTL, and for a removal of many keys.
	Write WriteID
	// Cause is the reason for which the attempts stopped.
	Cause error
}

func (e *UnknownError) Error() string { return fmt.Sprintf("%v: %v", ErrUnknown, e.Cause) }

// Unwrap returns ErrUnknown and the cause.
func (e *UnknownError) Unwrap() []error { return []error{ErrUnknown, e.Cause} }

// GetStatusError returns the error for a status that ends a call, or nil for STATUS_OK.
func GetStatusError(status api.Status, message string) error {
	var err error
	switch status {
	case api.Status_STATUS_OK:
		return nil
	case api.Status_STATUS_NOT_FOUND:
		err = ErrNotFound
	case api.Status_STATUS_CONDITION_FAILED:
		err = ErrConditionFailed
	case api.Status_STATUS_LEASE_HELD:
		err = ErrLeaseHeld
	case api.Status_STATUS_LEASE_LOST:
		err = ErrLeaseLost
	case api.Status_STATUS_NEVER_APPLIED:
		err = ErrNeverApplied
	case api.Status_STATUS_OUTCOME_EXPIRED:
		err = ErrOutcomeExpired
	case api.Status_STATUS_INVALID:
		err = ErrInvalid
	case api.Status_STATUS_TOO_LARGE:
		err = ErrTooLarge
	case api.Status_STATUS_QUOTA_EXCEEDED:
		err = ErrQuotaExceeded
	case api.Status_STATUS_PERMISSION_DENIED:
		err = ErrPermissionDenied
	case api.Status_STATUS_HISTORY_LOST:
		err = ErrHistoryLost
	case api.Status_STATUS_WRONG_CLUSTER:
		err = ErrWrongCluster
	default:
		err = errors.New(status.String())
	}
	if message == "" {
		return err
	}
	return fmt.Errorf("%w: %s", err, message)
}

// DescribeRejection returns the text of a response as an error that matches no sentinel.
func DescribeRejection(address string, response *api.Response) error {
	if response.Message == "" {
		return fmt.Errorf("%s answered %v", address, response.Status)
	}
	return fmt.Errorf("%s answered %v: %s", address, response.Status, response.Message)
}

// IsOutcome reports whether status is the result of the owner's evaluation of a request.
func IsOutcome(status api.Status) bool {
	switch status {
	case api.Status_STATUS_OK, api.Status_STATUS_NOT_FOUND, api.Status_STATUS_CONDITION_FAILED,
		api.Status_STATUS_LEASE_HELD, api.Status_STATUS_LEASE_LOST, api.Status_STATUS_NEVER_APPLIED,
		api.Status_STATUS_QUOTA_EXCEEDED, api.Status_STATUS_HISTORY_LOST:
		return true
	default:
		return false
	}
}

// NewResolveRequest returns the RESOLVE request for the write.
func (w WriteID) NewResolveRequest() *api.Request {
	return &api.Request{
		Operation:   api.Operation_OPERATION_RESOLVE,
		Key:         []byte(w.Key),
		ClusterId:   w.ClusterID,
		ClientId:    w.ClientID,
		Sequence:    w.Sequence,
		SeenVersion: w.SeenVersion,
	}
}
