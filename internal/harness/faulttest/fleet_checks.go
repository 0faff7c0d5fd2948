package faulttest

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/harness/faulttest/report"
	"github.com/epochkv/epochkv/internal/harness/history"
)

const (
	// recoveryDelay is the time after the end of a fault from which the cluster must have recovered.
	recoveryDelay = 5 * time.Second
	// maxGeneratorLag bounds the p99 of the time from an operation's schedule to its start. Beyond it, the generator was the limit.
	maxGeneratorLag = 500 * time.Millisecond
)

// observePeriod lets the jobs run for the length of a baseline, and returns that period.
func (f *fleet) observePeriod() period {
	start := f.readClock()
	f.sleep(chooseForm(f.run, 2*time.Second, 5*time.Second))
	return period{start, f.readClock()}
}

// observeRecovery returns, once it has passed, the period that starts recoveryDelay after faultEnd.
func (f *fleet) observeRecovery(faultEnd time.Duration) period {
	f.sleep(faultEnd + recoveryDelay - f.readClock())
	return period{faultEnd + recoveryDelay, f.observePeriod().end}
}

// expectRecovery expects that j, which has ended, had full goodput in after, and at most twice the p99 of before.
// prefix starts the names of the figures.
func (f *fleet) expectRecovery(prefix string, j *job, before, after period) {
	earlier, later := j.measure(before), j.measure(after)
	maxP99, minGoodput := 2*earlier.P99, fullGoodputShare*j.rate
	if f.IsShort {
		// On a shared machine, one slow fsync decides the p99 of two seconds.
		maxP99, minGoodput = max(maxP99, maxSustainedP99), 0.75*j.rate
	}
	f.expectUnlessKnown(symptomSlowService, later.FailureCount == 0 && later.Goodput >= minGoodput && later.P99 <= maxP99,
		"%srecovery: the %s had %d failures, a goodput of %.0f and a p99 of %v, expected none, at least %.0f and at most %v",
		prefix, j.name, later.FailureCount, later.Goodput, later.P99, minGoodput, maxP99)
	f.addDuration(prefix+"p99_before", earlier.P99)
	f.addDuration(prefix+"p99_after", later.P99)
}

// checkJobs stops the jobs, and checks their answers, their leases and their histories.
func (f *fleet) checkJobs() {
	var historyPaths []string
	var leaseLossCount int64
	for _, j := range f.jobs {
		j.stop()
		f.expect(j.result.WrongCount == 0, "the %s had %d wrong answers: %s", j.name, j.result.WrongCount, j.result.FirstWrongAnswer)
		if j.isTrial {
			continue
		}
		f.expectUnlessKnown(symptomLeaseLoss, j.result.LeaseLossCount == 0, "the %s had %d losses among %d leases; its first error was: %s",
			j.name, j.result.LeaseLossCount, j.leaseCount, j.result.FirstError)
		historyPaths = append(historyPaths, j.getHistoryPath())
		leaseLossCount += j.result.LeaseLossCount
	}
	peakBytes := f.readNodeUsage().PeakRSSBytes
	f.addFigure("peak_node_memory_mb", float64(peakBytes)/1e6)
	f.addCount("lease_loss_count", int(leaseLossCount))
	check, err := history.CheckFiles(f.ctx, historyPaths, history.Options{}, &history.Progress{})
	f.requireNoError(err)
	f.addCheck(&check, f.listIntervals())
	f.expectCompleteFinalRead(&check)
	if f.peak == nil {
		f.checkOverloadLimits(peakBytes)
	}
}

// expectCompleteFinalRead has no exception for a known issue, because the durability of a key without a final read is unchecked.
func (r *run) expectCompleteFinalRead(check *history.Report) {
	r.expect(check.FinalReadKeyCount == check.WrittenKeyCount,
		"the final read covered %d of %d keys", check.FinalReadKeyCount, check.WrittenKeyCount)
}

// checkOverloadLimits checks the nodes' memory, and the lag of the jobs, which have ended.
func (f *fleet) checkOverloadLimits(peakBytes int64) {
	f.expect(peakBytes <= maxOverloadMemory, "a node used %d bytes, expected at most %d", peakBytes, maxOverloadMemory)
	var longestLag time.Duration
	for _, j := range f.jobs {
		if j.isTrial {
			continue
		}
		lag := time.Duration(j.result.Summarize().LagP99Ms * float64(time.Millisecond))
		f.expectUnlessKnown(symptomGeneratorLag, lag <= maxGeneratorLag || f.IsShort,
			"the generator of the %s was the limit: its lag had a p99 of %v", j.name, lag)
		longestLag = max(longestLag, lag)
	}
	f.addDuration("generator_lag_p99", longestLag)
}

// listIntervals returns each second of the first job that is no trial.
func (f *fleet) listIntervals() (intervals []report.Interval) {
	index := slices.IndexFunc(f.jobs, func(j *job) bool { return !j.isTrial })
	if index < 0 {
		return nil
	}
	whole := f.jobs[index].getPeriod()
	for start := whole.start; start+time.Second <= whole.end; start += time.Second {
		second := f.jobs[index].measure(period{start, start + time.Second})
		intervals = append(intervals, report.Interval{Start: start, Goodput: f.sumGoodput(period{start, start + time.Second}), Latency: report.Latency{
			RequestCount: int(second.OperationCount), FailedCount: int(second.FailureCount),
			Median: second.Median, P99: second.P99, Longest: second.MaxWait,
		}})
	}
	return intervals
}

// sumGoodput returns the goodput of all jobs, which must have ended.
func (f *fleet) sumGoodput(during period) (sum float64) {
	for _, j := range f.jobs {
		sum += j.measure(during).Goodput
	}
	return sum
}
