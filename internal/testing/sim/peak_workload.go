package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

const (
	leasesPerWorker = 15
	// A handle renews at a random time in the second half of each renewalPeriod.
	renewalsPerWorkerSecond = leasesPerWorker / (0.75 * float64(renewalPeriod) / float64(time.Second))
	callsPerWorkerSecond    = renewalsPerWorkerSecond / (1 - mainJobReadShare)
	// workersPerScheduler is the ratio of the wide profile.
	workersPerScheduler = 100
	zipfExponent        = 0.99
	leaseKeyPrefix      = "lease/"
	// maxRecordedLeaseCount bounds the memory and the time for the history. It has every call on an even sample of the keys.
	maxRecordedLeaseCount = 4000
	reacquisitionDelay    = time.Second
)

// peakWorkload is the main job from light clients. Each has its own client core, connections and handshakes.
// Workers hold leases through self-renewing handles, and acquire a lost one again. Schedulers read in an open loop.
type peakWorkload struct {
	*simulation
	workers, schedulers []*client
	leases              []peakLease
	// cumulativeWeights is the distribution of the reads over leases.
	cumulativeWeights []float64
	statistics        callStatistics
	// lossCount counts the handles that have ended without their holder's request.
	lossCount int
	isStopped bool
	// confirmationStart is the time from which a write sets peakLease.confirmedAt.
	confirmationStart time.Duration
}

type peakLease struct {
	// handle is nil while the lease is not held.
	handle *clientcore.Lease
	// confirmedAt is the end of the first successful write since confirmationStart, if it is not below that.
	confirmedAt time.Duration
}

// newPeakWorkload adds the clients at clientSite. They send nothing until they are started.
func (s *simulation) newPeakWorkload(options peakOptions, workerCount int, clientSite *site) *peakWorkload {
	w := &peakWorkload{simulation: s, leases: make([]peakLease, workerCount*leasesPerWorker)}
	endpoints, nodes := listAddresses(s.nodes), slices.Clone(s.nodes)
	for range workerCount + (workerCount+workersPerScheduler-1)/workersPerScheduler {
		c := s.addClientWith(endpoints, options.hasSingleConnections)
		c.site, c.callObserver, c.initialNodes = clientSite, w, nodes
		c.usesHandshakes = true
		c.afterInput = func() {
			if c.paths == nil || !c.paths.UsesPackets() {
				c.session.CloseUnusedConnections()
			}
			c.scheduleTick()
		}
		w.workers = append(w.workers, c)
	}
	w.workers, w.schedulers = w.workers[:workerCount], w.workers[workerCount:]
	// The ranks of the full-size job fold onto fewer leases, so that the hottest keys keep their share of the reads.
	w.cumulativeWeights = make([]float64, len(w.leases))
	for rank := range int(float64(len(w.leases)) * max(options.slowdown, 1)) {
		w.cumulativeWeights[rank%len(w.leases)] += math.Pow(float64(rank+1), -zipfExponent)
	}
	for index := 1; index < len(w.leases); index++ {
		w.cumulativeWeights[index] += w.cumulativeWeights[index-1]
	}
	return w
}

func getLeaseKey(index int) []byte {
	return strconv.AppendInt([]byte(leaseKeyPrefix), int64(index), 10)
}

// startWorkers starts each worker at a random time within spread.
func (w *peakWorkload) startWorkers(spread time.Duration) {
	for first, worker := range w.workers {
		worker.runAfter(time.Duration(w.random.Int64N(int64(spread))), func() {
			for index := first; index < len(w.leases); index += len(w.workers) {
				w.acquireLease(worker, index)
			}
		})
	}
}

func (w *peakWorkload) acquireLease(worker *client, index int) {
	if w.isStopped {
		return
	}
	retry := func() { worker.runAfter(reacquisitionDelay, func() { w.acquireLease(worker, index) }) }
	options := clientcore.LeaseOptions{
		Key: getLeaseKey(index), Holder: []byte(worker.name), Value: fmt.Appendf(nil, "%*d", fleetValueBytes, w.now), TTL: api.DefaultTTL,
	}
	worker.session.Acquire(options, func(handle *clientcore.Lease, _ clientcore.Result) {
		if handle == nil {
			retry()
			return
		}
		acquiredAt := w.now
		w.leases[index].handle = handle
		handle.OnEnd = func(cause error) {
			if w.leases[index].handle = nil; w.isRecorded(index) {
				w.recorder.recordHold(worker, string(getLeaseKey(index)), handle, acquiredAt)
			}
			if !errors.Is(cause, clientcore.ErrClosed) {
				w.lossCount++
				retry()
			}
		}
		if w.isStopped {
			handle.Detach()
		}
	})
}

// startReads returns after it has started share of the main job's reads, as a Poisson process.
func (w *peakWorkload) startReads(share float64) {
	if share == 0 {
		return
	}
	interval := time.Duration(float64(time.Second) / (share * mainJobReadShare * callsPerWorkerSecond * float64(len(w.workers))))
	ignoreResult := clientcore.HandlerFunc(func(clientcore.Result) {})
	var startRead func()
	startRead = func() {
		if w.isStopped {
			return
		}
		w.schedule(w.drawDelay(interval), startRead)
		index, _ := slices.BinarySearch(w.cumulativeWeights, w.random.Float64()*w.cumulativeWeights[len(w.leases)-1])
		c, request := pick(w.random, w.schedulers...), &api.Request{Operation: api.Operation_OPERATION_GET, Key: getLeaseKey(index)}
		c.run(func() {
			c.session.Start(&clientcore.Call{Request: request, Timeout: fleetCallTimeout, Handler: ignoreResult})
		})
	}
	startRead()
}

// stop ends the reads and the renewals. It sends no release, so the leases expire.
func (w *peakWorkload) stop() {
	w.isStopped = true
	for index, lease := range w.leases {
		if lease.handle != nil {
			w.workers[index%len(w.workers)].run(lease.handle.Detach)
		}
	}
}

func (w *peakWorkload) isRecorded(index int) bool {
	stride := 1 + (len(w.leases)-1)/maxRecordedLeaseCount
	return index%stride == stride-1
}

func getCallKind(request *api.Request) (kind callKind, isMainJob bool) {
	switch request.Operation {
	case api.Operation_OPERATION_GET:
		return callRead, true
	case api.Operation_OPERATION_LEASE_RENEW:
		return callRenewal, true
	default:
		return callAcquisition, request.Operation == api.Operation_OPERATION_LEASE_ACQUIRE
	}
}

func (w *peakWorkload) observeStart(request *api.Request) {
	if _, isMainJob := getCallKind(request); isMainJob {
		w.statistics.getSlot(w.now).startCount++
	}
}

func (w *peakWorkload) observeResult(c *client, request *api.Request, result clientcore.Result, startedAt time.Duration) {
	if len(request.Key) == 0 {
		return // A probe or a query for routes.
	}
	index, err := strconv.Atoi(string(request.Key[len(leaseKeyPrefix):]))
	if err != nil {
		w.fail("%s has a result for the unknown key %q", c.name, request.Key)
	}
	if w.isRecorded(index) {
		w.recorder.recordCall(c, request, result)
	}
	kind, isMainJob := getCallKind(request)
	if isMainJob {
		w.statistics.recordEnd(kind, startedAt, w.now, result.Response != nil)
	}
	if lease := &w.leases[index]; isMainJob && kind != callRead && result.Err == nil && lease.confirmedAt < w.confirmationStart {
		lease.confirmedAt = w.now
	}
}

// getConfirmationTime returns the time from confirmationStart until each lease had been acquired or renewed.
// It omits the missingCount leases that have not been.
func (w *peakWorkload) getConfirmationTime() (duration time.Duration, missingCount int) {
	for _, lease := range w.leases {
		if duration = max(duration, lease.confirmedAt-w.confirmationStart); lease.confirmedAt < w.confirmationStart {
			missingCount++
		}
	}
	return duration, missingCount
}
