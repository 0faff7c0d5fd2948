package kv

import "time"

// Adding watches to a stream suspends all shards, for a time that follows its work: the pairs of watch and partition and the
// events that it examines, catchUpWork for each pair whose events it reads, and fallbackWork for each that it leaves to polls.
const (
	catchUpWork  = 128
	fallbackWork = 8
	// maxNodeWork takes about a third of streamBudgetPeriod.
	streamBudgetPeriod = 100 * time.Millisecond
	maxNodeWork        = 1 << 20
	maxCallerWork      = maxNodeWork / 4
)

// streamBudget bounds the work of adding watches in each period, for the node and for each caller.
type streamBudget struct {
	startedAt  time.Duration
	nodeWork   int
	callerWork map[CallRef]int
}

// getCaller returns the identity of callRef, or without one its connection.
func getCaller(callRef CallRef) CallRef {
	if callRef.Scope != 0 {
		return CallRef{Scope: callRef.Scope}
	}
	return CallRef{Connection: callRef.Connection, Via: callRef.Via, ViaIncarnation: callRef.ViaIncarnation}
}

func (b *streamBudget) admit(callRef CallRef, now time.Duration) bool {
	if b.callerWork == nil || now-b.startedAt >= streamBudgetPeriod {
		*b = streamBudget{startedAt: now, callerWork: map[CallRef]int{}}
	}
	return b.nodeWork < maxNodeWork && b.callerWork[getCaller(callRef)] < maxCallerWork
}

// charge follows a successful admit.
func (b *streamBudget) charge(callRef CallRef, work int) {
	b.nodeWork += work
	b.callerWork[getCaller(callRef)] += work
}
