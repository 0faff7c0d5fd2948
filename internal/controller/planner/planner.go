// Package planner decides the leader's commands. It reads the replicated state and the health view, and sends nothing.
package planner

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
)

// Planner decides the leader's next command from the replicated state and the health view. It changes neither, and sends nothing.
type Planner struct {
	*planning
	Models     *ModelBuilder
	Successors *SuccessorSelector
	Queue      *ReconcileQueue
	Proposer   *Proposer
	Restorer   *RestoreDriver
	balancer   *balancer
	shedder    *shedder
	reconciler *reconciler
}

// New returns the planner of one term of a leader.
func New(view *health.View, clock state.Clock, policy *policy.Policy, logger *slog.Logger, counters *Counters,
	random *rand.Rand,
) *Planner {
	shared := &planning{State: view.State, health: view, clock: clock, policy: policy, logger: logger, counters: counters}
	now := clock.Now()
	l := &Planner{
		planning: shared, Models: &ModelBuilder{planning: shared}, Queue: &ReconcileQueue{planning: shared},
		Proposer: &Proposer{
			planning: shared, proposedAdoptions: map[adoptionKey]uint64{}, revisionSkip: revisionSkip{random: random},
		},
	}
	l.Successors = &SuccessorSelector{planning: shared, models: l.Models}
	l.Restorer = &RestoreDriver{planning: shared, proposer: l.Proposer}
	l.balancer = &balancer{
		planning: shared, models: l.Models, successors: l.Successors, proposer: l.Proposer, plannedAt: now, nextPlanningAt: now, joinedAt: now,
	}
	l.shedder = &shedder{planning: shared, queue: l.Queue}
	l.reconciler = &reconciler{
		planning: shared, successors: l.Successors, queue: l.Queue, proposer: l.Proposer, balancer: l.balancer,
	}
	for _, p := range l.Partitions.List() {
		l.countOwner(p, p.GetLatestEpoch().Owner)
		l.GetProgress(p).epochProgress.changedAt = p.EpochChangedAt
	}
	return l
}

// Decide adds failovers to the next command first, and then repair and balancing.
func (l *Planner) Decide() {
	l.balancer.placeFirstTime()
	l.Restorer.advanceLeaseDelay()
	l.shedder.relieveStragglersIfDue()
	l.Queue.drainDirty(l.reconciler.reconcilePartition)
	l.balancer.runRoundIfDue()
	l.Models.model = nil
}

// PostponePlans keeps the plan of a partition that serves from beginning its epoch before deadline.
func (l *Planner) PostponePlans(deadline time.Duration) { l.reconciler.postponedUntil = deadline }

// The following methods implement part of state.Observer.

// OnCommandApplied schedules a round.
func (l *Planner) OnCommandApplied() { l.balancer.schedulePlanning(l.clock.Now()) }

// OnNodeAdded delays balancing.
func (l *Planner) OnNodeAdded() { l.balancer.joinedAt = l.clock.Now() }

// OnNodeChangeCommitted permits the next change of n.
func (l *Planner) OnNodeChangeCommitted(n *state.Node) { l.GetPlanning(n).IsProposed = false }

// OnPartitionChangeCommitted permits the next change of p.
func (l *Planner) OnPartitionChangeCommitted(p *state.Partition) {
	l.GetProgress(p).IsProposed = false
	l.Queue.MarkDirty(p)
}

// OnVersionChangeCommitted permits the next change of the cluster version.
func (l *Planner) OnVersionChangeCommitted() { l.Proposer.IsVersionProposed = false }

// OnRestoreCommitted permits the next change of the restore's state.
func (l *Planner) OnRestoreCommitted() { l.Restorer.isRestoreProposed = false }

// OnPartitionChanged makes the next decision include p.
func (l *Planner) OnPartitionChanged(p *state.Partition) {
	l.Queue.MarkDirty(p)
	l.countOwner(p, p.GetLatestEpoch().Owner)
}

// OnPlanChanged restarts the timeouts of the plan of p.
func (l *Planner) OnPlanChanged(p *state.Partition) {
	l.GetProgress(p).planProgress = progress{changedAt: l.clock.Now()}
	l.GetProgress(p).learnerCut.Stop()
	if learner := p.Plan.GetLearner(); learner != 0 {
		l.GetProgress(p).lastLearner = learner
	}
}

// OnEpochBegun restarts the timeout of the latest epoch of p.
func (l *Planner) OnEpochBegun(p *state.Partition) {
	l.GetProgress(p).epochProgress = progress{changedAt: p.EpochChangedAt}
}

// OnEpochActivated ends the attempts to replace the previous epoch of p.
func (l *Planner) OnEpochActivated(p *state.Partition) {
	current := l.GetProgress(p)
	if !slices.Contains(p.Info.Active.Members, current.MissingMember) {
		current.MissingMember = 0
	}
	if learner := l.FindNode(current.lastLearner); learner != nil && slices.Contains(p.Info.Active.Members, current.lastLearner) {
		l.GetPlanning(learner).transferFailureCount = 0
	}
	current.attempts, current.epochProgress = attempts{}, progress{changedAt: p.EpochChangedAt}
}

// OnChildAdded passes the progress of the epoch of parent on to child.
func (l *Planner) OnChildAdded(parent, child *state.Partition) {
	l.countOwner(parent, 0)
	l.GetProgress(child).epochProgress = l.GetProgress(parent).epochProgress
}
