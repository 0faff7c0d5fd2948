package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochkv/epochkv/internal/wire"
)

// RecoverController replaces a group of the controller that has lost its majority, and returns once the new one has a
// complete map in which every partition serves. clusterID, unless it is 0, selects the cluster.
// It changes nothing, and succeeds, if an earlier recovery has formed the working group.
func (c *Client) RecoverController(ctx context.Context, clusterID uint64, wait Wait) (*wire.GroupStatus, error) {
	request := &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_RECOVER, ClusterId: clusterID}
	if _, err := c.changeGroup(ctx, wait, request); err != nil {
		if rejection, isRejected := errors.AsType[*RejectedError](err); isRejected {
			return nil, rejection // A member forms no group before its last check.
		}
		if errors.Is(err, context.DeadlineExceeded) {
			return nil, UnfinishedError{fmt.Errorf("the new group may not be formed, so repeat the command: %w", err)}
		}
		return nil, err
	}
	statusRequest := &wire.AdminRequest{GetStatus: &wire.GetStatusRequest{}}
	_, err := c.poll(ctx, statusRequest, statusRequest, wait, func(reply *wire.AdminReply) (string, error) {
		return describeRebuild(reply.GetStatus()), nil
	})
	if err != nil {
		return nil, UnfinishedError{fmt.Errorf("the new group is formed: %w", err)}
	}
	return c.getLeadersGroup(ctx, wait)
}

// describeRebuild says what a recovered controller with status waits for, or returns "".
func describeRebuild(status *wire.ClusterStatus) string {
	for _, problem := range status.GetProblems() {
		if problem.Code == "map_incomplete" || status.ServingPartitionCount < status.PartitionCount {
			return fmt.Sprintf("waiting: %s; %s", problem.Description, problem.Remedy)
		}
	}
	return ""
}
