package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/node"
)

const (
	mainJobReadShare = 400.0 / 520
	renewalPeriod    = api.DefaultTTL / 4
	fleetCallTimeout = 15 * time.Second
	fleetValueBytes  = 128
)

// fleet is the main job as an open loop: light workers renew leases, and schedulers read them.
type fleet struct {
	*simulation
	workers, schedulers []*client
	leases              []*fleetLease
	// calls holds every call in the order of their starts.
	calls        []*fleetCall
	pendingCount int
}

type fleetLease struct {
	worker *client
	key    []byte
	token  uint64
	// validUntil is the worker's deadline. It no longer advances once it has passed.
	validUntil time.Duration
}

type fleetCall struct {
	start, end                    time.Duration
	isWrite, isSuccessful, isSent bool
}

// startFleet starts three nodes with default sizes and processors of the given speed, without load.
func (s *simulation) startFleet(speed float64) *fleet {
	s.config.partitionCount, s.config.workerCount = 6, 0
	s.config.nodeTuning = node.Tuning{SegmentBytes: 64 << 10, RecoveryWorkerCount: 1}
	s.startCluster()
	s.limitCPU(speed)
	return &fleet{simulation: s, workers: s.addFleetClients(150), schedulers: s.addFleetClients(15)}
}

func (s *simulation) addFleetClients(count int) (clients []*client) {
	for range count {
		clients = append(clients, s.addClientWith(listAddresses(s.nodes), false))
	}
	return clients
}

func (f *fleet) newLeaseValue() []byte { return fmt.Appendf(nil, "%*d", fleetValueBytes, len(f.calls)) }

func (f *fleet) startCall(c *client, lease *fleetLease, request *api.Request) {
	call := &fleetCall{start: f.now, isWrite: request.IsWrite()}
	f.calls, request.Key = append(f.calls, call), lease.key
	f.pendingCount++
	handler := clientcore.HandlerFunc(func(result clientcore.Result) {
		f.pendingCount--
		call.end, call.isSuccessful, call.isSent = f.now, result.Err == nil, result.FirstAttemptAt != 0
		if call.isWrite && call.isSuccessful && (lease.token == 0 || f.now < lease.validUntil) {
			lease.token = result.Response.Token
			lease.validUntil = max(lease.validUntil, call.start+clientcore.GetLeaseValidity(api.DefaultTTL))
		}
	})
	c.run(func() {
		c.session.Start(&clientcore.Call{Request: request, Timeout: fleetCallTimeout, Handler: handler})
	})
}

// startOpenLoop calls action at a random point of each of rate slots a second, until stop is called.
func (s *simulation) startOpenLoop(rate float64, action func()) (stop func()) {
	isStopped := rate == 0
	var startSlot func()
	startSlot = func() {
		if !isStopped {
			slot := float64(time.Second) / rate
			s.schedule(time.Duration(s.random.Float64()*slot), action)
			s.schedule(time.Duration(slot), startSlot)
		}
	}
	startSlot()
	return func() { isStopped = true }
}

// replaceLeases abandons the leases, and adds count that have yet to be acquired.
func (f *fleet) replaceLeases(count int) {
	f.leases = nil
	for index := range count {
		key := fmt.Appendf(nil, "fleet/%d/%d", len(f.calls), index)
		f.leases = append(f.leases, &fleetLease{worker: f.workers[index%len(f.workers)], key: key})
	}
}

// startRenewals renews the leases in turn. The first write of each acquires it.
func (f *fleet) startRenewals(rate float64) (stop func()) {
	count := 0
	return f.startOpenLoop(rate, func() {
		lease := f.leases[count%len(f.leases)]
		count++
		request := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Token: lease.token, HasValue: true}
		if lease.token == 0 {
			request = &api.Request{
				Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Holder: []byte(lease.worker.name),
				TtlMs: clientcore.GetTTLMilliseconds(api.DefaultTTL),
			}
		}
		request.Value = f.newLeaseValue()
		f.startCall(lease.worker, lease, request)
	})
}

func (f *fleet) startReads(rate float64, readers []*client) (stop func()) {
	return f.startOpenLoop(rate, func() {
		f.startCall(pick(f.random, readers...), pick(f.random, f.leases...), &api.Request{Operation: api.Operation_OPERATION_GET})
	})
}

// startMainJob returns once it has acquired as many leases as give each four renewals in a TTL.
func (f *fleet) startMainJob(rate, readShare float64) (stop func()) {
	renewalRate := rate * (1 - readShare)
	f.replaceLeases(int(renewalRate * renewalPeriod.Seconds()))
	stopRenewals := f.startRenewals(renewalRate)
	f.runFor(renewalPeriod + time.Second)
	stopReads := f.startReads(rate*readShare, f.schedulers)
	return func() {
		stopRenewals()
		stopReads()
		lostCount := len(filter(f.leases, func(lease *fleetLease) bool { return lease.validUntil <= f.now }))
		f.counters.add("fleet.lost_leases", uint64(lostCount))
		f.waitForCalls()
	}
}

func (f *fleet) waitForCalls() {
	f.waitUntil(2*fleetCallTimeout, "the fleet's last calls", func() bool { return f.pendingCount == 0 })
}

// fleetPeriod is a part of a fleet's run. Its figures are final once all its calls have ended.
type fleetPeriod struct {
	fleet      *fleet
	start, end time.Duration
	// calls holds those that started in the period. attempts counts the requests that clients sent in it, by operation.
	calls    []*fleetCall
	attempts Counters
}

func (f *fleet) runPeriod(duration time.Duration) fleetPeriod {
	start, callCount, counters := f.now, len(f.calls), maps.Clone(f.counters)
	f.runFor(duration)
	return fleetPeriod{f, start, f.now, f.calls[callCount:], f.counters.getIncreases(counters, "client.sent.OPERATION_")}
}

func (p fleetPeriod) getGoodput() float64 {
	answered := filter(p.fleet.calls, func(call *fleetCall) bool { return call.isSuccessful && call.end >= p.start && call.end < p.end })
	return float64(len(answered)) / (p.end - p.start).Seconds()
}

func (p fleetPeriod) hasFailure() bool {
	return slices.ContainsFunc(p.calls, func(call *fleetCall) bool { return !call.isSuccessful })
}

// getAttemptsPerCall counts only the calls that were sent, because one that its client has shed would hide the retries of another.
func (p fleetPeriod) getAttemptsPerCall() float64 {
	var sum uint64
	for _, count := range p.attempts {
		sum += count
	}
	return float64(sum) / float64(len(filter(p.calls, func(call *fleetCall) bool { return call.isSent })))
}

func (p fleetPeriod) getRenewalP99() time.Duration {
	return getP99(filter(p.calls, func(call *fleetCall) bool { return call.isWrite }))
}

func (p fleetPeriod) String() string {
	return fmt.Sprintf("goodput %.0f of %.0f, p99 %v, renewal p99 %v, %.2f attempts for each call: %v", p.getGoodput(),
		float64(len(p.calls))/(p.end-p.start).Seconds(), getP99(p.calls), p.getRenewalP99(), p.getAttemptsPerCall(), p.attempts)
}

// getP99 counts a failed call as one that has timed out.
func getP99(calls []*fleetCall) time.Duration {
	waits := slices.Repeat([]time.Duration{fleetCallTimeout}, len(calls))
	for index, call := range calls {
		if call.isSuccessful {
			waits[index] = call.end - call.start
		}
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100].Round(time.Microsecond)
}
