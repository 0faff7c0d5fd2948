package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochkv/epochkv/internal/clientcore"
)

// Errors to test with errors.Is. Test ErrUnknown first: every other failed write has not applied and never will.
// If a repeated acquisition or renewal fails with ErrLeaseLost and a version, the earlier call had applied.
var (
	// ErrUnknown reports a write that may have applied, or may still apply. Client.Resolve finds out.
	// The error also matches its cause, such as context.DeadlineExceeded.
	ErrUnknown = clientcore.ErrUnknown
	// ErrUnavailable reports that a request had no answer in time. The text names what it was waiting for.
	ErrUnavailable = clientcore.ErrUnavailable
	// ErrNotFound reports an absent key.
	ErrNotFound = clientcore.ErrNotFound
	// ErrConditionFailed reports a false IfVersion, IfAbsent or transaction condition.
	ErrConditionFailed = clientcore.ErrConditionFailed
	// ErrLeaseHeld reports that the key is a lease whose token the operation lacks.
	ErrLeaseHeld = clientcore.ErrLeaseHeld
	// ErrLeaseLost reports the cluster's answer that a token names no current lease.
	ErrLeaseLost = clientcore.ErrLeaseLost
	// ErrLeaseUnconfirmed ends a Lease whose renewals had no answer before its deadline.
	ErrLeaseUnconfirmed = clientcore.ErrLeaseUnconfirmed
	// ErrLeaseReleased ends a Lease whose Release was called, or whose Client has started another release or a delete with its token.
	ErrLeaseReleased = clientcore.ErrLeaseReleased
	// ErrNeverApplied is the result of Resolve for a write that has not applied and now never can.
	ErrNeverApplied = clientcore.ErrNeverApplied
	// ErrOutcomeExpired is the cause of an ErrUnknown that no Resolve or repetition can settle any more.
	ErrOutcomeExpired = clientcore.ErrOutcomeExpired
	// ErrInvalid reports a malformed argument.
	ErrInvalid = clientcore.ErrInvalid
	// ErrTooLarge reports a key, value or transaction past its limit.
	ErrTooLarge = clientcore.ErrTooLarge
	// ErrQuotaExceeded reports that the owner has no space for more data.
	ErrQuotaExceeded = clientcore.ErrQuotaExceeded
	// ErrPermissionDenied reports that the client's certificate lacks a right.
	ErrPermissionDenied = clientcore.ErrPermissionDenied
	// ErrHistoryLost ends a watch whose next events are no longer stored. List again, and watch from that cursor.
	ErrHistoryLost = clientcore.ErrHistoryLost
	// ErrWrongCluster ends everything in progress when a restore has replaced the Client's cluster. Later operations use
	// the successor. It also reports a cursor or a WriteID of another cluster.
	ErrWrongCluster = clientcore.ErrWrongCluster
	// ErrPartitionSplit is returned by Do for a request that names a partition which has been split.
	ErrPartitionSplit = clientcore.ErrPartitionSplit
	// ErrClosed reports that the Client, or a Watcher, has been closed.
	ErrClosed = clientcore.ErrClosed
	// ErrTooManyRequests reports that Config.MaxPendingRequests operations are unfinished, or that the key's partition
	// is overloaded and the operation has not been sent.
	ErrTooManyRequests = clientcore.ErrTooManyRequests
)

// UnknownError is the type of the errors that match ErrUnknown. Its Write field is the argument of Client.Resolve.
type UnknownError = clientcore.UnknownError

// WriteID identifies a write whose outcome is unknown. It can be stored, and resolved by another Client
// with the same certificate name.
type WriteID = clientcore.WriteID

// getContextError returns the error for an operation whose ctx has ended.
func getContextError(ctx context.Context) error {
	err := ctx.Err()
	if cause := context.Cause(ctx); !errors.Is(err, cause) {
		// The cause is only quoted, because a sentinel in it would not describe this operation.
		err = fmt.Errorf("%w: %s", err, cause.Error())
	}
	return err
}

// getRequestError is getContextError for an operation that a working cluster answers at once.
func getRequestError(ctx context.Context) error {
	err := getContextError(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return err
}
