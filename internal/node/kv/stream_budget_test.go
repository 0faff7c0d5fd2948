package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestAdditionsWithOldCursorsAreLimitedForEachCallerAndForTheNode(t *testing.T) {
	const partitionCount = 64
	f := newTestFeed(t, partitionCount)
	positions := &api.Positions{}
	for id := range uint64(partitionCount) {
		positions.Partitions, positions.Versions = append(positions.Partitions, id), append(positions.Versions, 1000)
	}
	change := &api.StreamChange{AdditionNumber: 1, Positions: []*api.Positions{positions}}
	for id := range uint64(api.MaxAddedWatches) {
		change.Watches = append(change.Watches, &api.StreamWatch{Id: id, Key: fmt.Append(nil, id), IsPrefix: true})
	}
	var callID uint64
	countAdmitted := func(scope uint64) (count int) {
		for connection := range uint64(20) {
			callID++
			if f.ChangeStream(change, CallRef{Scope: scope, Connection: connection, CallID: callID}, f.now, f.SendUpdate) == nil {
				count++
				f.takeUpdates(0)
			}
		}
		return count
	}
	requireEqual(t, "additions of one identity", countAdmitted(1), 2)
	requireEqual(t, "additions of another identity", countAdmitted(2), 2)
	requireEqual(t, "additions of many connections", countAdmitted(0), 4)
	f.now += streamBudgetPeriod
	requireEqual(t, "additions in the next period", countAdmitted(1), 2)
}

// All additions of a period are admitted before any of them has left its watches to polls.
func TestWorkAfterTheAdmissionOfAdditionsStaysWithinTheBudget(t *testing.T) {
	const pairCount, periodCount = 1 << 15, 1000
	for callerCount, maxWork := range map[int]int{1: maxCallerWork, 100: maxNodeWork} {
		var budget streamBudget
		totalWork := 0
		for period := range periodCount {
			var admitted []CallRef
			for index := range 100 {
				if caller := (CallRef{Scope: uint64(1 + index%callerCount)}); budget.admit(caller, time.Duration(period)*streamBudgetPeriod) {
					budget.charge(caller, pairCount)
					admitted = append(admitted, caller)
				}
			}
			for _, caller := range admitted {
				budget.charge(caller, fallbackWork*pairCount)
				totalWork += (1 + fallbackWork) * pairCount
			}
		}
		if meanWork := totalWork / periodCount; meanWork < maxWork*9/10 || meanWork > maxWork*11/10 {
			t.Errorf("callerCount %d: the mean work of a period is %d, expected about %d", callerCount, meanWork, maxWork)
		}
	}
}
