package replication

import (
	"testing"

	"github.com/epochkv/epochkv/internal/ids"
)

func TestOnlyAFollowerWithABoundedLagIsSteady(t *testing.T) {
	for storedCount, isExpected := range map[ids.LogIndex]bool{100: true, 75: false} {
		var record catchUp
		for interval := range ids.LogIndex(2 * steadyIntervalLimit) {
			record.endInterval(storedCount*interval, 100*(interval+1))
		}
		if isSteady := record.steadyIntervalCount >= steadyIntervalLimit; isSteady != isExpected {
			t.Errorf("%d of 100 entries stored in each interval: steady is %v, expected %v", storedCount, isSteady, isExpected)
		}
	}
}
