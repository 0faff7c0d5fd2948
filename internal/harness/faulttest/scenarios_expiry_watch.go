package faulttest

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

const (
	// abandonedLeaseCount leases are acquired once in abandonInterval, and never renewed.
	abandonedLeaseCount = 50
	abandonInterval     = 50 * time.Millisecond
	abandonedLeaseTTL   = 2 * time.Second
)

// leaseTerm identifies one lease of a key.
type leaseTerm struct {
	key   string
	token uint64
}

// expiryWatcher is a scheduler that watches all keys without their renewals.
type expiryWatcher struct {
	name  string
	mutex sync.Mutex
	// expiredAt holds the arrival time of each expiry.
	expiredAt                     map[leaseTerm]time.Duration
	acquisitionCount, repeatCount int
	err                           error
}

func (r *run) startExpiryWatcher(name string, store *client.Client) *expiryWatcher {
	w := &expiryWatcher{name: name, expiredAt: map[leaseTerm]time.Duration{}}
	watcher, err := store.Watch(r.ctx, "", client.WatchOptions{Prefix: true, SkipRenewals: true})
	r.requireNoError(err)
	r.tasks.Go(func() {
		for err == nil {
			var events []client.Event
			events, err = watcher.Next(r.ctx)
			w.record(events, err, r.readClock())
		}
	})
	return w
}

func (w *expiryWatcher) record(events []client.Event, err error, now time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = err
	for _, event := range events {
		term := leaseTerm{event.Key, event.Token}
		switch _, isKnown := w.expiredAt[term]; {
		case event.Type == client.EventAcquire:
			w.acquisitionCount++
		case event.Type != client.EventExpire:
		case isKnown:
			w.repeatCount++
		default:
			w.expiredAt[term] = now
		}
	}
}

// compare returns the number of terms without an expiry, and the longest time from the end of a TTL to its event.
func (w *expiryWatcher) compare(acquiredAt map[leaseTerm]time.Duration) (missingCount int, maxDelay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for term, start := range acquiredAt {
		if end, hasExpired := w.expiredAt[term]; hasExpired {
			maxDelay = max(maxDelay, end-start-abandonedLeaseTTL)
		} else {
			missingCount++
		}
	}
	return missingCount, maxDelay
}

func (w *expiryWatcher) expectAll(r *run, acquiredAt map[leaseTerm]time.Duration, renewedLeaseCount int) {
	r.waitWithin(abandonedLeaseTTL+maxOutage, func() bool {
		missingCount, _ := w.compare(acquiredAt)
		return missingCount == 0
	})
	missingCount, maxDelay := w.compare(acquiredAt)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	r.expect(w.err == nil && missingCount == 0 && w.repeatCount == 0 && w.acquisitionCount >= renewedLeaseCount+len(acquiredAt),
		"the %s watch has the error %v and %d acquisitions, lacks %d expiries and repeats %d; expected %d acquisitions, and %d expiries once",
		w.name, w.err, w.acquisitionCount, missingCount, w.repeatCount, renewedLeaseCount+len(acquiredAt), len(acquiredAt))
	r.addDuration("max_expiry_delay_"+w.name, maxDelay)
}

// abandonLeases acquires leases until stop is called, which returns the time of each successful acquisition.
func (r *run) abandonLeases(store *client.Client) (stop func() map[leaseTerm]time.Duration) {
	ctx, cancel := context.WithCancel(r.ctx)
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	acquiredAt := map[leaseTerm]time.Duration{}
	acquire := func(key string) {
		// A failed acquisition promises no event.
		if result, err := store.AcquireLease(r.ctx, key, "host", abandonedLeaseTTL, nil); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			acquiredAt[leaseTerm{key, result.Token}] = r.readClock()
		}
	}
	tasks.Go(func() {
		for round := 0; ctx.Err() == nil; round++ {
			for index := range abandonedLeaseCount {
				tasks.Go(func() { acquire(fmt.Sprintf("abandoned/%d/%d", round, index)) })
			}
			sleepContext(ctx, abandonInterval)
		}
	})
	return func() map[leaseTerm]time.Duration {
		cancel()
		tasks.Wait()
		return acquiredAt
	}
}

func runWatchedZoneLoss(r *run) {
	const lostZone = "z1"
	s := newFleetSetup()
	s.NodeCount, s.ZoneCount, s.RackCount, s.PartitionCount = 6, 3, 3, widePartitionCount
	s.nodeCoreCount = min(len(r.Cores)*2/3, 12)
	f := r.startFleet(s)
	connect := func(config client.Config) *client.Client {
		config.Endpoints = r.cluster.ListEndpoints()
		store, err := client.New(config)
		r.requireNoError(err)
		return store
	}
	direct, relayed, holder := connect(client.Config{}), connect(client.Config{SingleConnection: true}), connect(client.Config{})
	defer direct.Close()
	defer relayed.Close()
	defer holder.Close()
	watchers := []*expiryWatcher{r.startExpiryWatcher("direct", direct), r.startExpiryWatcher("relayed", relayed)}
	spec := f.newJobSpec(chooseForm(r, 10_000.0, 120_000), 0)
	spec.workerCount = 200
	mainJob := f.startJob(spec)
	stopAbandoning := r.abandonLeases(holder)
	r.sleep(recoveryDelay)

	// Paused processes close no connection, as after a loss of power.
	lost := r.listProcesses(func(process localcluster.Process) bool { return process.Zone == lostZone })
	for _, id := range lost {
		r.pause(id)
	}
	r.sleep(f.ttl)
	r.kill(lost...)
	r.restart(lost...)
	r.waitForSuccess(settleTimeout, r.checkStatus)
	r.sleep(recoveryDelay)

	acquiredAt := stopAbandoning()
	for _, w := range watchers {
		w.expectAll(r, acquiredAt, spec.leaseCount)
	}
	mainJob.stop()
	r.addCount("renewed_lease_count", spec.leaseCount)
	r.addCount("expiry_count", len(acquiredAt))
	r.addFigure("renewals_per_second", mainJob.measure(mainJob.getPeriod()).Goodput)
}
