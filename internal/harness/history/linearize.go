package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// Porcupine's time is exponential in the number of concurrent steps, and its memory is quadratic in the number of steps.
// Groups beyond these bounds go to the version-ordered search. journal/history-checking.md has the measurements.
const (
	maxPorcupineSteps       = 256
	maxPorcupineConcurrency = 8
)

const endOfTime = time.Duration(math.MaxInt64)

// checkLinearizability reports a violation if no order of the steps satisfies both the model and real time.
func (c *groupChecker) checkLinearizability() {
	steps := dropImpliedReads(c.steps)
	keyCount := len(c.group.keys)
	// The two searches are independent. Porcupine's verdict stands; the other locates the operation at fault.
	usesPorcupine := len(steps) <= maxPorcupineSteps && getConcurrency(steps) <= maxPorcupineConcurrency
	if usesPorcupine && isLinearizableByPorcupine(steps, keyCount) {
		return
	}
	result := searchByVersion(steps, keyCount, c.options.SearchBudget)
	switch {
	case result.blocked == nil && usesPorcupine:
		c.addViolation(PromiseLinearizability, steps[0].operation, "no linearization exists")
	case result.blocked == nil:
	case result.isExhausted && !usesPorcupine:
		c.report.UndecidedKeys = append(c.report.UndecidedKeys, c.group.name)
	default:
		c.addViolation(PromiseLinearizability, result.blocked.operation, "no linearization explains %v", result.blocked.operation)
	}
}

// dropImpliedReads keeps, of all gets with one result, the first to end and the last to start.
// A version is current for one interval, so each other get overlaps that interval if these two do.
func dropImpliedReads(steps []step) []*step {
	type result struct {
		keyIndex int32
		record   Record
	}
	kept := make([]*step, 0, min(len(steps), 1024))
	extremes := map[result]*[2]*step{}
	var order []*[2]*step
	for index := range steps {
		s := &steps[index]
		if s.operation.Kind != KindGet || s.version == 0 {
			kept = append(kept, s)
			continue
		}
		key := result{s.actions[0].keyIndex, s.operation.Result}
		pair := extremes[key]
		if pair == nil {
			pair = &[2]*step{s, s}
			extremes[key], order = pair, append(order, pair)
		}
		if pair[1] = s; s.end < pair[0].end {
			pair[0] = s
		}
	}
	for _, pair := range order {
		kept = append(kept, slices.Compact(pair[:])...)
	}
	slices.SortStableFunc(kept, func(a, b *step) int { return cmp.Compare(a.start, b.start) })
	return kept
}

func (s *step) getLatestEffect() time.Duration {
	if s.isOptional {
		return endOfTime
	}
	return s.end
}

// getConcurrency returns the highest number of steps in progress at once. steps is sorted by start.
func getConcurrency(steps []*step) int {
	var ends []time.Duration
	highest := 0
	for _, s := range steps {
		ends = slices.DeleteFunc(ends, func(end time.Duration) bool { return end < s.start })
		ends = append(ends, s.getLatestEffect())
		highest = max(highest, len(ends))
	}
	return highest
}

// isLinearizableByPorcupine gives optional steps no end, so that one which never applied is linearized last.
func isLinearizableByPorcupine(steps []*step, keyCount int) bool {
	operations := make([]porcupine.Operation, len(steps))
	for index, s := range steps {
		operations[index] = porcupine.Operation{Input: s, Call: int64(s.start), Return: int64(s.getLatestEffect())}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init:  func() any { return make(groupState, keyCount) },
		Equal: func(a, b any) bool { return slices.Equal(a.(groupState), b.(groupState)) },
		Step: func(state, input, _ any) (bool, any) {
			s := input.(*step)
			if next, _ := state.(groupState).apply(s); next != nil {
				return true, next
			}
			return s.isOptional, state
		},
	}, operations)
}
