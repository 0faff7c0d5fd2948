package history

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// Options configures a check. The zero value checks every key, with one clock and no bound on waits.
type Options struct {
	// ClockError is the largest difference between the clocks of two clients.
	ClockError time.Duration
	// MaxWait, if not 0, makes an operation that takes longer a violation.
	MaxWait time.Duration
	// SampleShare, if between 0 and 1, limits the linearizability search to that random share of the keys,
	// the busiest keys, and the keys with an unanswered operation or a change of epoch. The other checks cover every key.
	SampleShare float64
	// SampleSeed selects the random share.
	SampleSeed uint64
	// SearchBudget bounds the search for one key, after which the key is undecided. 0 means DefaultSearchBudget.
	SearchBudget int
}

const (
	// DefaultSearchBudget is a count of attempts to place a write with an unknown outcome, without progress in real time.
	DefaultSearchBudget = 200_000_000
	// busyOperationCount is the number of operations from which a key is in every sample.
	busyOperationCount = 1000
	// operationsPerWorker keeps a small history on the calling goroutine.
	operationsPerWorker = 50_000
)

// Check verifies operations, which may be in any order, against every promise.
// It panics if an operation is malformed, such as one that returns before its call.
func Check(operations []Operation, options Options) Report {
	for index := range operations {
		if err := operations[index].validate(); err != nil {
			panic("history: " + err.Error())
		}
	}
	return checkKeys(operations, options, func(string) bool { return true })
}

func checkKeys(operations []Operation, options Options, isIncluded func(key string) bool) Report {
	options.SearchBudget = cmp.Or(options.SearchBudget, DefaultSearchBudget)
	groups := buildGroups(operations, isIncluded)
	// The largest groups start first, so that the workers finish together.
	slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(len(b.operations), len(a.operations)) })
	reports := make([]Report, min(runtime.GOMAXPROCS(0), 1+len(operations)/operationsPerWorker))
	var takenCount atomic.Int64
	checkGroups := func(report *Report) {
		for index := takenCount.Add(1) - 1; index < int64(len(groups)); index = takenCount.Add(1) - 1 {
			checker := groupChecker{group: groups[index], options: &options, report: report}
			checker.check()
		}
	}
	var workers sync.WaitGroup
	for index := 1; index < len(reports); index++ {
		workers.Go(func() { checkGroups(&reports[index]) })
	}
	checkGroups(&reports[0])
	workers.Wait()
	var total Report
	for _, report := range reports {
		total.add(report)
	}
	return total
}

// groupChecker runs every check on one group, and adds the results to report.
type groupChecker struct {
	group   *group
	steps   []step
	options *Options
	report  *Report
}

func (c *groupChecker) check() {
	c.group.sortOperations()
	c.steps = buildSteps(c.group, c.options.ClockError)
	c.report.OperationCount += len(c.group.operations)
	c.report.KeyCount += len(c.group.keys)
	c.checkWaits()
	c.checkEpochs()
	if len(c.group.keys) == 0 {
		c.report.LinearizedOperationCount += len(c.group.operations)
		return
	}
	c.checkHolds()
	c.checkWatches()
	violationCount := c.report.ViolationCount
	c.checkVersions()
	c.checkFinalReads()
	if c.isSampled() {
		c.report.LinearizedOperationCount += len(c.group.operations)
		// A version violation already shows that no linearization exists.
		if c.report.ViolationCount == violationCount {
			c.checkLinearizability()
		}
	}
}

func (c *groupChecker) isSampled() bool {
	share, operations := c.options.SampleShare, c.group.operations
	return share <= 0 || share >= 1 || len(operations) >= busyOperationCount ||
		float64(xxh3.HashStringSeed(c.group.name, c.options.SampleSeed)) < share*math.MaxUint64 ||
		slices.ContainsFunc(operations, func(o *Operation) bool {
			return !o.Outcome.IsAnswer() || o.Epoch != 0 && o.Epoch != operations[0].Epoch
		})
}

func (c *groupChecker) checkWaits() {
	var slowest *Operation
	for _, o := range c.group.operations {
		if o.Outcome == OutcomeUnknown {
			c.report.UnknownCount++
		}
		if o.Kind != KindHold && o.Kind != KindEnqueue && (slowest == nil || o.Return-o.Call > slowest.Return-slowest.Call) {
			slowest = o
		}
	}
	if slowest == nil {
		return
	}
	wait := slowest.Return - slowest.Call
	c.report.LongestWait = max(c.report.LongestWait, wait)
	if c.options.MaxWait != 0 && wait > c.options.MaxWait {
		c.addViolation(PromiseWait, slowest, "%v took %v, more than %v", slowest, wait, c.options.MaxWait)
	}
}

// addViolation reports a violation together with the group's operations around violatingOperation.
func (c *groupChecker) addViolation(promise Promise, violatingOperation *Operation, format string, arguments ...any) {
	violation := Violation{Promise: promise, Key: c.group.name, Message: fmt.Sprintf(format, arguments...), ViolatingOperation: *violatingOperation}
	operations := c.group.operations
	end, _ := slices.BinarySearchFunc(operations, violatingOperation.Return, func(o *Operation, t time.Duration) int { return cmp.Compare(o.Call, t) })
	first := max(0, min(end-maxHistoryLength*3/4, len(operations)-maxHistoryLength))
	for _, o := range operations[first:min(first+maxHistoryLength, len(operations))] {
		violation.History = append(violation.History, *o)
	}
	c.report.add(Report{ViolationCount: 1, Violations: []Violation{violation}})
}
