package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// The interval between polls of a long operation doubles from minPollInterval to maxPollInterval.
const (
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 100 * time.Millisecond
)

// GetStatus returns the cluster's health.
func (c *Client) GetStatus(ctx context.Context) (*wire.ClusterStatus, error) {
	reply, err := c.Call(ctx, &wire.AdminRequest{GetStatus: &wire.GetStatusRequest{}})
	return reply.GetStatus(), err
}

// ListNodes returns every node that ever registered.
func (c *Client) ListNodes(ctx context.Context) ([]*wire.NodeStatus, error) {
	reply, err := c.Call(ctx, &wire.AdminRequest{ListNodes: &wire.ListNodesRequest{}})
	return reply.GetNodes(), err
}

// ListPartitions returns every partition, in hash order.
func (c *Client) ListPartitions(ctx context.Context) ([]*wire.PartitionStatus, error) {
	reply, err := c.Call(ctx, newListPartitionsRequest(0))
	return reply.GetPartitions(), err
}

// LocatePartition returns the partition that holds key.
func (c *Client) LocatePartition(ctx context.Context, key []byte) (*wire.PartitionStatus, error) {
	reply, err := c.Call(ctx, &wire.AdminRequest{LocatePartition: &wire.LocatePartitionRequest{Hash: routing.HashKey(key)}})
	if err != nil {
		return nil, err
	}
	return getOnly(reply.Partitions)
}

// Wait configures how a long operation is awaited. The operation goes on if its caller stops waiting.
type Wait struct {
	// CallTimeout, if positive, bounds each call to the controller. The context bounds the whole operation.
	CallTimeout time.Duration
	// OnProgress, if not nil, receives each new description of the operation's progress.
	OnProgress func(description string)
}

// UnfinishedError ends the wait for a change that the controller has accepted, or may have.
type UnfinishedError struct{ error }

// Unwrap returns the reason for which the wait has ended.
func (e UnfinishedError) Unwrap() error { return e.error }

// classifyFailure returns the error of a change whose call has failed with err. isAccepted tells whether an earlier
// call of that change has succeeded.
func classifyFailure(err error, isAccepted bool) error {
	if _, isRejected := errors.AsType[*RejectedError](err); !isAccepted && (isRejected || errors.Is(err, errNoListener)) {
		return err
	}
	return UnfinishedError{err}
}

// MovePartition makes node the owner of partition, and returns once it serves.
func (c *Client) MovePartition(ctx context.Context, partition uint64, node string, wait Wait) (*wire.PartitionStatus, error) {
	request := wire.NewMoveRequest(partition, node)
	result, err := c.changePartition(ctx, partition, request, wait, func(partitions []*wire.PartitionStatus) bool {
		return len(partitions) == 1 && partitions[0].Owner == node
	})
	if err != nil {
		return nil, err
	}
	return getOnly(result)
}

// SplitPartition splits partition, and returns its descendants once they serve.
func (c *Client) SplitPartition(ctx context.Context, partition uint64, wait Wait) ([]*wire.PartitionStatus, error) {
	// The controller cannot tell a repeated call from a mistaken one, and accepts both.
	reply, err := c.callWithTimeout(ctx, newListPartitionsRequest(partition), wait.CallTimeout)
	if err != nil {
		return nil, err
	}
	if partition != 0 && len(reply.Partitions) > 1 {
		return nil, fmt.Errorf("partition %d was already split: see `epochkv partition list`", partition)
	}
	request := wire.NewSplitRequest(partition)
	return c.changePartition(ctx, partition, request, wait, func(partitions []*wire.PartitionStatus) bool {
		return len(partitions) > 1
	})
}

// changePartition sends request, and polls until hasSucceeded accepts the serving partitions or the change is abandoned.
func (c *Client) changePartition(ctx context.Context, partition uint64, request *wire.AdminRequest, wait Wait,
	hasSucceeded func([]*wire.PartitionStatus) bool,
) ([]*wire.PartitionStatus, error) {
	reply, err := c.poll(ctx, request, newListPartitionsRequest(partition), wait, func(reply *wire.AdminReply) (string, error) {
		isSuccess := hasSucceeded(reply.Partitions)
		for _, status := range reply.Partitions {
			switch {
			case status.Change != "" && (!isSuccess || !status.IsServing):
				return status.Change, nil
			case !isSuccess && status.AbortReason != "":
				return "", fmt.Errorf("the change of partition %d was abandoned: %s", partition, status.AbortReason)
			case !status.IsServing:
				return fmt.Sprintf("waiting for partition %d to serve", status.Partition), nil
			}
		}
		if !isSuccess {
			return "", UnfinishedError{fmt.Errorf("the change of partition %d was superseded by another", partition)}
		}
		return "", nil
	})
	return reply.GetPartitions(), err
}

// DrainNode moves every copy off node, and returns once it holds none.
func (c *Client) DrainNode(ctx context.Context, node string, wait Wait) (*wire.NodeStatus, error) {
	request := wire.NewDrainRequest(node, true)
	return c.changeNode(ctx, request, node, wait, func(status *wire.NodeStatus) bool { return status.CopyCount == 0 })
}

// UndrainNode lets node receive copies again.
func (c *Client) UndrainNode(ctx context.Context, node string) (*wire.NodeStatus, error) {
	reply, err := c.Call(ctx, wire.NewDrainRequest(node, false))
	if err != nil {
		return nil, classifyFailure(err, false)
	}
	return getOnly(reply.Nodes)
}

// RemoveNode returns once the node is removed. Unless removal.IsLost is set, it drains the node first.
func (c *Client) RemoveNode(ctx context.Context, removal *wire.RemoveNodeRequest, wait Wait) (*wire.NodeStatus, error) {
	request := &wire.AdminRequest{RemoveNode: removal}
	// A repetition of request during the drain would undo its cancellation.
	status, err := c.changeNode(ctx, request, removal.Name, wait, func(status *wire.NodeStatus) bool {
		return status.IsRemoved || status.IsDraining && !status.IsRetiring
	})
	if err == nil && !status.IsRemoved {
		return nil, UnfinishedError{fmt.Errorf("the removal of node %q was cancelled, and moved copies stay moved", status.Name)}
	}
	return status, err
}

func (c *Client) changeNode(ctx context.Context, request *wire.AdminRequest, node string, wait Wait,
	isDone func(*wire.NodeStatus) bool,
) (*wire.NodeStatus, error) {
	pollRequest := &wire.AdminRequest{ListNodes: &wire.ListNodesRequest{Name: node}}
	reply, err := c.poll(ctx, request, pollRequest, wait, func(reply *wire.AdminReply) (string, error) {
		status, err := getOnly(reply.Nodes)
		switch {
		case err != nil || isDone(status):
			return "", err
		case !status.IsDraining && !status.IsRemoved:
			return "", UnfinishedError{fmt.Errorf("the drain of node %q was cancelled, and moved copies stay moved", status.Name)}
		}
		return fmt.Sprintf("copies left on %s: %d", status.Name, status.CopyCount), nil
	})
	if err != nil {
		return nil, err
	}
	return reply.Nodes[0], nil
}

// poll sends request, and then pollRequest, until describeProgress returns an empty description or an error.
func (c *Client) poll(ctx context.Context, request, pollRequest *wire.AdminRequest, wait Wait,
	describeProgress func(*wire.AdminReply) (string, error),
) (*wire.AdminReply, error) {
	lastProgress := ""
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		reply, err := c.callWithTimeout(ctx, request, wait.CallTimeout)
		if err != nil {
			return nil, classifyFailure(err, lastProgress != "")
		}
		progress, err := describeProgress(reply)
		if err != nil {
			return nil, err
		}
		if progress == "" {
			return reply, nil
		}
		if progress != lastProgress && wait.OnProgress != nil {
			wait.OnProgress(progress)
		}
		if err := sleep(ctx, interval); err != nil {
			return nil, UnfinishedError{fmt.Errorf("stopped waiting for the operation, which goes on (%s): %w", progress, err)}
		}
		request, lastProgress = pollRequest, progress
	}
}

func (c *Client) callWithTimeout(ctx context.Context, request *wire.AdminRequest, timeout time.Duration) (*wire.AdminReply, error) {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return c.Call(ctx, request)
}

func newListPartitionsRequest(partition uint64) *wire.AdminRequest {
	return &wire.AdminRequest{ListPartitions: &wire.ListPartitionsRequest{Partition: partition}}
}

func getOnly[T any](values []*T) (*T, error) {
	if len(values) != 1 {
		return nil, fmt.Errorf("the controller's reply holds %d results, expected 1", len(values))
	}
	return values[0], nil
}
