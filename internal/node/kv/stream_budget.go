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
// Most of that work is known only after the admission, so an excess counts toward the following periods.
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
		b.startPeriod(now)
	}
	return b.nodeWork < maxNodeWork && b.callerWork[getCaller(callRef)] < maxCallerWork
}

// startPeriod keeps the work that the elapsed periods do not cover.
func (b *streamBudget) startPeriod(now time.Duration) {
	periodCount := int64((now - b.startedAt) / streamBudgetPeriod)
	getExcess := func(work, maxWork int) int { return int(max(int64(work)-periodCount*int64(maxWork), 0)) }
	callerWork := map[CallRef]int{}
	for caller, work := range b.callerWork {
		if excess := getExcess(work, maxCallerWork); excess > 0 {
			callerWork[caller] = excess
		}
	}
	*b = streamBudget{startedAt: now, nodeWork: getExcess(b.nodeWork, maxNodeWork), callerWork: callerWork}
}

// charge follows a successful admit.
func (b *streamBudget) charge(callRef CallRef, work int) {
	b.nodeWork += work
	b.callerWork[getCaller(callRef)] += work
}
