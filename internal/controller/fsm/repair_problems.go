package fsm

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
)

const spaceRemedy = "add a node, delete keys or raise the quotas"

// obstacle is what keeps a node from taking a copy. The highest of all nodes is the nearest to a transfer.
type obstacle int

const (
	obstacleNoNode obstacle = iota
	obstacleZone
	obstacleSpace
	obstacleCut
	obstacleDisk
	obstacleLoad
	obstacleNone
)

// repairCheck finds the copies that the planner cannot move, and the reason.
type repairCheck struct {
	*statusReporter
	// The functions compute their results once, and only if a copy is missing or a node is draining.
	listReceivers     func() []receiver
	listImpairedZones func() []string
	hasMassFailure    func() bool
}

// receiver is a node that works, with the obstacles that do not depend on the partition.
type receiver struct {
	node *state.Node
	// free is its space up to its quotas, and backgroundFree up to health.BackgroundQuotaShare of them.
	free, backgroundFree                                       placement.Size
	isOverQuota, isIsolated, hasFailingTransfers, isOverloaded bool
}

func (s *statusReporter) newRepairCheck() repairCheck {
	return repairCheck{s, sync.OnceValue(func() (receivers []receiver) {
		for _, n := range s.Nodes {
			if s.health.DescribeFault(n) == "" {
				receivers = append(receivers, receiver{
					node: n, free: s.health.GetFreeSpace(n, 1), backgroundFree: s.health.GetFreeSpace(n, health.BackgroundQuotaShare),
					isOverQuota: s.health.GetReport(n).IsOverQuota, isIsolated: !s.health.CanHoldCopy(n),
					hasFailingTransfers: s.planner.HasFailingTransfers(n), isOverloaded: s.health.IsOverloaded(n),
				})
			}
		}
		return receivers
	}), sync.OnceValue(s.health.ListImpairedZones), sync.OnceValue(s.health.HasMassFailure)}
}

// findObstacle returns what prevents the replacement of member in p, and the node that is nearest to taking the copy, or nil.
// It can visit each node for each partition, so it examines a link only if that can change the result.
func (c repairCheck) findObstacle(p *state.Partition, member *state.Node, isRepair bool) (nearest obstacle, nearestNode *state.Node) {
	owner, size, excludedZone := c.GetNode(p.Info.Active.Owner), c.health.GetCopySize(p), c.health.FindDispensableZone(p, member)
	isBackground := isRepair && !member.Info.IsRemoved && slices.Contains(c.listImpairedZones(), member.Info.Zone)
	best := obstacleNone
	if isBackground && c.health.IsOverloaded(owner) {
		best = obstacleLoad
	}
	for _, r := range c.listReceivers() {
		n, found := r.node, best
		switch {
		case excludedZone != "" && n.Info.Zone == excludedZone:
			found = obstacleZone
		case r.isOverQuota || !size.FitsIn(r.backgroundFree) && (isBackground || !size.FitsIn(r.free)):
			found = obstacleSpace
		case r.isIsolated:
			found = obstacleCut
		case r.hasFailingTransfers:
			found = obstacleDisk
		case r.isOverloaded && isBackground:
			found = obstacleLoad
		}
		if found <= nearest || slices.Contains(p.Info.Active.Members, n.Info.Node) || n.IsDraining && !isRepair {
			continue
		}
		if found > obstacleCut && c.health.HasKnownCut(owner, n) {
			found = obstacleCut
		}
		if found > nearest {
			nearest, nearestNode = found, n
		}
		if nearest == best {
			break
		}
	}
	return nearest, nearestNode
}

// describeObstacle returns the remedy of an obstacle other than obstacleNone, and the reason for it.
func describeObstacle(found obstacle, nearestNode *state.Node) (remedy, reason string) {
	switch found {
	case obstacleZone:
		return "add a node in another zone", "the copy is rebuilt only outside the owner's zone"
	case obstacleSpace:
		return spaceRemedy, "no other node has space for the copy"
	case obstacleCut:
		return "repair the network", "the owner reaches no node that could take the copy"
	case obstacleDisk:
		return "check the disk of " + nearestNode.Info.Name, "the transfers to " + nearestNode.Info.Name + " have failed"
	case obstacleLoad:
		return "lower the load", "no copy of a zone is rebuilt by an overloaded node"
	default:
		return "add a node", "no other node can take the copy"
	}
}

// describeDegradation explains why p, which serves, has fewer than three copies in sync.
func (c repairCheck) describeDegradation(p *state.Partition) (description, remedy string) {
	missing := c.FindNode(c.planner.GetProgress(p).MissingMember)
	if owner := c.GetNode(p.Info.Active.Owner); c.health.IsStalled(owner) {
		return "two current copies, and the owner's disk is stalled",
			fmt.Sprintf("check the disk of %s; a replica takes over only if it reaches the other", owner.Info.Name)
	}
	if missing == nil {
		if p.Plan.GetLearner() != 0 {
			return "two current copies, and a third is being built", "wait"
		}
		return "two current copies, and the third is catching up", "wait"
	}
	description, memberRemedy := c.describeMissingMember(p, missing)
	found, nearestNode := c.findObstacle(p, missing, true)
	switch learner := c.FindNode(p.Plan.GetLearner()); {
	case learner != nil && found != obstacleCut && (found != obstacleDisk || !c.planner.HasFailingTransfers(learner)):
		return "two current copies, and a third is being built", "wait"
	case found != obstacleNone:
		remedy, reason := describeObstacle(found, nearestNode)
		if memberRemedy != "" && memberRemedy != remedy {
			remedy = memberRemedy + ", or " + remedy
		}
		return description, remedy + ": " + reason
	case missing.Info.IsRemoved:
		return description, "none needed: the copy is rebuilt elsewhere"
	case c.planner.IsDiverged(p):
		return "two current copies that differ, and the third is missing",
			"start the missing node; its copy is rebuilt elsewhere only once it is declared lost"
	case c.hasMassFailure():
		return description, fmt.Sprintf("over a third of the nodes are silent, so repair waits %v: apply the remedy for each node",
			policy.MassFailureFactor*c.policy.RepairDelay)
	default:
		return description, fmt.Sprintf("none needed: a missing copy is rebuilt elsewhere after %v", c.policy.RepairDelay)
	}
}

// describeMissingMember returns the state of p without missing, and the remedy that brings missing back, or "".
func (c repairCheck) describeMissingMember(p *state.Partition, missing *state.Node) (description, remedy string) {
	const prefix = "two current copies, and the third "
	switch name := missing.Info.Name; {
	case missing.Info.IsRemoved:
		return prefix + "is lost", ""
	case c.health.IsStalled(missing):
		return prefix + "is on a stalled disk", "check the disk of " + name
	case c.health.IsSilent(missing):
		return prefix + "is missing", "start the missing node"
	case c.health.IsStuck(p, missing):
		return prefix + "stays behind on " + name + " after several snapshots", "check the free space and the speed of the disk of " + name
	default:
		return prefix + "is cut from the owner", "repair the network"
	}
}

func (c repairCheck) addBlockedDrains(list *problemList) {
	for _, n := range c.Nodes {
		if !n.IsDraining || n.Info.IsRemoved {
			continue
		}
		for _, p := range n.Partitions {
			if p.Plan != nil || p.Info.Target != nil || p.Info.Active == nil {
				continue
			}
			prefix := fmt.Sprintf("the drain of node %s waits, because ", n.Info.Name)
			if found, nearestNode := c.findObstacle(p, n, false); found != obstacleNone {
				remedy, reason := describeObstacle(found, nearestNode)
				list.add(p, "drain_blocked", prefix+reason, remedy)
			} else if expected := c.FindNode(c.planner.GetProgress(p).ExpectedReceiver); expected != nil {
				list.add(p, "drain_blocked", prefix+expected.Info.Name+" would keep the copies in distinct zones or racks, but is "+
					cmp.Or(c.health.DescribeFault(expected), "not reachable or failing"),
					fmt.Sprintf("start or reconnect %s; another node takes the copy within %v", expected.Info.Name, c.planner.GetDrainWaitTimeout()))
			}
		}
	}
}
