package kv

import "time"

// Starting a subscription suspends all shards, for a time that follows its work: the pairs of prefix and partition and the
// events that it examines, and notificationWork for each notification.
const (
	notificationWork = 8
	// maxNodeWork takes about a third of subscriptionBudgetPeriod.
	subscriptionBudgetPeriod = 100 * time.Millisecond
	maxNodeWork              = 1 << 20
	maxCallerWork            = maxNodeWork / 4
)

// subscriptionBudget bounds the work of starting subscriptions in each period, for the node and for each caller.
type subscriptionBudget struct {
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

func (b *subscriptionBudget) admit(callRef CallRef, now time.Duration) bool {
	if b.callerWork == nil || now-b.startedAt >= subscriptionBudgetPeriod {
		*b = subscriptionBudget{startedAt: now, callerWork: map[CallRef]int{}}
	}
	return b.nodeWork < maxNodeWork && b.callerWork[getCaller(callRef)] < maxCallerWork
}

// charge follows a successful admit.
func (b *subscriptionBudget) charge(callRef CallRef, work int) {
	b.nodeWork += work
	b.callerWork[getCaller(callRef)] += work
}
