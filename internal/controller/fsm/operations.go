package fsm

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// The functions in this file execute an operator's requests. Each returns nil once the request is in effect,
// errNotYet while it waits, and otherwise the reason for rejecting it.

func (a *adminHandler) movePartition(p *partition, name string) error {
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
	switch reason := a.health.describeIneligibility(destination); {
	case active.Owner == id && p.Plan.GetOwner() == 0:
		return nil
	case a.health.isAwaited(destination):
		return errNotYet
	case reason != "":
		return fmt.Errorf("node %q cannot take partition %d: it is %s", name, p.Info.Partition, reason)
	}
	plan := &wire.Plan{Owner: id, IsRequested: true, Reason: "operator's move to " + name}
	if !slices.Contains(active.Members, id) {
		if destination.report.IsOverQuota {
			return fmt.Errorf("node %q cannot take partition %d: it is over its quota", name, p.Info.Partition)
		}
		plan.Learner, plan.Replaced = id, p.missingMember
		if plan.Replaced == 0 {
			plan.Replaced = uint32(a.models.getModel().ChooseReplaced(toPlacementMembers(active.Owner, active.Members), ids.Node(id)))
		}
	}
	a.proposer.proposePlan(p, plan)
	return errNotYet
}

func (a *adminHandler) splitPartition(p *partition) error {
	if p.Plan.GetIsSplit() {
		return nil
	}
	if err := a.checkPlannable(p); err != nil {
		return err
	}
	if !a.hasRoomToSplit(p) {
		return fmt.Errorf("partition %d cannot be split: the limits are %d partitions and %d successive splits",
			p.Info.Partition, maxPartitions, routing.MaxDepth)
	}
	a.proposer.proposePlan(p, &wire.Plan{IsSplit: true, IsRequested: true, Reason: "operator's split"})
	return errNotYet
}

// checkPlannable returns nil if an operator's plan may start. It replaces an automatic plan, but no other operator's.
func (a *adminHandler) checkPlannable(p *partition) error {
	switch {
	case p.isProposed:
		return errNotYet
	case p.Plan.GetIsRequested():
		return fmt.Errorf("partition %d is busy with another change (%s)", p.Info.Partition, a.status.describeChange(p))
	case p.Info.Target == nil && a.health.assessHealth(p).isServing:
		return nil
	case a.health.isSettling(p):
		return errNotYet
	default:
		return fmt.Errorf("partition %d has no working quorum: see `epochkv status`", p.Info.Partition)
	}
}

func (a *adminHandler) acceptLoss(p *partition) error {
	if err := a.checkRollbackAcceptable(p); err != nil {
		return err
	}
	info := p.Info
	switch {
	case (p.isFrozen() || a.isUnverified(p)) && info.Active != nil && !p.isProposed:
	case info.Target.GetAcceptsLoss():
		return nil
	case info.Active == nil:
		return fmt.Errorf("partition %d has never served, so it has lost nothing", info.Partition)
	case p.isProposed || slices.ContainsFunc(info.Active.Members, func(id uint32) bool { return a.health.isAwaited(a.getNode(id)) }):
		return errNotYet
	case info.Active.AcceptsLoss && info.Target == nil && a.isOwnerRegistered(info.Active) && a.health.isSettling(p):
		return nil // The client recognizes a later repetition.
	case a.health.assessHealth(p).isServing || a.successors.canAnyMemberSeal(p):
		return fmt.Errorf("partition %d has lost no acknowledged write, and needs no accept-loss: see `epochkv status`", info.Partition)
	}
	if absent := a.health.listAbsentMembers(p); len(absent) > 0 {
		return fmt.Errorf("partition %d waits for %s, which may hold its writes: start it, or run `epochkv node remove %[2]s --lost`",
			info.Partition, absent[0].Info.Name)
	}
	epoch := a.successors.chooseRecoveryEpoch(p, nil, true)
	if epoch == nil {
		return fmt.Errorf("partition %d needs two working nodes that reach each other: add nodes, or repair the network", info.Partition)
	}
	change := &wire.PartitionChange{Begin: epoch, Reason: "an operator accepted the loss of writes"}
	change.MayLackEpoch = (p.isFrozen() || a.isUnverified(p)) && a.clusterVersion >= ids.ClusterVersion3
	if p.Plan != nil {
		change.AbortReason = change.Reason
	}
	a.proposer.proposeBegin(p, change)
	return errNotYet
}

func (s *successorSelector) canAnyMemberSeal(p *partition) bool {
	return slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool {
		member := s.getNode(id)
		return s.health.canLead(member) && s.canSeal(p, member, false)
	})
}

func (a *adminHandler) setDraining(n *node, isDraining bool) error {
	switch {
	case n.Info.IsRemoved:
		return fmt.Errorf("node %q was removed", n.Info.Name)
	case n.isProposed:
		return errNotYet
	case n.IsDraining == isDraining:
		return nil
	case isDraining:
		if err := a.checkDrainable(n); err != nil {
			return err
		}
	}
	return a.proposer.proposeNodeChange(n, &wire.NodeChange{IsDraining: isDraining})
}

func (a *adminHandler) checkDrainable(n *node) error {
	if count := a.countStayingNodes(n); count < placement.CopyCount {
		return fmt.Errorf("without node %q, %d nodes would remain for the %d copies of each partition: add a node first",
			n.Info.Name, count, placement.CopyCount)
	}
	return a.checkDispensable(n)
}

// checkDispensable returns nil if checkWorkingNodes does, and the map is known to list every copy of n.
func (a *adminHandler) checkDispensable(n *node) error {
	if err := a.checkWorkingNodes(n); err != nil {
		return err
	}
	for _, p := range a.partitions.List() {
		if p.isFrozen() || a.isUnverified(p) {
			return fmt.Errorf("the controller may have lost a move of partition %d to node %q: see `epochkv status`", p.Info.Partition, n.Info.Name)
		}
	}
	return nil
}

// checkWorkingNodes returns nil if enough other nodes work, or if n is of no use anyway: it is silent, and holds no copy.
func (a *adminHandler) checkWorkingNodes(n *node) error {
	count := countFunc(a.nodes, func(other *node) bool {
		return other != n && !other.IsDraining && !other.isProposed && a.health.isHeard(other)
	})
	switch {
	case count >= placement.CopyCount || len(n.partitions) == 0 && a.health.isSilent(n):
		return nil
	case slices.ContainsFunc(a.nodes, func(other *node) bool { return other.isProposed || a.health.isAwaited(other) }):
		return errNotYet
	default:
		return fmt.Errorf("without node %q, %d nodes would be up for the %d copies of each partition: start or add a node first",
			n.Info.Name, count, placement.CopyCount)
	}
}

func (a *adminHandler) removeNode(n *node, request *wire.RemoveNodeRequest) error {
	switch {
	case n.Info.IsRemoved:
		return nil
	case n.isProposed:
		return errNotYet
	case request.IsLost:
		if err := a.checkLosable(n, request.IsForced); err != nil {
			return err
		}
		return a.proposer.proposeNodeChange(n, &wire.NodeChange{IsRemoved: true, IsLost: true, IsForced: request.IsForced})
	case n.IsDraining && len(n.partitions) == 0:
		return a.removeDrainedNode(n)
	case a.clusterVersion < ids.ClusterVersion3 || n.IsRetiring:
		return a.setDraining(n, true)
	}
	if err := a.checkDrainable(n); err != nil {
		return err
	}
	return a.proposer.proposeNodeChange(n, &wire.NodeChange{IsDraining: true, IsRetiring: true})
}

func (a *adminHandler) removeDrainedNode(n *node) error {
	if err := a.checkDispensable(n); err != nil {
		return err
	}
	return a.proposer.proposeNodeChange(n, &wire.NodeChange{IsRemoved: true})
}

// finishRemovals removes the retiring nodes that hold no copy, whether or not the operator's command still waits.
func (a *adminHandler) finishRemovals() {
	for _, n := range a.nodes {
		if n.IsRetiring && !n.isProposed && len(n.partitions) == 0 {
			_ = a.removeDrainedNode(n) // A later call tries again.
		}
	}
}

func (a *adminHandler) checkLosable(n *node, isForced bool) error {
	// A failed link does not end this wait: a new leader's first connection can fail to a node that runs.
	isAwaited := func(n *node) bool { return n.report == nil && !n.Info.IsRemoved && !a.health.hasReportTimedOut(n) }
	if isAwaited(n) {
		return errNotYet
	}
	if a.health.canLead(n) && !a.health.isReportedUnreachable(n) || n.hasLostRegistration && a.health.isSending(n) {
		return fmt.Errorf("node %q is up, so it is not lost: remove it without --lost, or stop it first", n.Info.Name)
	}
	if isForced {
		return nil
	}
	// A proposed change of another member may be its removal.
	if p, _ := a.findOtherMember(n, func(_ *partition, other *node) bool { return other.isProposed || isAwaited(other) }); p != nil {
		return errNotYet
	}
	if p, other := a.findOtherMember(n, a.health.hasLostCopy); p != nil {
		return fmt.Errorf("partition %d has already lost its copy on %s, and would be left without a quorum: "+
			"start %s if at all possible, wait if that copy is being rebuilt, or add --force and accept that acknowledged writes may be lost",
			p.Info.Partition, other.Info.Name, n.Info.Name)
	}
	if p, other := a.findOtherMember(n, func(_ *partition, other *node) bool { return other.report == nil }); p != nil {
		return fmt.Errorf("partition %d may have lost its copy on %s too, of which the controller's leader has no report: "+
			"start %[2]s or %s if at all possible, or add --force and accept that acknowledged writes may be lost",
			p.Info.Partition, other.Info.Name, n.Info.Name)
	}
	return nil
}

// findOtherMember returns a partition with n in its active epoch, and another member of it that isMatch accepts, or nil.
func (s *state) findOtherMember(n *node, isMatch func(*partition, *node) bool) (*partition, *node) {
	for _, p := range n.partitions {
		members := p.Info.Active.GetMembers()
		if !slices.Contains(members, n.Info.Node) {
			continue
		}
		for _, id := range members {
			if other := s.getNode(id); other != n && isMatch(p, other) {
				return p, other
			}
		}
	}
	return nil, nil
}
