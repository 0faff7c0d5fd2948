package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
)

const (
	// A straggler hands over one shedDivisor of its partitions in each shedInterval, after which its reports show the effect.
	shedDivisor  = 3
	shedInterval = 2500 * time.Millisecond
	// From severeDelay on, and for an excess mean delay, the divisor is one less.
	severeDelay = time.Second
	// shedCheckInterval is the time between two searches for stragglers.
	shedCheckInterval = 250 * time.Millisecond
)

// getOwnerLimit returns the number of partitions up to which balancing may give n ownership, or 0 for any number.
// An overloaded node gets no more, unless its zone is returning to a saturated cluster, whose other zones carry its share.
func (c *planning) getOwnerLimit(n *state.Node) int {
	if c.health.IsOverloaded(n) && (!c.isReturning(n.Info.Zone) || !c.health.AreMostNodesSaturated()) {
		return max(c.GetPlanning(n).OwnerCount, 1)
	}
	return c.health.GetOwnerLimit(n)
}

// isFull reports whether n is slow, or cannot be expected to bear another partition.
func (c *planning) isFull(n *state.Node) bool {
	limit := c.health.GetOwnerLimit(n)
	return c.health.GetHealth(n).IsSlow || limit != 0 && c.GetPlanning(n).OwnerCount >= limit
}

// shedder relieves the nodes that are saturated while their peers have room. Unlike balancing, it also acts on
// partitions that lack a member, because a zone's loss is when the weakest survivors saturate.
type shedder struct {
	*planning
	queue     *ReconcileQueue
	checkedAt time.Duration
}

func (s *shedder) relieveStragglersIfDue() {
	now := s.clock.Now()
	if now < s.checkedAt+shedCheckInterval || s.policy.DisablesBalancing {
		return
	}
	s.checkedAt = now
	for _, n := range s.Nodes {
		if s.health.BadLinks.IsRunning && now >= s.GetPlanning(n).shedAt+shedInterval && s.isStrained(n) {
			s.returnExcessPartitions(n)
		}
		// Load balancing relieves a node with hot keys, but not while a zone is impaired.
		if s.GetPlanning(n).OwnerCount > 1 && now >= s.GetPlanning(n).shedAt+shedInterval && (s.health.HasExcessMeanDelay(n) ||
			s.health.IsSaturated(n) && s.health.IsStraggler(n, len(s.health.ListImpairedZones()) > 0)) {
			s.shedPartitions(n)
		}
	}
}

// shedPartitions chooses successors for a share of the partitions of n. The reconciler begins their epochs.
// The busiest go first.
func (s *shedder) shedPartitions(n *state.Node) {
	owned := slices.DeleteFunc(slices.Clone(n.Partitions), func(p *state.Partition) bool {
		return p.Info.Target != nil || p.Info.Active.GetOwner() != n.Info.Node || s.GetProgress(p).IsProposed
	})
	slices.SortStableFunc(owned, func(a, b *state.Partition) int {
		return cmp.Compare(s.health.SumRequestRates(b), s.health.SumRequestRates(a))
	})
	now, shedCount, addedCounts := s.clock.Now(), 0, map[*state.Node]int{}
	divisor := shedDivisor - state.CountIf(s.health.GetSustainedDelay(n) >= severeDelay || s.health.HasExcessMeanDelay(n))
	for ; shedCount*divisor < len(owned) && shedCount < len(owned)-1; shedCount++ {
		p, successor := s.findShedPartition(n, owned, addedCounts)
		if p == nil {
			break
		}
		addedCounts[successor]++
		s.GetProgress(p).shedding = shedding{owner: n, successor: successor, expiresAt: now + shedInterval}
		s.queue.MarkDirty(p)
	}
	if shedCount > 0 {
		s.GetPlanning(n).shedAt = now
		s.health.SetOwnerLimit(n, s.GetPlanning(n).OwnerCount-shedCount)
		s.logger.Warn("node is saturated", "node", n.Info.Name, "delay", s.health.GetSustainedDelay(n),
			"mean_delay", s.health.GetLowestMeanDelay(n), "shed_partitions", shedCount)
	}
}

// findShedPartition returns the one of partitions whose replica with room owns least, and that replica, or nils.
// It skips a partition that would add over half to the replica's load, and so could saturate any node.
func (s *shedder) findShedPartition(
	owner *state.Node, partitions []*state.Partition, addedCounts map[*state.Node]int,
) (best *state.Partition, successor *state.Node) {
	getRank := func(n *state.Node) []int {
		return []int{state.CountIf(s.isFull(n)), s.GetPlanning(n).OwnerCount + addedCounts[n]}
	}
	for _, p := range partitions {
		for _, id := range p.Info.Active.Members {
			n := s.GetNode(id)
			if n != owner && s.getShedSuccessor(p) == nil && s.health.HasRoomBeside(n, owner) && s.health.DescribeIneligibility(n) == "" &&
				s.health.CanAcknowledge(owner, n) && s.health.FindCopy(n, p).GetIsCurrent() &&
				2*s.health.SumRequestRates(p) <= s.health.GetReport(n).Responsiveness.RequestsPerSecond &&
				(best == nil || slices.Compare(getRank(n), getRank(successor)) < 0) {
				best, successor = p, n
			}
		}
	}
	return best, successor
}

// shedding is the decision, until expiresAt, that a partition should leave a straggler.
type shedding struct {
	owner, successor *state.Node
	expiresAt        time.Duration
	// isExcess is set if the owner has taken the partition only to keep its third copy.
	isExcess bool
}

// getShedSuccessor returns the member to which the owner of p should hand it over, or nil.
func (c *planning) getShedSuccessor(p *state.Partition) *state.Node {
	if decision := c.GetProgress(p).shedding; c.clock.Now() < decision.expiresAt && decision.owner.Info.Node == p.Info.Active.Owner {
		return decision.successor
	}
	return nil
}
