package history

import (
	"fmt"
	"slices"
	"testing"
)

// newLateReadHistory has a rejection that either of two unknown writes explains. Only the last read, which returns lastValue,
// tells them apart, and before it come many ways to explain the rejections of other keys.
func newLateReadHistory(lastValue uint64) []Operation {
	newUnknownPut := func(key string, value uint64) Operation {
		return Operation{Key: key, Kind: KindPut, Value: value, Outcome: OutcomeUnknown}
	}
	newRejection := func(key string, version uint64) Operation {
		return Operation{Key: key, Kind: KindPut, IfAbsent: true, Outcome: OutcomeConditionFailed, Result: Record{Version: version}}
	}
	operations := []Operation{{Key: "{t}/", Kind: KindList, Detail: &Detail{}}, newUnknownPut(testKey, 10), newUnknownPut(testKey, 20), newRejection(testKey, 2)}
	for index := range uint64(24) {
		key := fmt.Sprintf("{t}/other%d", index)
		conditionalPut := newUnknownPut(key, 40)
		conditionalPut.IfAbsent = true
		operations = append(operations, newUnknownPut(key, 30), conditionalPut, newRejection(key, 3+index))
	}
	return schedule(append(operations, newGet(lastValue, 2))...)
}

func TestLateReadRevisesAnEarlyChoiceCheaply(t *testing.T) {
	if report := Check(newLateReadHistory(10), Options{SearchBudget: 100_000}); report.Err() != nil {
		t.Error(report.Err())
	}
}

func TestLateReadOfAnUnwrittenValueIsTheViolatingOperation(t *testing.T) {
	operations := newLateReadHistory(99)
	report := Check(slices.Clone(operations), Options{SearchBudget: 100_000})
	if expected := operations[len(operations)-1]; report.ViolationCount != 1 || report.Violations[0].ViolatingOperation != expected {
		t.Errorf("report %v, expected one violation by %v", report.Err(), expected)
	}
}
