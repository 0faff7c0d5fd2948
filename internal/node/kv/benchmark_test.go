package kv

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

const (
	fleetLeaseCount = 600_000
	// fleetRenewalPeriod makes 120,000 renewals a second.
	fleetRenewalPeriod = time.Second / 120_000
	nodeHistoryBytes   = 32 << 20
)

// fleet is one node's stores under the main job: leases whose values change size at each renewal.
// Lease n is in store n % len(stores), with token n / len(stores) + 1.
type fleet struct {
	t          reporter
	stores     []*Store
	leaseCount int
	random     *rand.Rand
	now        time.Duration
	sequence   uint64
	key, value []byte
	request    api.Request
	response   api.Response
}

// shareHistory gives a new store the history of one of storeCount equally busy stores on a node.
func shareHistory(store *Store, storeCount int) {
	store.SetHistoryLimit(nodeHistoryBytes / storeCount)
	store.history.maxChangeBytes /= storeCount
	store.history.maxRenewalBytes /= storeCount
}

func newFleet(t reporter, storeCount, leaseCount int) *fleet {
	f := &fleet{t: t, leaseCount: leaseCount, random: rand.New(rand.NewPCG(1, 1)), key: []byte("lease/0000000000000000"), value: make([]byte, 2048)}
	for range storeCount {
		store := New(allHashes)
		shareHistory(store, max(storeCount, 16))
		store.NewEvaluator(0)
		f.stores = append(f.stores, store)
	}
	for lease := range leaseCount {
		f.now += fleetRenewalPeriod
		store := f.prepare(opAcquire, lease)
		f.request.Holder, f.request.TtlMs = []byte("worker-12345"), 3_600_000
		f.apply(store, f.evaluate(store))
	}
	return f
}

// prepare sets f.request to an operation on a lease, and returns its store.
func (f *fleet) prepare(operation api.Operation, lease int) *Store {
	for index, digits := 0, uint64(lease)*0x9e3779b97f4a7c15; index < 16; index, digits = index+1, digits>>4 {
		f.key[len("lease/")+index] = "0123456789abcdef"[digits&15]
	}
	store := f.stores[lease%len(f.stores)]
	f.sequence++
	f.request = api.Request{
		Operation: operation, Key: f.key, Value: f.value[:128+f.random.IntN(385)], HasValue: true,
		Token: uint64(lease/len(f.stores) + 1), Sequence: f.sequence, SeenVersion: uint64(store.version),
	}
	return store
}

func (f *fleet) evaluate(store *Store) []byte {
	f.response = api.Response{}
	decision := store.evaluator.Evaluate(&f.request, &f.response, CallRef{}, f.now, true)
	if f.response.Status != statusOK {
		f.t.Fatalf("%v: status %v, expected OK", f.request.Operation, f.response.Status)
	}
	return decision.Entry
}

func (f *fleet) apply(store *Store, entry []byte) {
	if entry == nil {
		return
	}
	if err := store.Apply(store.index+1, entry, f.now); err != nil {
		f.t.Fatalf("Apply: %v", err)
	}
}

func (f *fleet) getRandom() { f.evaluate(f.prepare(opGet, f.random.IntN(f.leaseCount))) }

func (f *fleet) renewRandom() {
	f.now += fleetRenewalPeriod
	store := f.prepare(opRenew, f.random.IntN(f.leaseCount))
	f.apply(store, f.evaluate(store))
	f.apply(store, store.evaluator.NextMaintenanceEntry(f.now, expiryBatchBytes))
}

func getHeapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapInuse)
}

// BenchmarkFleet measures uniformly random operations, including the construction of their requests.
func BenchmarkFleet(b *testing.B) {
	for _, storeCount := range []int{16, 512} {
		f := newFleet(b, storeCount, fleetLeaseCount)
		for f.now < api.OutcomeRetention+api.MaxSeenVersionAge+2*time.Second {
			f.renewRandom()
		}
		b.Run(fmt.Sprintf("stores=%d/get", storeCount), func(b *testing.B) {
			for b.Loop() {
				f.getRandom()
			}
		})
		b.Run(fmt.Sprintf("stores=%d/evaluate+apply", storeCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				f.renewRandom()
			}
			var liveBytes, tableBytes float64
			for _, store := range f.stores {
				liveBytes, tableBytes = liveBytes+float64(store.LiveBytes()), tableBytes+float64(store.table.MemoryBytes())
			}
			b.ReportMetric(liveBytes/1e6, "live-MB")
			b.ReportMetric(tableBytes/1e6, "table-MB")
			b.ReportMetric(getHeapBytes()/1e6, "heap-MB")
		})
	}
}

// BenchmarkRetrySearch measures the search for the outcome of a request that was never applied,
// among the 37,500 outcomes that one of 16 partitions stores in 5 s.
func BenchmarkRetrySearch(b *testing.B) {
	f := newFleet(b, 1, fleetLeaseCount/16)
	store := f.stores[0]
	for _, operation := range []api.Operation{opRenew, opResolve} {
		b.Run(operation.String(), func(b *testing.B) {
			f.prepare(operation, 0)
			for b.Loop() {
				store.outcomes.find([2]uint64{}, 1, store.evaluator.getSearchLimit(&f.request))
			}
		})
	}
}

// leaseCountOf40MB is the lease count of a 40 MB store.
const leaseCountOf40MB = 110_000

func BenchmarkSplit(b *testing.B) {
	source := newFleet(b, 1, leaseCountOf40MB).stores[0]
	for b.Loop() {
		b.StopTimer()
		store := copyStore(b, source, 0, allHashes, true)
		b.StartTimer()
		store.Split(childRanges[0], childRanges[1])
	}
}

func BenchmarkSnapshot(b *testing.B) {
	source := newFleet(b, 1, leaseCountOf40MB).stores[0]
	chunks := make([][]byte, 1000)
	b.Run("write", func(b *testing.B) {
		b.SetBytes(source.LiveBytes())
		for b.Loop() {
			for index, cursor := 0, source.NewCursor(); !cursor.IsClosed(); index++ {
				chunks[index], _ = cursor.Next(chunks[index], 256<<10, 0)
			}
		}
	})
	b.Run("load", func(b *testing.B) {
		b.SetBytes(source.LiveBytes())
		for b.Loop() {
			loader := NewLoader(allHashes, false)
			for _, chunk := range chunks {
				requireNoError(b, loader.Add(chunk, 0))
			}
		}
	})
}

func BenchmarkExpire150000(b *testing.B) {
	source := newFleet(b, 1, 150_000).stores[0]
	for b.Loop() {
		b.StopTimer()
		owner := takeOver(b, copyStore(b, source, 0, allHashes, true), 0)
		b.StartTimer()
		owner.advanceClock(time.Hour)
	}
}

func BenchmarkLockHandoff(b *testing.B) {
	for _, waiterCount := range []int{10, 1000, 100_000} {
		b.Run(fmt.Sprint("waiters=", waiterCount), func(b *testing.B) {
			f := newFleet(b, 1, 1)
			send := func(operation api.Operation) {
				store := f.prepare(operation, 0)
				f.request.Token, f.request.Value = 0, nil
				f.apply(store, f.evaluate(store))
			}
			for range waiterCount {
				send(opEnqueue)
			}
			for b.Loop() {
				send(opRevoke)
				send(opEnqueue)
			}
		})
	}
}

// BenchmarkParkedWatchers measures a renewal that wakes none of the watchers, of which half watch prefixes of 4 lengths.
func BenchmarkParkedWatchers(b *testing.B) {
	for _, watcherCount := range []int{0, 10_000} {
		b.Run(fmt.Sprint("watchers=", watcherCount), func(b *testing.B) {
			f := newFleet(b, 1, fleetLeaseCount/16)
			for index := range watcherCount {
				store := f.prepare(opWatch, 0)
				f.request.Key, f.request.IsPrefix = fmt.Append(nil, "other/", index), index%2 == 0
				f.request.AfterVersion, f.request.WaitMs = uint64(store.version), 1000
				f.evaluate(store)
			}
			for b.Loop() {
				f.renewRandom()
			}
		})
	}
}

// BenchmarkWake10000 measures parking 10,000 watchers of one key, and producing their responses to one write.
func BenchmarkWake10000(b *testing.B) {
	f := newFleet(b, 1, 1)
	for b.Loop() {
		for range 10_000 {
			store := f.prepare(opWatch, 0)
			f.request.AfterVersion, f.request.WaitMs = uint64(store.version), 1000
			f.evaluate(store)
		}
		f.renewRandom()
		f.stores[0].evaluator.TakeReady(f.now, math.MaxInt, func(CallRef, *api.Response, ids.LogIndex, ids.Version) {})
	}
}

func BenchmarkListPageOf100(b *testing.B) {
	for _, keyCount := range []int{100_000, 1_000_000} {
		f := newFleet(b, 1, keyCount)
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			for b.Loop() {
				store := f.prepare(opList, f.random.IntN(keyCount))
				f.request.Key, f.request.StartAfter, f.request.Limit = nil, f.key, 100
				f.evaluate(store)
			}
		})
	}
}

func BenchmarkNewStoreWithOneRecord(b *testing.B) {
	entry := newSampleOwner(b).log[0]
	b.ReportAllocs()
	for b.Loop() {
		if err := New(allHashes).Apply(1, entry, 0); err != nil {
			b.Fatal(err)
		}
	}
}
