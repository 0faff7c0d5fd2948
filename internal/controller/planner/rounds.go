package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// partitionsPerPlanningInterval keeps planning, which visits every partition, to a bounded share of the leader's time.
const partitionsPerPlanningInterval = 8192

// drainReason is the reason of the only kind of eviction that is no repair.
const drainReason, missingReason = "drain of %s", "repair: %s is missing"

// balancer gives partitions their plans for repair, drain, splits and balancing. The reconciler executes them.
type balancer struct {
	*planning
	models     *ModelBuilder
	successors *SuccessorSelector
	proposer   *Proposer

	plannedAt, nextPlanningAt, nextHandoverAt time.Duration
	// joinedAt is the time at which the last new node registered.
	joinedAt            time.Duration
	isPlacementProposed bool
	// consolidatedRevision is the last revision at which no exchange of copies reduced the peers.
	consolidatedRevision uint64
	// survivorImbalance runs from the time at which a zone owns too little after another's loss, until no handover improves that.
	survivorImbalance policy.Stopwatch
}

// round is one pass of repair and balancing. It is the only work that visits every partition.
type round struct {
	*balancer
	now           time.Duration
	allPartitions []*state.Partition
	impairedZones []string
	// sentCounts and receivedCounts count each node's transfers, and transferCount all of them.
	sentCounts, receivedCounts map[uint32]int
	transferCount              int
}

// eviction is a member that must be replaced.
type eviction struct {
	partition *state.Partition
	member    *state.Node
	reason    string
	// workingCount is the number of members that work. The lowest goes first.
	workingCount int
	// isBackground is set if the member is missing with its whole zone, which is likely to return.
	isBackground bool
}

func (e eviction) isRepair() bool { return e.reason != drainReason }

// schedulePlanning makes a round run no later than at, or than PlanningInterval after the last.
func (b *balancer) schedulePlanning(at time.Duration) {
	b.nextPlanningAt = min(b.nextPlanningAt, at)
}

func (b *balancer) runRoundIfDue() {
	interval := b.policy.PlanningInterval * time.Duration(1+b.Partitions.Len()/partitionsPerPlanningInterval)
	if b.clock.Now() >= max(b.nextPlanningAt, b.plannedAt+interval) {
		b.runPlanningRound()
	}
}

func (b *balancer) runPlanningRound() {
	r := &round{
		balancer: b, now: b.clock.Now(), allPartitions: b.Partitions.List(), impairedZones: b.health.ListImpairedZones(),
		sentCounts: map[uint32]int{}, receivedCounts: map[uint32]int{},
	}
	r.smoothLoads(r.now - b.plannedAt)
	b.plannedAt, b.nextPlanningAt = r.now, r.now+b.policy.BalanceDelay
	r.markBusyNodes()
	r.countRunningTransfers()
	r.observeReceivers()
	isBalancing := !b.policy.DisablesBalancing && len(r.allPartitions) > 0
	if isBalancing && r.balanceAfterZoneLoss() {
		return
	}
	if !r.evictMembers() && isBalancing {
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

func (r *round) countTransfer(p *state.Partition, learner uint32) {
	r.sentCounts[p.Info.Active.Owner]++
	r.receivedCounts[learner]++
	r.transferCount++
}

func (r *round) canSend(p *state.Partition, isBackground bool) bool {
	owner := r.GetNode(p.Info.Active.Owner)
	return r.transferCount < r.policy.MaxTransfers && r.sentCounts[owner.Info.Node] < r.health.GetTransferLimit(owner, isBackground)
}

// startMove proposes move unless that would exceed a limit on transfers. A later round then plans it again.
func (r *round) startMove(move placement.Move, reason string, isBackground bool) {
	p, _ := r.Partitions.Get(move.Partition)
	plan := &wire.Plan{Learner: uint32(move.To), Replaced: uint32(move.From), Owner: uint32(move.Owner), Reason: reason}
	if plan.Learner != 0 {
		if !r.canSend(p, isBackground) || r.receivedCounts[plan.Learner] >= r.health.GetTransferLimit(r.GetNode(plan.Learner), isBackground) {
			return
		}
		r.countTransfer(p, plan.Learner)
	}
	r.proposer.ProposePlan(p, plan)
}

// isIdle reports whether p serves, and an automatic plan may start.
func (r *round) isIdle(p *state.Partition) bool {
	return !r.GetProgress(p).IsProposed && p.Plan == nil && p.Info.Target == nil &&
		r.hasPassed(r.GetProgress(p).retryAt) && r.health.FindServingReport(p) != nil && !p.IsRolledBack &&
		(r.hasPassed(r.GetProgress(p).mismatchUntil) && !r.IsDiverged(p) || r.HasRemovedMember(p))
}

// evictMembers starts to replace lost, missing and draining members. It returns false if it finds no such move.
func (r *round) evictMembers() (hasMoves bool) {
	evictions := r.listEvictions()
	// A node that has yet to report to a new leader may be the only one in the right zone.
	if len(evictions) > 0 && !r.health.HasAwaitedReports() && slices.ContainsFunc(r.Nodes, r.health.IsAwaited) {
		r.schedulePlanning(r.now)
		return true
	}
	background := slices.DeleteFunc(slices.Clone(evictions), func(e eviction) bool { return !e.isBackground })
	urgent := slices.DeleteFunc(evictions, func(e eviction) bool { return e.isBackground })
	return r.startEvictions(r.spreadRepairs(urgent), 1) || r.startEvictions(background, health.BackgroundQuotaShare)
}

// startEvictions moves copies to nodes that stay within quotaShare of their quotas.
func (r *round) startEvictions(evictions []eviction, quotaShare float64) (hasMoves bool) {
	if len(evictions) == 0 {
		return false
	}
	model := r.models.buildModel(r.allPartitions, r.CanReceive, isNeverMovable, quotaShare)
	for _, e := range evictions {
		p := e.partition
		if !r.canSend(p, e.isBackground) {
			continue
		}
		constraints := placement.Constraints{ExcludedZone: r.health.FindDispensableZone(p, e.member), IsRepair: e.isRepair()}
		if r.health.IsCutFromZone(r.GetNode(p.Info.Active.Owner), e.member.Info.Zone) {
			constraints.UnreachableZone = e.member.Info.Zone
		}
		move, expected := model.Replace(p.GetID(), ids.Node(e.member.Info.Node), constraints)
		if r.GetProgress(p).ExpectedReceiver = uint32(expected); move.To == 0 {
			continue
		}
		if r.health.IsStuck(p, e.member) {
			r.noteTransferFailures(e.member, maxTransferFailures)
		}
		r.startMove(move, fmt.Sprintf(e.reason, e.member.Info.Name), e.isBackground)
		hasMoves = true
	}
	return hasMoves
}

// listEvictions returns the evictions that are due, the partitions at most risk first.
func (r *round) listEvictions() []eviction {
	delay := r.health.GetRepairDelay()
	var evictions []eviction
	for _, p := range r.allPartitions {
		if !r.isIdle(p) {
			continue
		}
		if member, reason := r.findEvictedMember(p, delay); member != nil {
			owner := r.GetNode(p.Info.Active.Owner)
			// A move that cannot seal would hold a transfer slot until its timeout, again and again, ahead of all others.
			if !r.successors.canSeal(p, owner, false) {
				continue
			}
			workingCount := state.CountFunc(p.Info.Active.Members, func(id uint32) bool {
				return r.health.CanAcknowledge(owner, r.GetNode(id))
			})
			evictions = append(evictions, eviction{
				p, member, reason, workingCount, reason == missingReason && slices.Contains(r.impairedZones, member.Info.Zone),
			})
		}
	}
	slices.SortStableFunc(evictions, func(a, b eviction) int { return cmp.Compare(a.workingCount, b.workingCount) })
	return evictions
}

// findEvictedMember returns the member of p to replace, or nil, and a reason that takes the member's name.
func (r *round) findEvictedMember(p *state.Partition, delay time.Duration) (*state.Node, string) {
	var draining *state.Node
	for _, id := range p.Info.Active.Members {
		switch member := r.GetNode(id); {
		case member.Info.IsRemoved:
			return member, "repair: %s was declared lost"
		case member.IsDraining && (r.GetProgress(p).MissingMember == 0 || r.GetProgress(p).MissingMember == id):
			draining = member
		}
	}
	if r.GetProgress(p).MissingMember != 0 && r.hasPassed(r.GetProgress(p).missingAt+delay) {
		return r.GetNode(r.GetProgress(p).MissingMember), missingReason
	}
	return draining, drainReason
}
