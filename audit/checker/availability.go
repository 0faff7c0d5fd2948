package checker

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/audit/trace"
)

const failoverBound = 10 * time.Second

// getLongestGap returns the longest time from begin to end that overlaps none of periods, which it sorts.
func getLongestGap(periods []trace.Period, begin, end trace.Time) (longest trace.Time) {
	slices.SortFunc(periods, func(first, second trace.Period) int { return cmp.Compare(first.Begin, second.Begin) })
	for _, period := range periods {
		if period.Overlaps(begin, end) {
			longest, begin = max(longest, period.Begin-begin), period.End
		}
	}
	return max(longest, end-begin)
}

// checkAvailability requires an answer to every call within failoverBound. Each interface retries for longer than
// that, so a call that fails earlier is a violation too.
func (c *checker) checkAvailability() {
	batchKeys := map[uint64][]string{}
	for _, operation := range c.trace.Operations {
		if operation.BatchID != 0 {
			batchKeys[operation.BatchID] = append(batchKeys[operation.BatchID], operation.Request.Key)
		}
	}
	for _, operation := range c.trace.Operations {
		if operation.IsBounded && operation.Request.Kind != trace.Hold {
			c.checkWait(operation, append([]string{operation.Request.Key}, batchKeys[operation.BatchID]...))
		}
	}
}

// checkWait checks a call that returns once the partitions of all keys have answered.
func (c *checker) checkWait(operation *trace.Operation, keys []string) {
	exempt := c.getExemptions(operation.Call, operation.Return, operation.Gateway, keys...)
	exempt = append(exempt, c.getOverloads(operation.Call, operation.Return)...)
	if slices.ContainsFunc(c.episodes, func(episode trace.Episode) bool { return episode.Overlaps(operation.Call, operation.Return) }) {
		c.Counts["bounded calls in episodes"]++
	}
	mayBeBroken := c.mayHaveBrokenStream(operation)
	if len(exempt) > 0 || mayBeBroken {
		c.Counts["bounded calls with an exemption"]++
	}
	if mayBeBroken {
		return
	}
	wait := getLongestGap(exempt, operation.Call, operation.Return)
	if wait > c.LongestWait {
		c.LongestWait, c.LongestCall = wait, operation
	}
	switch {
	case wait > failoverBound:
		c.addViolation("failover-bound", fmt.Sprintf("a call waited for %v", wait), operation)
	case len(exempt) > 0 || c.followsEqualWrite(operation):
	case !operation.Result.Outcome.IsFinal():
		c.addViolation("failed-request", "a call failed although its partition had a quorum", operation)
	case operation.OverloadCount > 0 && !c.followsOverload(operation):
		c.addViolation("failed-request", "a call was rejected for overload although there was none", operation)
	}
}

// isPossibleRepetition reports whether operation has applied nothing, and is unknown because it could repeat another call.
func isPossibleRepetition(operation *trace.Operation) bool {
	return operation.Result.Outcome == trace.Unknown && strings.Contains(operation.Result.Error, "repetition of an equal write")
}

// followsEqualWrite reports whether operation is a possible repetition without an idempotency key, and the trace has an
// equal call that may have applied.
func (c *checker) followsEqualWrite(operation *trace.Operation) bool {
	const maxRepetitionAge = 30 * time.Second
	return isPossibleRepetition(operation) && operation.Request.IdempotencyKey == "" &&
		slices.ContainsFunc(c.trace.Operations, func(other *trace.Operation) bool {
			mayHaveApplied := other.Result.Outcome == trace.OK || other.Result.Outcome == trace.Unknown && !isPossibleRepetition(other)
			return mayHaveApplied && other.Call < operation.Return && operation.Call-other.Return < maxRepetitionAge &&
				reflect.DeepEqual(other.Request, operation.Request)
		})
}

// followsOverload reports whether operation began within recoveryTime of an overload.
func (c *checker) followsOverload(operation *trace.Operation) bool {
	return len(c.getOverloads(operation.Call-recoveryTime, operation.Call)) > 0
}
