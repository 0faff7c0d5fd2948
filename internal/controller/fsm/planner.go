package fsm

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// partitionsPerPlanningInterval keeps planning, which visits every partition, to a bounded share of the leader's time.
const partitionsPerPlanningInterval = 8192

// massFailureFactor multiplies RepairDelay while more than a third of the nodes are silent.
const massFailureFactor = 10

// drainReason is the reason of the only kind of eviction that is no repair.
const drainReason = "drain of %s"

// planner gives partitions their plans for repair, drain, splits and balancing. The reconciler executes them.
type planner struct {
	*core
	health   *healthTracker
	models   *modelBuilder
	proposer *proposer

	plannedAt, nextPlanningAt time.Duration
	repairPacer               repairPacer
	// joinedAt is the time at which the last new node registered.
	joinedAt time.Duration
}

// round is one pass of repair and balancing. It is the only work that visits every partition.
type round struct {
	*planner
	now           time.Duration
	allPartitions []*partition
	// sentCounts and receivedCounts count each node's transfers, and transferCount all of them.
	sentCounts, receivedCounts map[uint32]int
	transferCount              int
}

// eviction is a member that must be replaced.
type eviction struct {
	partition *partition
	member    *node
	reason    string
	// workingCount is the number of members that work. The lowest goes first.
	workingCount int
}

func (e eviction) isRepair() bool { return e.reason != drainReason }

// schedulePlanning makes a round run no later than at, or than PlanningInterval after the last.
func (p *planner) schedulePlanning(at time.Duration) {
	p.nextPlanningAt = min(p.nextPlanningAt, at)
}

func (p *planner) runRoundIfDue() {
	interval := p.policy.PlanningInterval * time.Duration(1+p.partitions.Len()/partitionsPerPlanningInterval)
	if p.clock.Now() >= max(p.nextPlanningAt, p.plannedAt+interval) {
		p.runPlanningRound()
	}
}

func (p *planner) runPlanningRound() {
	r := &round{
		planner: p, now: p.clock.Now(), allPartitions: p.partitions.List(),
		sentCounts: map[uint32]int{}, receivedCounts: map[uint32]int{},
	}
	r.smoothLoads(r.now - p.plannedAt)
	p.plannedAt, p.nextPlanningAt = r.now, r.now+p.policy.BalanceDelay
	r.markBusyNodes()
	r.countRunningTransfers()
	if !r.evictMembers() && !p.policy.DisablesBalancing && len(r.allPartitions) > 0 {
		r.balance()
	}
}

// hasPassed reports whether deadline has passed. If not, it schedules a round for that moment.
func (r *round) hasPassed(deadline time.Duration) bool {
	if deadline > r.now {
		r.schedulePlanning(deadline)
	}
	return deadline <= r.now
}

func (r *round) countRunningTransfers() {
	for _, p := range r.allPartitions {
		if p.Plan.GetLearner() != 0 && p.Info.Target == nil {
			r.countTransfer(p, p.Plan.Learner)
		}
	}
}

func (r *round) countTransfer(p *partition, learner uint32) {
	r.sentCounts[p.Info.Active.Owner]++
	r.receivedCounts[learner]++
	r.transferCount++
}

func (r *round) canSend(p *partition) bool {
	return r.transferCount < r.policy.MaxTransfers && r.sentCounts[p.Info.Active.Owner] < r.policy.MaxTransfersPerNode
}

// startMove proposes move unless that would exceed a limit on transfers. A later round then plans it again.
func (r *round) startMove(move placement.Move, reason string) {
	p, _ := r.partitions.Get(move.Partition)
	plan := &wire.Plan{Learner: uint32(move.To), Replaced: uint32(move.From), Owner: uint32(move.Owner), Reason: reason}
	if plan.Learner != 0 {
		if !r.canSend(p) || r.receivedCounts[plan.Learner] >= r.policy.MaxTransfersPerNode {
			return
		}
		r.countTransfer(p, plan.Learner)
	}
	r.proposer.proposePlan(p, plan)
}

// isIdle reports whether p serves, and an automatic plan may start.
func (r *round) isIdle(p *partition) bool {
	return !p.isProposed && p.Plan == nil && p.Info.Target == nil && r.hasPassed(p.retryAt) && r.health.findServingReport(p) != nil &&
		!p.isFrozen() && !r.isUnverified(p) && (r.hasPassed(p.mismatchUntil) && !r.isDiverged(p) || r.hasRemovedMember(p))
}

// evictMembers starts to replace lost, missing and draining members. It returns false if it finds no such move.
func (r *round) evictMembers() (hasMoves bool) {
	evictions := r.listEvictions()
	r.repairPacer.setBacklog(countFunc(evictions, eviction.isRepair))
	if len(evictions) == 0 {
		return false
	}
	hasMoves, unplaced := r.startEvictions(r.spreadRepairs(evictions), r.health.canReceive)
	// A third copy matters more than a drain, which resumes once another node can take the copy.
	repairs := slices.DeleteFunc(unplaced, func(e eviction) bool { return !e.isRepair() })
	if len(repairs) == 0 {
		return hasMoves
	}
	hasRepairs, _ := r.startEvictions(repairs, r.health.canReceiveRepair)
	return hasMoves || hasRepairs
}

// startEvictions moves copies to eligible nodes, and returns the evictions for which none is a candidate.
func (r *round) startEvictions(evictions []eviction, isEligible func(*node) bool) (hasMoves bool, unplaced []eviction) {
	model := r.models.buildModel(r.allPartitions, isEligible, func(*partition) bool { return false })
	for _, e := range evictions {
		if !r.canSend(e.partition) {
			continue
		}
		if e.isRepair() && !r.hasPassed(r.repairPacer.readyAt) {
			return true, unplaced
		}
		move, exists := model.Replace(e.partition.getID(), ids.Node(e.member.Info.Node))
		if !exists {
			unplaced = append(unplaced, e)
			continue
		}
		r.startMove(move, fmt.Sprintf(e.reason, e.member.Info.Name))
		if e.isRepair() && e.partition.isProposed {
			r.repairPacer.countStart(r.now, &r.policy)
		}
		hasMoves = true
	}
	return hasMoves, unplaced
}

// listEvictions returns the evictions that are due, the partitions at most risk first.
func (r *round) listEvictions() []eviction {
	delay := r.health.getRepairDelay()
	var evictions []eviction
	for _, p := range r.allPartitions {
		if !r.isIdle(p) {
			continue
		}
		if member, reason := r.findEvictedMember(p, delay); member != nil {
			owner := r.getNode(p.Info.Active.Owner)
			workingCount := countFunc(p.Info.Active.Members, func(id uint32) bool {
				return r.health.canAcknowledge(owner, r.getNode(id))
			})
			evictions = append(evictions, eviction{p, member, reason, workingCount})
		}
	}
	slices.SortStableFunc(evictions, func(a, b eviction) int { return cmp.Compare(a.workingCount, b.workingCount) })
	return evictions
}

// findEvictedMember returns the member of p to replace, or nil, and a reason that takes the member's name.
func (r *round) findEvictedMember(p *partition, delay time.Duration) (*node, string) {
	var draining *node
	for _, id := range p.Info.Active.Members {
		switch member := r.getNode(id); {
		case member.Info.IsRemoved:
			return member, "repair: %s was declared lost"
		case member.IsDraining && (p.missingMember == 0 || p.missingMember == id):
			draining = member
		}
	}
	if p.missingMember != 0 && r.hasPassed(p.missingAt+delay) {
		return r.getNode(p.missingMember), "repair: %s is missing"
	}
	return draining, drainReason
}
