package kv

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// formatEvents returns the events of log in (after, through] whose keys are in hashes.
func formatEvents(log *eventLog, after, through ids.Version, hashes routing.Range) (events []string) {
	for reader := log.readAfter(after); reader.hasEvent() && reader.event.version <= through; reader.advance() {
		if hashes.Contains(routing.HashKey(records.DecodeKey(reader.event.encoded).Name)) {
			events = append(events, fmt.Sprint(reader.event))
		}
	}
	return events
}

// writeEachEventType adds events to all three logs.
func (o *testOwner) writeEachEventType(random *rand.Rand) {
	key, value := fmt.Sprint(random.IntN(50)), strings.Repeat("v", []int{0, 100, 2 * historyBlockBytes}[random.IntN(3)])
	o.put(key, value)
	lease := []byte("lease" + key)
	token := o.call(&api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: lease, Holder: lease, TtlMs: 60_000}, statusOK).Token
	o.call(&api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: lease, Token: token}, statusOK)
	o.call(&api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Key: lease, Token: token}, statusOK)
	o.now += time.Second
}

func TestSnapshotHasEveryEventThatItsSourceKeeps(t *testing.T) {
	checkSnapshotEvents(t, (*testOwner).disableRetention, t.Fatalf)
}

// A snapshot omits the recent events that its source retains beyond the limit.
func TestSnapshotHasTheEventsThatItsSourceRetainsBeyondItsLimit(t *testing.T) {
	checkSnapshotEvents(t, func(*testOwner) {}, xfail.Mark(t).Errorf)
}

// checkSnapshotEvents passes a loaded history that starts after its source's to reportShortHistory. Any gap fails t.
func checkSnapshotEvents(t *testing.T, configure func(*testOwner), reportShortHistory func(format string, arguments ...any)) {
	for seed := range uint64(200) {
		random, owner := rand.New(rand.NewPCG(seed, 0)), newTestOwner(t)
		owner.store.SetHistoryLimit([]int{20 << 10, 100 << 10, 8 << 20}[random.IntN(3)])
		configure(owner)
		for range random.IntN(100) {
			owner.writeEachEventType(random)
		}
		hashes, chunkBytes := []routing.Range{allHashes, childRanges[0]}[random.IntN(2)], 1+random.IntN(4000)
		cursor, loader := owner.store.NewCursor(), NewLoader(hashes, true)
		for !cursor.IsClosed() {
			chunk, _ := cursor.Next(nil, chunkBytes, owner.now)
			requireNoError(t, loader.Add(chunk, 0))
			for range random.IntN(3) {
				owner.writeEachEventType(random)
			}
		}
		loaded, err := loader.Finish()
		requireNoError(t, err)

		reference := New(allHashes)
		reference.SetHistoryLimit(1 << 30)
		owner.applyThrough(reference, loaded.AppliedIndex())
		for index, log := range loaded.history.getLogs() {
			if sourceFloor := owner.store.history.getLogs()[index].floor; log.floor > sourceFloor {
				reportShortHistory("seed %d, log %d: floor %d, expected at most the source's %d", seed, index, log.floor, sourceFloor)
			}
			actual := formatEvents(log, log.floor, math.MaxUint64, allHashes)
			if expected := formatEvents(reference.history.getLogs()[index], log.floor, loaded.version, hashes); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d, log %d: the %d events above %d differ from the expected %d", seed, index, len(actual), log.floor, len(expected))
			}
		}
	}
}

func TestSkippedHistoryLeavesNoGap(t *testing.T) {
	random, owner := rand.New(rand.NewPCG(1, 0)), newTestOwner(t)
	for range 10 {
		owner.writeEachEventType(random)
	}
	for skipIndex := range 60 {
		cursor, loader := owner.store.NewCursor(), NewLoader(allHashes, true)
		for index := 0; !cursor.IsClosed(); index++ {
			if index == skipIndex {
				cursor.SkipHistory()
			}
			chunk, _ := cursor.Next(nil, 1, owner.now)
			requireNoError(t, loader.Add(chunk, 0))
		}
		loaded, err := loader.Finish()
		requireNoError(t, err)
		eventCount := 0
		for index, log := range loaded.history.getLogs() {
			actual := formatEvents(log, 0, math.MaxUint64, allHashes)
			if expected := formatEvents(owner.store.history.getLogs()[index], log.floor, math.MaxUint64, allHashes); !slices.Equal(actual, expected) {
				t.Fatalf("skip at chunk %d, log %d: %d events above %d, expected %d", skipIndex, index, len(actual), log.floor, len(expected))
			}
			eventCount += len(actual)
		}
		if eventCount > skipIndex {
			t.Fatalf("skip at chunk %d: %d events, expected at most one for each earlier chunk", skipIndex, eventCount)
		}
	}
}

// loadFirstSnapshotFormat copies the store of owner through a snapshot of firstSnapshotFormat, which only old files have.
func loadFirstSnapshotFormat(t *testing.T, owner *testOwner) *Store {
	source := owner.store
	header := []byte{byte(itemHeader)}
	for _, field := range []uint64{
		firstSnapshotFormat, source.hashes.First, source.hashes.Last, uint64(source.index), uint64(source.version),
		uint64(source.evictionPoint), uint64(source.jumpVersion),
	} {
		header = binary.AppendUvarint(header, field)
	}
	cursor, loader := source.NewCursor(), NewLoader(source.hashes, false)
	cursor.saved.pop()
	cursor.history = historyCursor{}
	items, _ := cursor.Next(nil, 1<<20, owner.now)
	requireNoError(t, loader.Add(append(header, items...), 0))
	loaded, err := loader.Finish()
	requireNoError(t, err)
	return loaded
}

func TestFirstSnapshotFormatHasNoHistory(t *testing.T) {
	loaded := loadFirstSnapshotFormat(t, newSampleOwner(t))
	requireEqual(t, "floor", loaded.history.getFloor(true), loaded.version)
}

func TestSnapshotOmitsEventsBeyondTheHistoryLimit(t *testing.T) {
	const limitBytes = 100 << 10
	owner := newTestOwner(t)
	owner.store.SetHistoryLimit(limitBytes)
	for range 100 {
		owner.put("key", strings.Repeat("v", 10<<10))
	}
	history := &copyStore(t, owner.store, owner.now, allHashes, true).history
	requireEqual(t, "event count", len(formatEvents(&history.changes, 0, math.MaxUint64, allHashes)), 9)
	requireEqual(t, "floor", history.getFloor(true), owner.store.version-9)
}

func TestIdleLoadedStoreTrimsEachLogToItsOwnLimit(t *testing.T) {
	random, owner := rand.New(rand.NewPCG(1, 0)), newTestOwner(t)
	for range 100 {
		owner.writeEachEventType(random)
	}
	loaded := copyStore(t, owner.store, owner.now, allHashes, true)
	loaded.SetHistoryLimit(0)
	var limiter HistoryLimiter
	limiter.AddStore(loaded, owner.now+HistoryRetention)
	limiter.Trim(DefaultRecentHistoryBytes)
	requireEqual(t, "history bytes", loaded.HistoryBytes(), 0)
}
