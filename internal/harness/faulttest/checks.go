package faulttest

import (
	"fmt"
	"maps"
	"slices"

	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/harness/faulttest/report"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/routing"
)

// finalReaderName names the client that reads every key after the load.
const finalReaderName = "final reader"

// checkRecovery runs after every scenario. It requires that the cluster heals, and then reads all that it holds.
func (r *run) checkRecovery() {
	r.network.Heal(faultnet.Everyone)
	r.waitUntilHealthy()
	if r.fleet != nil {
		for _, j := range r.fleet.jobs {
			j.stop() // Each job ends with its own final read.
		}
		r.waitForSuccess(settleTimeout, r.compareCopies)
		return
	}
	r.load.stop()
	r.requireWatchersInSync()
	r.readEveryKey()
	r.waitForSuccess(settleTimeout, r.compareCopies)
	r.expect(r.load.lockGrantCount.Load() > 0, "no contender ever got the lock")
}

func (r *run) readEveryKey() {
	isWritten := map[string]bool{}
	r.recorder.visitOperations(func(o *recordedOperation) {
		// The history has no record of a lock's own writes.
		if o.Kind != history.KindHold {
			isWritten[o.Key] = true
		}
	})
	keys, reader := slices.Collect(maps.Keys(isWritten)), r.newCaller(finalReaderName)
	r.runConcurrently(len(keys), func(index int) {
		operation, _ := reader.call(newGetRequest(keys[index]), requestTimeout)
		r.require(operation.Outcome.IsAnswer(), "the final read had no answer: %v", operation)
	})
}

// compareCopies returns an error until each partition has exactly three copies, all at one index. Their hashes must then be equal.
func (r *run) compareCopies() error {
	copies := map[routing.Partition][]node.CopyView{}
	for _, id := range r.listNodes() {
		for _, view := range r.getChildState(id).Copies {
			copies[view.Partition] = append(copies[view.Partition], view)
		}
	}
	for partition, views := range copies {
		if len(views) != 3 || views[0].AppliedIndex != views[1].AppliedIndex || views[0].AppliedIndex != views[2].AppliedIndex {
			return fmt.Errorf("partition %d has the copies %+v, expected three at one index", partition, views)
		}
		if slices.ContainsFunc(views, func(view node.CopyView) bool { return view.IsSplitting }) {
			return fmt.Errorf("partition %d has the copies %+v, expected none that is splitting", partition, views)
		}
		for _, view := range views[1:] {
			r.require(view.StateHash == views[0].StateHash, "the copies of partition %d have different state hashes: %+v", partition, views)
		}
	}
	return nil
}

// checkHistory runs also after a failed scenario, because a broken promise often explains the failure.
func (r *run) checkHistory() {
	if r.fleet != nil {
		r.fleet.checkJobs()
	}
	if r.load == nil {
		return
	}
	r.load.stop()
	r.checkWaits()
	r.checkedOperations = r.recorder.listOperations()
	for _, w := range r.load.watchers {
		r.checkedOperations = append(r.checkedOperations, w.listOperations()...)
	}
	check := history.Check(r.checkedOperations, history.Options{})
	r.addCheck(&check, r.recorder.listIntervals())
}

// saveHistory writes the operations that checkHistory has checked to path, for "epochkv check".
func (r *run) saveHistory(path string) error {
	writer, err := history.Create(path)
	if err != nil {
		return err
	}
	writer.Append(r.checkedOperations...)
	return writer.Close()
}

func (r *run) addCheck(check *history.Report, intervals []report.Interval) {
	r.addCount("checked_operation_count", check.OperationCount)
	r.addLoadAverage()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.AddCheck(check)
	r.result.Intervals = intervals
}

// checkWaits expects that, outside the declared outages, each request of the load was answered within maxOutage.
func (r *run) checkWaits() {
	for _, class := range []struct {
		traffic
		name, prefix string
	}{{trafficNative, "Go client", ""}, {trafficGateway, "gateway", "gateway_"}} {
		samples := r.recorder.listSamples(class.traffic, wholeRun)
		total := summarize(samples)
		r.addCount(class.prefix+"request_count", total.RequestCount)
		r.addCount(class.prefix+"error_count", total.FailedCount)
		r.addCount(class.prefix+"unknown_count", total.UnknownCount)
		r.addDuration(class.prefix+"max_wait", total.Longest)
		bounded := summarize(r.recorder.discountOutages(samples))
		r.expect(bounded.RequestCount > 0, "no %s request was sent outside the outages", class.name)
		r.expectUnlessKnown(symptomSlowService, bounded.FailedCount+bounded.UnknownCount == 0 && bounded.Longest <= maxOutage,
			"%s requests outside the outages: %+v, expected an answer to each within %v; the first error was: %v",
			class.name, bounded, maxOutage, r.recorder.getFirstError())
	}
	r.addCount("lease_loss_count", int(r.load.leaseLossCount.Load()))
}
