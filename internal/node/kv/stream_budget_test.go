package kv

import (
	"testing"
	"time"
)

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
