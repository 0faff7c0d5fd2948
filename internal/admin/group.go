package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"

	"github.com/epochkv/epochkv/internal/wire"
)

// DescribeGroup returns the view of the first controller member that answers. It needs no leader.
func (c *Client) DescribeGroup(ctx context.Context) (*wire.GroupStatus, error) {
	reply, err := c.Call(ctx, &wire.AdminRequest{Group: &wire.GroupRequest{}})
	return reply.GetGroup().GetStatus(), err
}

// Genesis holds the settings that are fixed when a cluster is created.
type Genesis struct {
	PartitionCount, NodeCount uint32
	// AwaitsRestore makes the cluster serve no client until a restore completes.
	AwaitsRestore bool
	// ConfirmsNew states that the cluster has never served, if it exists and its controller cannot prove that.
	ConfirmsNew bool
}

// Bootstrap creates the cluster, and returns once the controller has a leader.
// It also succeeds if the cluster exists with the same genesis, unless its first placement needs genesis.ConfirmsNew.
func (c *Client) Bootstrap(ctx context.Context, genesis Genesis, wait Wait) (*wire.GroupStatus, error) {
	return c.changeGroup(ctx, wait, &wire.GroupRequest{
		Operation: wire.GroupOperation_GROUP_OPERATION_BOOTSTRAP,
		RootCount: genesis.PartitionCount, InitialNodeCount: genesis.NodeCount, AwaitsRestore: genesis.AwaitsRestore,
		MemberId: rand.Uint64(), ConfirmsNew: genesis.ConfirmsNew,
	})
}

// AddController adds a controller member, and returns once it has caught up and votes.
func (c *Client) AddController(ctx context.Context, name, address string, wait Wait) (*wire.GroupStatus, error) {
	return c.changeGroup(ctx, wait, &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_ADD, Name: name, Address: address})
}

// ErrUnknownController reports a name that is not in the controller's group.
var ErrUnknownController = errors.New("no such controller member")

// RemoveController removes a controller member. With isLost it first declares the member lost on each survivor,
// which needs no leader and can let them elect one. Any error but an UnfinishedError means that nothing has changed.
func (c *Client) RemoveController(ctx context.Context, name string, isLost bool, wait Wait) (*wire.GroupStatus, error) {
	listRequest := &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_LIST}
	reply, err := c.callWithTimeout(ctx, &wire.AdminRequest{Group: listRequest}, wait.CallTimeout)
	if err != nil {
		return nil, err
	}
	group := reply.GetGroup().GetStatus()
	hasName := func(member *wire.GroupMemberStatus) bool { return member.Name == name }
	if !slices.ContainsFunc(group.GetMembers(), hasName) {
		// The member that has answered may have missed the addition.
		if group, err = c.getLeadersGroup(ctx, wait); err != nil {
			return nil, fmt.Errorf("one member knows no controller %q, and no leader confirms that: %w", name, err)
		}
	}
	index := slices.IndexFunc(group.GetMembers(), hasName)
	if index < 0 {
		return nil, fmt.Errorf("%w: %q", ErrUnknownController, name)
	}
	var skipped []*wire.GroupMemberStatus
	if isLost {
		skipped, err = c.declareControllerLost(ctx, group, group.Members[index], wait)
	} else {
		err = c.checkRemainingVoters(ctx, group, name, wait)
	}
	if err != nil {
		return nil, err
	}
	stopDeclarations := c.startRepeatedDeclarations(ctx, skipped, group.Members[index])
	defer stopDeclarations()
	group, err = c.changeGroup(ctx, wait, &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_REMOVE, Name: name})
	if err != nil && isLost {
		return nil, UnfinishedError{fmt.Errorf("controller %q is declared lost, but its removal has not finished: %w", name, err)}
	}
	return group, err
}

// getLeadersGroup returns the view of a leader that a majority has just confirmed.
func (c *Client) getLeadersGroup(ctx context.Context, wait Wait) (*wire.GroupStatus, error) {
	status, err := c.callWithTimeout(ctx, &wire.AdminRequest{GetStatus: &wire.GetStatusRequest{}}, wait.CallTimeout)
	if err != nil {
		return nil, err
	}
	reply, err := c.callGroupMember(ctx, status.GetStatus().GetLeaderAddress(), &wire.GroupRequest{})
	return reply.GetStatus(), err
}

// checkRemainingVoters asks the voters other than removedName until a majority has answered, and then checks their disks.
// The leader's own check counts a failed member for one more election timeout.
func (c *Client) checkRemainingVoters(ctx context.Context, group *wire.GroupStatus, removedName string, wait Wait) error {
	voters := listVoters(group, removedName)
	if len(voters) == 0 {
		return nil // The leader rejects the removal.
	}
	var silent []string
	for index, voter := range voters {
		reply, _ := c.callGroupMember(ctx, voter.Address, &wire.GroupRequest{})
		if reply.GetStatus().GetName() != voter.Name {
			silent = append(silent, voter.Name)
		}
		if answerCount := index + 1 - len(silent); 2*answerCount > len(voters) {
			break
		}
		if 2*len(silent) >= len(voters) {
			return fmt.Errorf("removing controller %q would leave no working majority: no answer from %q", removedName, silent)
		}
	}
	return c.checkRemainingDisks(ctx, removedName, wait)
}

// startRepeatedDeclarations declares lost on each of survivors once it answers. One that returns from a reboot would otherwise
// wait for a report from lost, and the removal may need its vote.
func (c *Client) startRepeatedDeclarations(ctx context.Context, survivors []*wire.GroupMemberStatus, lost *wire.GroupMemberStatus) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	request := &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_DECLARE_LOST, Name: lost.Name, MemberId: lost.Id}
	var senders sync.WaitGroup
	for _, member := range survivors {
		senders.Go(func() {
			for sleep(ctx, maxRetryDelay) == nil {
				if _, err := c.callGroupMember(ctx, member.Address, request); err == nil || errors.As(err, new(*RejectedError)) {
					return
				}
			}
		})
	}
	return func() {
		cancel()
		senders.Wait()
	}
}

// declareControllerLost returns the survivors that it has skipped because they do not answer.
func (c *Client) declareControllerLost(ctx context.Context, group *wire.GroupStatus, lost *wire.GroupMemberStatus, wait Wait,
) (skipped []*wire.GroupMemberStatus, err error) {
	silent, err := c.probeMembersBeforeLoss(ctx, group, lost)
	if err != nil {
		return nil, err
	}
	// Only the leader hears every member, so it goes first.
	survivors := slices.DeleteFunc(slices.Clone(group.Members), func(member *wire.GroupMemberStatus) bool { return member == lost })
	if index := slices.IndexFunc(survivors, func(member *wire.GroupMemberStatus) bool { return member.Name == group.Leader }); index > 0 {
		survivors[0], survivors[index] = survivors[index], survivors[0]
	}
	// A declaration cannot be undone, so every survivor checks it before any stores it.
	for _, operation := range []wire.GroupOperation{wire.GroupOperation_GROUP_OPERATION_CHECK_LOSS, wire.GroupOperation_GROUP_OPERATION_DECLARE_LOST} {
		request := &wire.GroupRequest{Operation: operation, Name: lost.Name, MemberId: lost.Id}
		for index, member := range survivors {
			isSkipped, err := c.sendLossRequest(ctx, member, member.Name == group.Leader, slices.Contains(silent, member), request, wait)
			if err != nil {
				err = fmt.Errorf("controller %q: %w", member.Name, err)
				if operation == wire.GroupOperation_GROUP_OPERATION_CHECK_LOSS {
					return nil, err
				}
				return nil, classifyFailure(err, index > 0)
			}
			if isSkipped && operation == wire.GroupOperation_GROUP_OPERATION_DECLARE_LOST {
				skipped = append(skipped, member)
			}
		}
	}
	return skipped, nil
}

// probeMembersBeforeLoss returns the members whose call has timed out, or an error if lost answers.
// After an exchange of addresses, it can answer at another member's.
func (c *Client) probeMembersBeforeLoss(ctx context.Context, group *wire.GroupStatus, lost *wire.GroupMemberStatus,
) (silent []*wire.GroupMemberStatus, err error) {
	replies, failures := make([]*wire.GroupReply, len(group.Members)), make([]error, len(group.Members))
	var probes sync.WaitGroup
	for index, member := range group.Members {
		probes.Go(func() { replies[index], failures[index] = c.callGroupMember(ctx, member.Address, &wire.GroupRequest{}) })
	}
	probes.Wait()
	for index, member := range group.Members {
		if status := replies[index].GetStatus(); status.GetName() == lost.Name && status.GetClusterId() == group.ClusterId && lost.State != "lost" {
			return nil, fmt.Errorf("controller %q answers at %s, so it is not lost: stop it first, or remove it without --lost",
				lost.Name, member.Address)
		}
		if failure, isNetworkError := errors.AsType[net.Error](failures[index]); isNetworkError && failure.Timeout() {
			silent = append(silent, member)
		}
	}
	return silent, nil
}

// sendLossRequest sends CHECK_LOSS or DECLARE_LOST to member, and skips a follower that does not answer, or was silent before.
func (c *Client) sendLossRequest(ctx context.Context, member *wire.GroupMemberStatus, isLeader, wasSilent bool, request *wire.GroupRequest, wait Wait,
) (isSkipped bool, err error) {
	err = fmt.Errorf("no answer within %v", attemptTimeout)
	if isLeader || !wasSilent {
		_, err = c.callGroupMember(ctx, member.Address, request)
	}
	_, isRejected := errors.AsType[*RejectedError](err)
	isCheck := request.Operation == wire.GroupOperation_GROUP_OPERATION_CHECK_LOSS
	switch {
	case err == nil || isRejected || isLeader || ctx.Err() != nil:
		return false, err
	case !isCheck && wait.OnProgress != nil:
		wait.OnProgress(fmt.Sprintf("skipping controller %s: %v", member.Name, err))
	}
	return true, nil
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
		if groupRequest.Name != "" {
			groupRequest.MemberId = reply.GetGroup().GetMemberId()
		}
		return "waiting for " + reply.GetGroup().GetWaitingFor(), nil
	})
	return reply.GetGroup().GetStatus(), err
}
