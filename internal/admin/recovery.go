package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// AcceptLoss restarts partition from what its remaining members hold, and returns once it serves.
func (c *Client) AcceptLoss(ctx context.Context, partition uint64, recovery *wire.Recovery, wait Wait) (*wire.PartitionStatus, error) {
	firstEpoch, err := c.getEpoch(ctx, partition, wait)
	if err != nil {
		return nil, err
	}
	recovery.WallTimeUs = time.Now().UnixMicro()
	request := &wire.AdminRequest{AcceptLoss: &wire.AcceptLossRequest{Partition: partition, Recovery: recovery}}
	result, err := c.changePartition(ctx, partition, request, wait, func([]*wire.PartitionStatus) bool { return true })
	if errors.As(err, new(*RejectedError)) && !IsWeakerRecovery(err) {
		// The rejected attempt can have followed one that has applied, and whose reply was lost.
		epoch, queryErr := c.getEpoch(ctx, partition, wait)
		if queryErr != nil {
			return nil, UnfinishedError{errors.Join(err, queryErr)}
		}
		if epoch > firstEpoch+ids.LossEpochJump {
			return c.WaitForPartition(ctx, partition, wait)
		}
	}
	if err != nil {
		return nil, err
	}
	return getOnly(result)
}

// IsWeakerRecovery reports whether err is that of an AcceptLoss after another command has begun it with a lower wire.Recovery.
func IsWeakerRecovery(err error) bool {
	rejection, isRejected := errors.AsType[*RejectedError](err)
	return isRejected && strings.HasPrefix(rejection.Reason, wire.WeakerRecoveryReason)
}

// WaitForPartition returns partition once it serves.
func (c *Client) WaitForPartition(ctx context.Context, partition uint64, wait Wait) (*wire.PartitionStatus, error) {
	result, err := c.changePartition(ctx, partition, newListPartitionsRequest(partition), wait, func([]*wire.PartitionStatus) bool { return true })
	if err != nil {
		return nil, UnfinishedError{err}
	}
	return getOnly(result)
}

// getEpoch returns the highest active epoch of partition or its descendants.
func (c *Client) getEpoch(ctx context.Context, partition uint64, wait Wait) (epoch uint64, err error) {
	reply, err := c.callWithTimeout(ctx, newListPartitionsRequest(partition), wait.CallTimeout)
	for _, status := range reply.GetPartitions() {
		epoch = max(epoch, status.Epoch)
	}
	return epoch, err
}

// AdvanceRestore begins or completes a restore.
func (c *Client) AdvanceRestore(ctx context.Context, request *wire.RestoreRequest, wait Wait) (*wire.AdminReply, error) {
	request.Recovery.WallTimeUs = time.Now().UnixMicro()
	reply, err := c.callWithTimeout(ctx, &wire.AdminRequest{Restore: request}, wait.CallTimeout)
	if err == nil {
		return reply, nil
	}
	if !errors.As(err, new(*RejectedError)) { // A leader does not answer this call before the first placement.
		reply, _ := c.callWithTimeout(ctx, &wire.AdminRequest{GetStatus: &wire.GetStatusRequest{}}, attemptTimeout)
		if status := reply.GetStatus(); status != nil && status.PartitionCount == 0 {
			return nil, fmt.Errorf("the partitions are not placed yet, see `epochkv status`: %w", context.DeadlineExceeded)
		}
	}
	return nil, classifyFailure(err, false)
}
