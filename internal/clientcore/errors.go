package clientcore

import "github.com/epochkv/epochkv/internal/clientcore/failure"

// UnknownError reports a write that may have applied, or may still apply.
type UnknownError = failure.UnknownError

// WriteID identifies a write for Resolve.
type WriteID = failure.WriteID

// The sentinel errors. Package client documents and exports them.
var (
	ErrUnknown          = failure.ErrUnknown
	ErrUnavailable      = failure.ErrUnavailable
	ErrNotFound         = failure.ErrNotFound
	ErrConditionFailed  = failure.ErrConditionFailed
	ErrLeaseHeld        = failure.ErrLeaseHeld
	ErrLeaseLost        = failure.ErrLeaseLost
	ErrLeaseUnconfirmed = failure.ErrLeaseUnconfirmed
	ErrLeaseReleased    = failure.ErrLeaseReleased
	ErrNeverApplied     = failure.ErrNeverApplied
	ErrOutcomeExpired   = failure.ErrOutcomeExpired
	ErrInvalid          = failure.ErrInvalid
	ErrTooLarge         = failure.ErrTooLarge
	ErrQuotaExceeded    = failure.ErrQuotaExceeded
	ErrPermissionDenied = failure.ErrPermissionDenied
	ErrHistoryLost      = failure.ErrHistoryLost
	ErrWrongCluster     = failure.ErrWrongCluster
	ErrPartitionSplit   = failure.ErrPartitionSplit
	ErrTooManyRequests  = failure.ErrTooManyRequests
	ErrClosed           = failure.ErrClosed
	ErrConnectionLimit  = failure.ErrConnectionLimit
)
