package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// DescribeGroup returns the view of the first controller member that answers. It needs no leader.
func (c *Client) DescribeGroup(ctx context.Context) (*wire.GroupStatus, error) {
	reply, err := c.Call(ctx, &wire.AdminRequest{Group: &wire.GroupRequest{}})
	return reply.GetGroup().GetStatus(), err
}

// Bootstrap creates the cluster, and returns once the controller has a leader.
// It also succeeds if the cluster exists with the same partitionCount and nodeCount.
func (c *Client) Bootstrap(ctx context.Context, partitionCount, nodeCount uint32, wait Wait) (*wire.GroupStatus, error) {
	return c.changeGroup(ctx, wait, &wire.GroupRequest{
		Operation: wire.GroupOperation_GROUP_OPERATION_BOOTSTRAP, RootCount: partitionCount, InitialNodeCount: nodeCount,
	})
}

// AddController adds a controller member, and returns once it has caught up and votes.
func (c *Client) AddController(ctx context.Context, name, address string, wait Wait) (*wire.GroupStatus, error) {
	return c.changeGroup(ctx, wait, &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_ADD, Name: name, Address: address})
}

// RemoveController removes a controller member.
func (c *Client) RemoveController(ctx context.Context, name string, wait Wait) (*wire.GroupStatus, error) {
	return c.changeGroup(ctx, wait, &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_REMOVE, Name: name})
}

// DeclareControllerLost tells every other member that answers to ignore the member name from now on.
// It needs no leader. It returns the names of the members that did not answer.
func (c *Client) DeclareControllerLost(ctx context.Context, name string, wait Wait) (unreached []string, err error) {
	reply, err := c.callWithTimeout(ctx, &wire.AdminRequest{Group: &wire.GroupRequest{}}, wait.CallTimeout)
	if err != nil {
		return nil, err
	}
	members := reply.GetGroup().GetStatus().GetMembers()
	index := slices.IndexFunc(members, func(member *wire.GroupMemberStatus) bool { return member.Name == name })
	if index < 0 {
		return nil, nil
	}
	if answer, _ := c.callGroupMember(ctx, members[index].Address, &wire.GroupRequest{}); answer.GetStatus().GetName() == name &&
		answer.Status.ClusterId == reply.Group.Status.ClusterId {
		return nil, fmt.Errorf("controller %q answers at %s, so it is not lost: stop it first, or remove it without --lost", name, members[index].Address)
	}
	request := &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_DECLARE_LOST, Name: name}
	for _, member := range slices.Delete(members, index, index+1) {
		_, err := c.callGroupMember(ctx, member.Address, request)
		if _, isRefused := errors.AsType[*RefusedError](err); isRefused || ctx.Err() != nil {
			return nil, fmt.Errorf("controller %q: %w", member.Name, cmp.Or(err, ctx.Err()))
		}
		if err != nil {
			unreached = append(unreached, member.Name)
		}
	}
	return unreached, nil
}

// callGroupMember repeats request on the member at address until it is complete or fails.
func (c *Client) callGroupMember(ctx context.Context, address string, request *wire.GroupRequest) (*wire.GroupReply, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		reply, err := c.CallMember(attemptContext, address, &wire.AdminRequest{Group: request})
		cancel()
		if err != nil || reply.GetGroup().GetIsComplete() {
			return reply.GetGroup(), err
		}
		if err := sleep(ctx, maxPollInterval); err != nil {
			return nil, fmt.Errorf("waiting for %s: %w", reply.GetGroup().GetWaitingFor(), err)
		}
	}
}

func (c *Client) changeGroup(ctx context.Context, wait Wait, groupRequest *wire.GroupRequest) (*wire.GroupStatus, error) {
	request := &wire.AdminRequest{Group: groupRequest}
	reply, err := c.poll(ctx, request, request, wait, func(reply *wire.AdminReply) (string, error) {
		if reply.GetGroup().GetIsComplete() {
			return "", nil
		}
		return "waiting for " + reply.GetGroup().GetWaitingFor(), nil
	})
	return reply.GetGroup().GetStatus(), err
}
