package planner

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
)

// Without a spare node, only the member that reaches both ends of a cut can keep three copies, by owning the partition.
// It takes more than it would own after a node's loss only while it has the capacity.
// See journal/bugs/cut-replica-stays-missing-without-a-spare.md.
const (
	// It takes them if all the cluster's requests would use maxProjectedCPUPermille, and returns them from maxCPUPermille on.
	maxProjectedCPUPermille, maxCPUPermille = 400, 800
	// excessBackoff is the time for which it takes none after it has returned some.
	excessBackoff = time.Hour
)

// getPlannedOwnerCount returns what a node would own after the loss of another. A cluster is sized for no more.
func (c *planning) getPlannedOwnerCount() int {
	otherCount := max(state.CountFunc(c.Nodes, func(n *state.Node) bool { return c.health.IsInService(n) && !n.IsDraining })-1, 1)
	return (c.Partitions.Len() + otherCount - 1) / otherCount
}

// wouldOwnTooMuch reports whether successor lacks no member, so that it would keep the partition for as long as the cut lasts,
// and may be unable to bear it. Service matters more than a third copy.
func (r *reconciler) wouldOwnTooMuch(s *situation, successor *state.Node) bool {
	return !s.LacksMember(slices.Index(s.nodes[:], successor)) &&
		r.GetPlanning(successor).OwnerCount >= r.getPlannedOwnerCount() && !r.canBearAllRequests(successor)
}

func (c *planning) canBearAllRequests(n *state.Node) bool {
	if c.policy.DisablesBalancing || c.isFull(n) || c.isStrained(n) || c.clock.Now() < c.GetPlanning(n).takesExcessAt {
		return false
	}
	totalLoad, cpuPermille := 0.0, c.health.GetReport(n).CpuPermille
	for _, other := range c.Nodes {
		totalLoad += c.GetPlanning(other).reportedLoad
	}
	return totalLoad <= c.getMinHandoverLoad() ||
		cpuPermille != nil && float64(*cpuPermille)*totalLoad <= maxProjectedCPUPermille*c.GetPlanning(n).reportedLoad
}

func (c *planning) isStrained(n *state.Node) bool {
	return c.health.IsOverloaded(n) || c.health.IsDelayed(n) || c.health.GetReport(n).GetCpuPermille() >= maxCPUPermille
}

// returnExcessPartitions hands the partitions that n owns beyond getPlannedOwnerCount back to the ends of a cut.
func (s *shedder) returnExcessPartitions(n *state.Node) {
	now, excessCount, addedCounts := s.clock.Now(), s.GetPlanning(n).OwnerCount-s.getPlannedOwnerCount(), map[*state.Node]int{}
	for _, p := range n.Partitions {
		replicas := s.health.ListReplicas(p)
		if excessCount <= 0 || p.Info.Target != nil || p.Info.Active.GetOwner() != n.Info.Node || !s.health.IsCut(replicas[0], replicas[1]) {
			continue
		}
		replicas = slices.DeleteFunc(replicas, func(replica *state.Node) bool {
			return s.health.DescribeIneligibility(replica) != "" || !s.health.CanAcknowledge(n, replica) || s.canReplace(p, replica)
		})
		if len(replicas) < 2 { // n owns p for another reason.
			continue
		}
		getRank := func(replica *state.Node) []int {
			return []int{state.CountIf(s.isFull(replica)), s.GetPlanning(replica).OwnerCount + addedCounts[replica]}
		}
		successor := slices.MinFunc(replicas, func(a, b *state.Node) int { return slices.Compare(getRank(a), getRank(b)) })
		s.GetProgress(p).shedding = shedding{owner: n, successor: successor, expiresAt: now + shedInterval, isExcess: true}
		s.queue.MarkDirty(p)
		addedCounts[successor]++
		excessCount--
		s.GetPlanning(n).shedAt, s.GetPlanning(n).takesExcessAt = now, now+excessBackoff
	}
}
