package faulttest

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/harness/faulttest/report"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// traffic is a class of requests whose waits are measured together.
type traffic uint8

const (
	// trafficScripted is the scenario's own requests, for which it has its own expectations.
	trafficScripted traffic = iota
	// trafficNative is the open-loop load.
	trafficNative
	// trafficGateway is the load's HTTP and gRPC requests, whose waits include the attempts on failed nodes.
	trafficGateway
)

// period is the time from start up to end.
type period struct{ start, end time.Duration }

var wholeRun = period{0, math.MaxInt64}

// sample is the timing of one request.
type sample struct {
	period
	outcome history.Outcome
}

// recorder holds the history of all clients. It is safe for concurrent use.
type recorder struct {
	origin time.Time

	mutex sync.Mutex
	// chunks holds the operations. One growing slice would block every client while it is copied.
	chunks [][]recordedOperation
	// outages holds the periods in which the scenario took away a quorum, or the clients' network.
	outages []period
	// firstError describes the first request of the load that had no answer.
	firstError error
}

type recordedOperation struct {
	history.Operation
	traffic traffic
}

func newRecorder() *recorder { return &recorder{origin: time.Now()} }

func (r *recorder) readClock() time.Duration { return time.Since(r.origin) }

// addOperation records operation. err is the client's error, if it has one.
func (r *recorder) addOperation(operation history.Operation, class traffic, err error) {
	const chunkLength = 4096
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.chunks) == 0 || len(r.chunks[len(r.chunks)-1]) == chunkLength {
		r.chunks = append(r.chunks, make([]recordedOperation, 0, chunkLength))
	}
	last := &r.chunks[len(r.chunks)-1]
	*last = append(*last, recordedOperation{operation, class})
	if class != trafficScripted && !operation.Outcome.IsAnswer() && r.firstError == nil {
		r.firstError = err
	}
}

// addHold records that a client relied on the lease with token during held.
func (r *recorder) addHold(clientID uint32, key string, token uint64, held period) {
	r.addOperation(history.Operation{
		Kind: history.KindHold, Key: key, Client: clientID, Token: token, Call: held.start, Return: max(held.start, held.end),
	}, trafficScripted, nil)
}

// addOutage records that no promise bounds the waits from start until now.
func (r *recorder) addOutage(start time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outages = append(r.outages, period{start, r.readClock()})
}

func (r *recorder) getFirstError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.firstError
}

func (r *recorder) visitOperations(visit func(*recordedOperation)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, chunk := range r.chunks {
		for index := range chunk {
			visit(&chunk[index])
		}
	}
}

func (r *recorder) listOperations() (operations []history.Operation) {
	r.visitOperations(func(o *recordedOperation) { operations = append(operations, o.Operation) })
	return operations
}

// listSamples returns the ended requests of class that were sent during sent.
func (r *recorder) listSamples(class traffic, sent period) (samples []sample) {
	r.visitOperations(func(o *recordedOperation) {
		if o.traffic == class && o.Call >= sent.start && o.Call < sent.end {
			samples = append(samples, sample{period{o.Call, o.Return}, o.Outcome})
		}
	})
	return samples
}

// measure summarizes the open-loop requests that were sent during sent. It omits those that have not ended.
func (r *recorder) measure(sent period) report.Latency {
	return summarize(r.listSamples(trafficNative, sent))
}

// discountOutages starts each wait that overlaps an outage at the end of that outage, and omits the requests that
// ended within one. The scenario's goroutine calls it.
func (r *recorder) discountOutages(samples []sample) []sample {
	for index := range samples {
		for _, outage := range r.outages {
			if s := &samples[index]; s.end >= outage.start {
				s.start = max(s.start, outage.end)
			}
		}
	}
	return slices.DeleteFunc(samples, func(s sample) bool { return s.start > s.end })
}

func summarize(samples []sample) report.Latency {
	summary := report.Latency{RequestCount: len(samples)}
	waits := make([]time.Duration, len(samples))
	for index, s := range samples {
		waits[index] = s.end - s.start
		if s.outcome == history.OutcomeUnknown {
			summary.UnknownCount++
		} else if !s.outcome.IsAnswer() {
			summary.FailedCount++
		}
	}
	summary.Median, summary.P99, summary.Longest = getQuantiles(waits)
	return summary
}

// getQuantiles sorts waits. It returns zeros if there are none.
func getQuantiles(waits []time.Duration) (median, p99, longest time.Duration) {
	if len(waits) == 0 {
		return 0, 0, 0
	}
	slices.Sort(waits)
	return waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1]
}

// listIntervals returns the time series of the open-loop requests.
func (r *recorder) listIntervals() (intervals []report.Interval) {
	const intervalCount = 400
	length := r.readClock() / intervalCount
	var buckets [intervalCount + 1][]sample
	for _, s := range r.listSamples(trafficNative, period{0, length * intervalCount}) {
		buckets[s.start/length] = append(buckets[s.start/length], s)
	}
	for index, samples := range buckets {
		if len(samples) > 0 {
			intervals = append(intervals, report.Interval{Start: time.Duration(index) * length, Latency: summarize(samples)})
		}
	}
	return intervals
}
