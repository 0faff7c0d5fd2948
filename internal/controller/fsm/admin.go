package fsm

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxWaitingCalls bounds the administrative calls that wait for a commit.
const maxWaitingCalls = 256

var errNotPlaced = errors.New("the partitions are not placed yet: see `epochkv status`")

type adminCall struct {
	connection host.Connection
	callID     uint64
	request    *wire.AdminRequest
	subject    string
}

// adminHandler executes administrative calls on the leader.
type adminHandler struct {
	*core
	health    *health.View
	planner   *planner.Planner
	proposer  *planner.Proposer
	status    *statusReporter
	messenger *messenger

	waitingCalls []adminCall
	// probeIndex is the first Raft index after the last ProbeLogRequest, or 0.
	probeIndex uint64
}

// handleCall answers call, now or after a commit.
func (a *adminHandler) handleCall(call adminCall) {
	switch {
	case len(a.waitingCalls) >= maxWaitingCalls:
		a.messenger.reply(call, &api.Response{
			Status: api.Status_STATUS_OVERLOADED, Message: fmt.Sprintf("%d administrative calls are waiting", maxWaitingCalls),
		})
	case !a.tryCall(call, a.waitingCalls):
		call.request = detach(call.request)
		a.waitingCalls = append(a.waitingCalls, call)
	}
}

func (a *adminHandler) retryWaitingCalls() {
	var remaining []adminCall
	for _, call := range a.waitingCalls {
		if !a.tryCall(call, remaining) {
			remaining = append(remaining, call)
		}
	}
	a.waitingCalls = remaining
}

// tryCall returns false if call must wait, and otherwise answers it. A change waits for the earlier ones of its subject,
// which could otherwise undo it.
func (a *adminHandler) tryCall(call adminCall, earlier []adminCall) bool {
	if call.subject != "" && slices.ContainsFunc(earlier, func(other adminCall) bool { return other.subject == call.subject }) {
		return false
	}
	reply, err := a.executeCall(call.request)
	switch {
	case errors.Is(err, planner.ErrNotYet):
		return false
	case err != nil:
		a.messenger.reply(call, &api.Response{Status: api.Status_STATUS_INVALID, Message: err.Error()})
	default:
		a.messenger.reply(call, &api.Response{Value: state.Encode(reply)})
	}
	return true
}

func (a *adminHandler) executeCall(request *wire.AdminRequest) (*wire.AdminReply, error) {
	if a.IsMigrating() {
		if err := a.checkCallDuringMigration(request); err != nil {
			return nil, err
		}
	}
	switch {
	case request.GetStatus != nil:
		return &wire.AdminReply{Status: a.status.getClusterStatus()}, nil
	case request.ProbeLog != nil:
		a.proposer.GetCommand()
		a.probeIndex = a.GetIndex() + 1
		return &wire.AdminReply{Status: a.status.getClusterStatus()}, nil
	case request.Restore != nil:
		versionFloor, err := a.planner.Restorer.AdvanceRestore(request.Restore)
		if err != nil {
			return nil, err
		}
		return &wire.AdminReply{Status: a.status.getClusterStatus(), VersionFloor: versionFloor}, nil
	case request.CommitVersionFloor != nil:
		return nil, planner.ErrOutdatedCommand
	case request.ListNodes != nil && request.ListNodes.Name == "":
		return a.status.newNodesReply(a.Nodes...), nil
	case request.ListNodes != nil:
		return a.callOnNode(request.ListNodes.Name, func(*state.Node) error { return nil })
	case request.DrainNode != nil:
		return a.callOnNode(request.DrainNode.Name, func(n *state.Node) error { return a.setDraining(n, request.DrainNode.IsDraining) })
	case request.RemoveNode != nil:
		return a.callOnNode(request.RemoveNode.Name, func(n *state.Node) error { return a.removeNode(n, request.RemoveNode) })
	case request.ListPartitions != nil && request.ListPartitions.Partition == 0:
		return a.status.newPartitionsReply(a.Partitions.List()...), nil
	case request.ListPartitions != nil:
		return a.callOnPartition(request.ListPartitions.Partition, func(*state.Partition) error { return nil }, true)
	case request.LocatePartition != nil:
		_, p, exists := a.Partitions.Find(request.LocatePartition.Hash)
		if !exists {
			return nil, errNotPlaced
		}
		return a.status.newPartitionsReply(p), nil
	case request.MovePartition != nil:
		move := request.MovePartition
		return a.callOnPartition(move.Partition, func(p *state.Partition) error { return a.movePartition(p, move.Node) }, false)
	case request.SplitPartition != nil:
		return a.callOnPartition(request.SplitPartition.Partition, a.splitPartition, true)
	case request.AcceptLoss != nil:
		loss := request.AcceptLoss
		return a.callOnPartition(loss.Partition, func(p *state.Partition) error { return a.acceptLoss(p, loss.Recovery) }, false)
	default:
		return nil, errors.New("the request names no call that this controller knows")
	}
}

func (a *adminHandler) findNamedNode(name string) (*state.Node, error) {
	if n := a.NodesByName[name]; n != nil {
		return n, nil
	}
	return nil, fmt.Errorf("node %q is not registered: see `epochkv node list`", name)
}

func (a *adminHandler) callOnNode(name string, execute func(*state.Node) error) (*wire.AdminReply, error) {
	n, err := a.findNamedNode(name)
	if err == nil {
		err = execute(n)
	}
	if err != nil {
		return nil, err
	}
	return a.status.newNodesReply(n), nil
}

// callOnPartition executes a call on partition id. If it was split and acceptsSplit is set, it returns the descendants.
func (a *adminHandler) callOnPartition(id uint64, execute func(*state.Partition) error, acceptsSplit bool) (*wire.AdminReply, error) {
	partitions := a.Partitions.AppendDescendants(nil, routing.Partition(id))
	switch {
	case a.Partitions.Len() == 0:
		return nil, errNotPlaced
	case len(partitions) == 0:
		return nil, fmt.Errorf("partition %d does not exist: see `epochkv partition list`", id)
	case len(partitions) == 1:
		if err := execute(partitions[0]); err != nil {
			return nil, err
		}
	case !acceptsSplit:
		return nil, fmt.Errorf("partition %d was split: see `epochkv partition list`", id)
	}
	return a.status.newPartitionsReply(partitions...), nil
}
