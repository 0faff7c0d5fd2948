package fsm

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// The functions in this file execute an operator's requests. Each returns nil once the request is in effect,
// ErrNotYet while it waits, and otherwise the reason for rejecting it.

func (a *adminHandler) movePartition(p *state.Partition, name string) error {
	destination, err := a.findNamedNode(name)
	if err != nil {
		return err
	}
	id := destination.Info.Node
	if p.Plan.GetIsRequested() && p.Plan.Owner == id {
		return nil
	}
	if err := a.checkPlannable(p); err != nil {
		return err
	}
	active := p.Info.Active
	switch reason := a.health.DescribeIneligibility(destination); {
	case active.Owner == id && p.Plan.GetOwner() == 0:
		return nil
	case a.health.IsAwaited(destination):
		return planner.ErrNotYet
	case reason != "":
		return fmt.Errorf("node %q cannot take partition %d: it is %s", name, p.Info.Partition, reason)
	}
	plan := &wire.Plan{Owner: id, IsRequested: true, Reason: "operator's move to " + name}
	if !slices.Contains(active.Members, id) {
		if a.health.GetReport(destination).IsOverQuota {
			return fmt.Errorf("node %q cannot take partition %d: it is over its quota", name, p.Info.Partition)
		}
		plan.Learner, plan.Replaced = id, a.planner.GetProgress(p).MissingMember
		if plan.Replaced == 0 {
			plan.Replaced = uint32(a.planner.Models.GetModel().ChooseReplaced(planner.ToPlacementMembers(active.Owner, active.Members), ids.Node(id)))
		}
	}
	a.proposer.ProposePlan(p, plan)
	return planner.ErrNotYet
}

func (a *adminHandler) splitPartition(p *state.Partition) error {
	if p.Plan.GetIsSplit() {
		return nil
	}
	if err := a.checkPlannable(p); err != nil {
		return err
	}
	if !a.planner.HasRoomToSplit(p) {
		return fmt.Errorf("partition %d cannot be split: the limits are %d partitions and %d successive splits",
			p.Info.Partition, planner.MaxPartitions, routing.MaxDepth)
	}
	a.proposer.ProposePlan(p, &wire.Plan{IsSplit: true, IsRequested: true, Reason: "operator's split"})
	return planner.ErrNotYet
}

// checkPlannable returns nil if an operator's plan may start. It replaces an automatic plan, but no other operator's.
func (a *adminHandler) checkPlannable(p *state.Partition) error {
	switch {
	case a.planner.GetProgress(p).IsProposed:
		return planner.ErrNotYet
	case p.Plan.GetIsRequested():
		return fmt.Errorf("partition %d is busy with another change (%s)", p.Info.Partition, a.status.describeChange(p))
	case p.Info.Target == nil && a.planner.AssessHealth(p).IsServing:
		return nil
	case a.planner.IsSettling(p):
		return planner.ErrNotYet
	default:
		return fmt.Errorf("partition %d has no working quorum: see `epochkv status`", p.Info.Partition)
	}
}

func (a *adminHandler) acceptLoss(p *state.Partition, recovery *wire.Recovery) error {
	if p.IsRolledBack {
		return fmt.Errorf("partition %d is frozen: see `epochkv status`", p.Info.Partition)
	}
	if err := a.planner.CheckRecovery(recovery); err != nil {
		return err
	}
	info := p.Info
	switch {
	case info.Target.GetAcceptsLoss():
		return checkSameRecovery(info.Target, recovery)
	case info.Active == nil:
		return fmt.Errorf("partition %d has never served, so it has lost nothing", info.Partition)
	case a.planner.GetProgress(p).IsProposed ||
		slices.ContainsFunc(info.Active.Members, func(id uint32) bool { return a.health.IsAwaited(a.GetNode(id)) }):
		return planner.ErrNotYet
	case info.Active.AcceptsLoss && info.Target == nil && a.IsOwnerRegistered(info.Active) && a.planner.IsSettling(p):
		return checkSameRecovery(info.Active, recovery) // The client recognizes a later repetition.
	case a.planner.AssessHealth(p).IsServing || a.planner.Successors.CanAnyMemberSeal(p):
		return cmp.Or(checkSameRecovery(info.Active, recovery),
			fmt.Errorf("partition %d has lost no acknowledged write, and needs no accept-loss: see `epochkv status`", info.Partition))
	}
	if absent := a.health.ListAbsentMembers(p); len(absent) > 0 {
		return fmt.Errorf("partition %d waits for %s, which may hold its writes: start it, or run `epochkv node remove %[2]s --lost`",
			info.Partition, absent[0].Info.Name)
	}
	epoch := a.planner.Successors.ChooseRecoveryEpoch(p, nil, true)
	if epoch == nil {
		return fmt.Errorf("partition %d needs two working nodes that reach each other: add nodes, or repair the network", info.Partition)
	}
	versionFloor, err := a.planner.ChooseVersionFloor(recovery, a.planner.GetKnownVersion(p))
	if err != nil {
		return err
	}
	epoch.VersionFloor, epoch.LeaseDelayMs = versionFloor, recovery.LeaseDelayMs
	change := &wire.PartitionChange{Begin: epoch, Reason: "an operator accepted the loss of writes"}
	if p.Plan != nil {
		change.AbortReason = change.Reason
	}
	a.proposer.ProposeBegin(p, change)
	return planner.ErrNotYet
}

// checkSameRecovery returns an error if epoch accepts a loss with less than recovery states.
func checkSameRecovery(epoch *wire.EpochInfo, recovery *wire.Recovery) error {
	if epoch.AcceptsLoss && (epoch.LeaseDelayMs < recovery.LeaseDelayMs || epoch.VersionFloor < recovery.AboveVersion) {
		return fmt.Errorf("%s, with a lease delay of only %d ms or a version floor of only %d",
			wire.WeakerRecoveryReason, epoch.LeaseDelayMs, epoch.VersionFloor)
	}
	return nil
}

func (a *adminHandler) setDraining(n *state.Node, isDraining bool) error {
	switch {
	case n.Info.IsRemoved:
		return fmt.Errorf("node %q was removed", n.Info.Name)
	case a.planner.GetPlanning(n).IsProposed:
		return planner.ErrNotYet
	case n.IsDraining == isDraining:
		return nil
	case isDraining:
		if err := a.checkDrainable(n); err != nil {
			return err
		}
	}
	return a.proposer.ProposeNodeChange(n, &wire.NodeChange{IsDraining: isDraining})
}

func (a *adminHandler) checkDrainable(n *state.Node) error {
	if count := a.CountStayingNodes(n); count < placement.CopyCount {
		return fmt.Errorf("without node %q, %d nodes would remain for the %d copies of each partition: add a node first",
			n.Info.Name, count, placement.CopyCount)
	}
	return a.checkDispensable(n)
}

// checkDispensable returns nil if checkWorkingNodes does, and the map is known to list every copy of n.
func (a *adminHandler) checkDispensable(n *state.Node) error {
	if err := a.checkWorkingNodes(n); err != nil {
		return err
	}
	if a.HasFrozenPartition() {
		return fmt.Errorf("node %q may hold the copy of a frozen partition: see `epochkv status`", n.Info.Name)
	}
	if a.health.IsAwaited(n) || a.health.IsAheadOfMap(n) {
		return planner.ErrNotYet
	}
	if a.LacksPartitions() {
		return fmt.Errorf("node %q may hold a copy of a partition that the map lacks: see `epochkv status`", n.Info.Name)
	}
	return nil
}

// checkWorkingNodes returns nil if enough other nodes work, or if n is of no use anyway: it is silent, and holds no copy.
func (a *adminHandler) checkWorkingNodes(n *state.Node) error {
	count := state.CountFunc(a.Nodes, func(other *state.Node) bool {
		return other != n && !other.IsDraining && !a.planner.GetPlanning(other).IsProposed &&
			a.health.DescribeFault(other) == "" && a.health.DescribeNodeState(other) == "up"
	})
	switch {
	case count >= placement.CopyCount || len(n.Partitions) == 0 && a.health.IsSilent(n):
		return nil
	case slices.ContainsFunc(a.Nodes, func(other *state.Node) bool {
		return a.planner.GetPlanning(other).IsProposed || a.health.IsAwaited(other)
	}):
		return planner.ErrNotYet
	default:
		return fmt.Errorf("without node %q, %d nodes would be up for the %d copies of each partition: start or add a node first",
			n.Info.Name, count, placement.CopyCount)
	}
}

func (a *adminHandler) removeNode(n *state.Node, request *wire.RemoveNodeRequest) error {
	switch {
	case n.Info.IsRemoved && (!request.IsLost || !a.CanConfirmRemoval(n)):
		return nil
	case a.planner.GetPlanning(n).IsProposed:
		return planner.ErrNotYet
	case n.Info.IsRemoved:
		return a.proposer.ProposeNodeChange(n, &wire.NodeChange{IsRemoved: true, IsLost: true})
	case request.IsLost:
		if err := a.checkLosable(n, request.IsForced); err != nil {
			return err
		}
		return a.proposer.ProposeNodeChange(n, &wire.NodeChange{IsRemoved: true, IsLost: true, IsForced: request.IsForced})
	case n.IsDraining && len(n.Partitions) == 0:
		return a.removeDrainedNode(n)
	case n.IsRetiring:
		return a.setDraining(n, true)
	}
	if err := a.checkDrainable(n); err != nil {
		return err
	}
	return a.proposer.ProposeNodeChange(n, &wire.NodeChange{IsDraining: true, IsRetiring: true})
}

func (a *adminHandler) removeDrainedNode(n *state.Node) error {
	if err := a.checkDispensable(n); err != nil {
		return err
	}
	return a.proposer.ProposeNodeChange(n, &wire.NodeChange{IsRemoved: true})
}

// finishRemovals removes the retiring nodes that hold no copy, whether or not the operator's command still waits.
func (a *adminHandler) finishRemovals() {
	for _, n := range a.Nodes {
		if n.IsRetiring && !a.planner.GetPlanning(n).IsProposed && len(n.Partitions) == 0 {
			_ = a.removeDrainedNode(n) // A later call tries again.
		}
	}
}

func (a *adminHandler) checkLosable(n *state.Node, isForced bool) error {
	// A failed link does not end this wait: a new leader's first connection can fail to a node that runs.
	isAwaited := func(n *state.Node) bool {
		return a.health.GetReport(n) == nil && !n.Info.IsRemoved && !a.health.HasReportTimedOut(n)
	}
	if isAwaited(n) {
		return planner.ErrNotYet
	}
	if a.health.HasRecentReport(n) && !a.health.IsReportedUnreachable(n) {
		return fmt.Errorf("node %q is up, so it is not lost: remove it without --lost, or stop it first", n.Info.Name)
	}
	if isForced {
		return nil
	}
	if a.LacksPartitions() {
		return fmt.Errorf("node %q may hold a copy of a partition that the map lacks: start the nodes that are down, "+
			"or add --force and accept that acknowledged writes may be lost", n.Info.Name)
	}
	// A proposed change of another member may be its removal.
	if p, _ := a.FindOtherMember(n, func(_ *state.Partition, other *state.Node) bool {
		return a.planner.GetPlanning(other).IsProposed || isAwaited(other)
	}); p != nil {
		return planner.ErrNotYet
	}
	if p, other := a.FindOtherMember(n, a.health.HasLostCopy); p != nil {
		return fmt.Errorf("partition %d has already lost its copy on %s, and would be left without a quorum: "+
			"start %s if at all possible, wait if that copy is being rebuilt, or add --force and accept that acknowledged writes may be lost",
			p.Info.Partition, other.Info.Name, n.Info.Name)
	}
	if p, other := a.FindOtherMember(n, func(_ *state.Partition, other *state.Node) bool { return a.health.GetReport(other) == nil }); p != nil {
		return fmt.Errorf("partition %d may have lost its copy on %s too, of which the controller's leader has no report: "+
			"start %[2]s or %s if at all possible, or add --force and accept that acknowledged writes may be lost",
			p.Info.Partition, other.Info.Name, n.Info.Name)
	}
	return nil
}
