package planner

import (
	"log/slog"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/ownership"
	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// flapMemory is the multiple of BalanceDelay after which an undisturbed node's flaps are forgotten.
const flapMemory = 4 << health.MaxFlapCount

// Counters counts the planner's decisions.
type Counters struct {
	Failovers, Supersessions, Plans, AbandonedPlans uint64
}

// planning is what the parts of the planner share: its inputs, which it only reads, and its own timers and counts.
type planning struct {
	*state.State
	health   *health.View
	clock    state.Clock
	policy   *policy.Policy
	logger   *slog.Logger
	counters *Counters

	nodePlannings state.NodeTable[NodePlanning]
	progresses    state.PartitionTable[PartitionProgress]
}

// NodePlanning is what the planner remembers of a node.
type NodePlanning struct {
	nodeLoad
	receiverHistory
	IsProposed bool
	// OwnerCount counts the partitions whose latest epoch, proposed ones included, the node owns.
	OwnerCount int
	// failedAt is the time of the last failover away from the node, and flapCount counts the recent earlier ones.
	hasFailed bool
	failedAt  time.Duration
	flapCount int
	// shedAt is the time at which it last had to hand over a share of its partitions.
	shedAt time.Duration
	// takesExcessAt is the time before which it owns no more than getPlannedOwnerCount for the sake of third copies.
	takesExcessAt time.Duration
}

// GetPlanning returns what the planner remembers of n.
func (c *planning) GetPlanning(n *state.Node) *NodePlanning { return c.nodePlannings.Get(n) }

// GetProgress returns what the planner remembers of p.
func (c *planning) GetProgress(p *state.Partition) *PartitionProgress { return c.progresses.Get(p) }

// AssessHealth returns what the reports show of p.
func (c *planning) AssessHealth(p *state.Partition) health.Partition {
	return c.health.AssessPartition(p, c.GetProgress(p).hasServed)
}

// PartitionProgress is what the planner remembers of a partition.
type PartitionProgress struct {
	IsProposed, isDirty, isTimed bool
	wakeAt                       time.Duration
	// proposedLearner is that of the proposed change, while IsProposed is set.
	proposedLearner uint32
	// countedOwner is the node whose OwnerCount includes the partition.
	countedOwner *state.Node

	attempts
	hashComparisons
	shedding shedding
	// epochProgress follows the owner of the latest epoch, and planProgress the owner's work on the plan.
	epochProgress, planProgress progress

	// MissingMember is a member that the serving owner has lacked since missingAt, or 0.
	MissingMember uint32
	missingAt     time.Duration
	// ExpectedReceiver is the node for which the drain of a member has waited in its last attempt, or 0.
	ExpectedReceiver uint32
	// memberReturn runs while the excluded member reports that it is current, and reaches the owner.
	memberReturn policy.Stopwatch
	// loadPinnedUntil ends the time after a handover for load in which balancing leaves the partition alone.
	loadPinnedUntil time.Duration
	// retryAt is the time before which no automatic plan follows an abandoned one.
	retryAt time.Duration
	// load and recentLoad are its owner's smoothed request rate, for splits and for handovers.
	load, recentLoad float64
	// hasReplicaReads is set while replicas serve a share of the reads, so that a handover would move little.
	hasReplicaReads bool
}

// attempts describes the efforts to replace the active epoch.
type attempts struct {
	// hasServed is set once the active epoch's owner has reported that it serves.
	hasServed bool
	// Suspicion runs while the owner has suspectedDefect, and a successor exists.
	Suspicion       policy.Stopwatch
	suspectedDefect ownership.Defects
	attemptCount    int
	// timeoutCount counts the epochs that have timed out although the reports showed no obstacle.
	timeoutCount int
	// lastLearner is that of the latest plan.
	lastLearner uint32
	// learnerCut runs while the present or the planned owner does not reach the learner.
	learnerCut policy.Stopwatch
	// hasStalled is set once a new owner was unable to fetch the log.
	hasStalled bool
}

// progress is the last observed state of an owner, and the time at which it changed.
type progress struct {
	phase     wire.OwnerPhase
	count     uint64
	changedAt time.Duration
}

func (p *progress) observe(report *wire.CopyReport, now time.Duration) {
	if report != nil && (report.OwnerPhase != p.phase || report.ProgressCount != p.count) {
		*p = progress{report.OwnerPhase, report.ProgressCount, now}
	}
}

// noteFailure delays the return of ownership to n, for twice as long each time that it fails again.
func (c *planning) noteFailure(n *state.Node) {
	now := c.clock.Now()
	switch quietTime := now - c.GetPlanning(n).failedAt; {
	case !c.GetPlanning(n).hasFailed || quietTime > flapMemory*c.policy.BalanceDelay:
		c.GetPlanning(n).flapCount = 0
	case quietTime > c.policy.BalanceDelay:
		c.GetPlanning(n).flapCount = min(c.GetPlanning(n).flapCount+1, health.MaxFlapCount)
	}
	c.GetPlanning(n).hasFailed, c.GetPlanning(n).failedAt = true, now
}

// IsSettling reports whether p has just changed, or reports about it are still to come.
func (c *planning) IsSettling(p *state.Partition) bool {
	return c.GetProgress(p).attemptCount < MaxImmediateAttempts &&
		c.clock.Now()-c.GetProgress(p).epochProgress.changedAt < c.policy.ChangeTimeout ||
		slices.ContainsFunc(p.GetLatestEpoch().Members, func(id uint32) bool { return c.health.IsAwaited(c.GetNode(id)) })
}

// countOwner moves p to the OwnerCount of owner, or out of every count if owner is 0.
func (c *planning) countOwner(p *state.Partition, owner uint32) {
	if c.GetProgress(p).countedOwner != nil {
		c.GetPlanning(c.GetProgress(p).countedOwner).OwnerCount--
	}
	if c.GetProgress(p).countedOwner = c.FindNode(owner); c.GetProgress(p).countedOwner != nil {
		c.GetPlanning(c.GetProgress(p).countedOwner).OwnerCount++
	}
}
