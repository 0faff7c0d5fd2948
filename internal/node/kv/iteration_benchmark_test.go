package kv

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// iterationLength is the number of requests or entries that a node prefetches and then handles together.
const iterationLength = 32

// iterationCall is one request of an iteration, with its entry if it is a write.
type iterationCall struct {
	owner, replica    *Store
	request           api.Request
	key, value, entry []byte
}

// iterationDriver calls a fleet's stores and their replicas as a node does.
type iterationDriver struct {
	*fleet
	replicas   []*Store
	calls      [iterationLength]iterationCall
	prefetcher Prefetcher
	// durations holds each phase's time for one operation, in ns, in each iteration.
	durations map[string][]float64
}

func (d *iterationDriver) prepareIteration(operation api.Operation) {
	for index := range d.calls {
		call, lease := &d.calls[index], d.random.IntN(d.leaseCount)
		call.owner, call.replica = d.prepare(operation, lease), d.replicas[lease%len(d.replicas)]
		call.key = append(call.key[:0], d.key...)
		call.request = api.Request{
			Operation: operation, Key: call.key, Value: d.request.Value, HasValue: true,
			Token: d.request.Token, Sequence: d.request.Sequence, SeenVersion: d.request.SeenVersion,
		}
	}
}

func (d *iterationDriver) evaluateIteration() {
	for index := range d.calls {
		d.prefetcher.AddKey(d.calls[index].owner, d.calls[index].key)
	}
	d.prefetcher.Run()
	for index := range d.calls {
		call := &d.calls[index]
		d.response = api.Response{}
		decision := call.owner.evaluator.Evaluate(&call.request, &d.response, CallRef{}, d.now, true)
		call.entry, call.value = append(call.entry[:0], decision.Entry...), append(call.value[:0], d.response.Value...)
	}
}

func (d *iterationDriver) applyIteration(getStore func(*iterationCall) *Store) {
	for index := range d.calls {
		d.prefetcher.AddEntry(getStore(&d.calls[index]), d.calls[index].entry)
	}
	d.prefetcher.Run()
	for index := range d.calls {
		d.apply(getStore(&d.calls[index]), d.calls[index].entry)
	}
}

func (d *iterationDriver) timePhase(name string, run func()) {
	start := time.Now()
	run()
	d.durations[name] = append(d.durations[name], float64(time.Since(start))/iterationLength)
}

// runIterations runs an iteration of reads and an iteration of renewals.
func (d *iterationDriver) runIterations() {
	d.now += iterationLength * fleetRenewalPeriod
	d.prepareIteration(opGet)
	d.timePhase("read", d.evaluateIteration)
	d.prepareIteration(opRenew)
	d.timePhase("evaluate", d.evaluateIteration)
	d.timePhase("owner-apply", func() { d.applyIteration(func(call *iterationCall) *Store { return call.owner }) })
	d.timePhase("replica-apply", func() { d.applyIteration(func(call *iterationCall) *Store { return call.replica }) })
	d.timePhase("evict", func() {
		for index, store := range d.stores {
			entry := store.evaluator.NextMaintenanceEntry(d.now, expiryBatchBytes)
			d.apply(store, entry)
			d.apply(d.replicas[index], entry)
		}
	})
}

// reportDurations reports each phase's mean without the slowest thousandth of the iterations, which preemption dominates.
func (d *iterationDriver) reportDurations(b *testing.B) {
	for name, durations := range d.durations {
		slices.Sort(durations)
		kept, sum := durations[:len(durations)-len(durations)/1000], 0.0
		for _, duration := range kept {
			sum += duration
		}
		b.ReportMetric(sum/float64(len(kept)), name+"-ns")
	}
}

func (d *iterationDriver) resetDurations() {
	for name, durations := range d.durations {
		d.durations[name] = durations[:0]
	}
}

// BenchmarkIterations reports the time for one uniformly random operation on 600,000 leases, with prefetching.
func BenchmarkIterations(b *testing.B) {
	d := &iterationDriver{fleet: newFleet(b, 16, fleetLeaseCount), durations: map[string][]float64{}}
	for _, store := range d.stores {
		replica := copyStore(b, store, 0, allHashes, true)
		shareHistory(replica, len(d.stores))
		d.replicas = append(d.replicas, replica)
	}
	for end := d.now + api.OutcomeRetention + api.MaxSeenVersionAge + 3*time.Second; d.now < end; {
		d.runIterations()
	}
	b.Run("requests", func(b *testing.B) {
		d.resetDurations()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for b.Loop() {
			d.runIterations()
		}
		runtime.ReadMemStats(&after)
		d.reportDurations(b)
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(2*iterationLength*b.N), "heap-B/apply")
	})
	b.Run("cursor", func(b *testing.B) {
		var chunk []byte
		for b.Loop() {
			for _, store := range d.replicas {
				for cursor := store.NewCursor(); !cursor.IsClosed(); {
					chunk, _ = cursor.Next(chunk, 128<<10, d.now)
				}
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*fleetLeaseCount), "ns/record")
	})
}
