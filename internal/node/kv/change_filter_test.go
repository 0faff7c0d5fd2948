package kv

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestIdleWatchSurvivesAFailoverBesideLargeWrites(t *testing.T) {
	f := newTestFeed(t, 1)
	p := f.partitions[0]
	p.put("idle/unchanged", "")
	p.put("deleted/key", "")
	p.put("overwritten/key", "")
	cursor := uint64(p.store.version)
	p.call(&api.Request{Operation: opDelete, Key: []byte("deleted/key")}, statusOK)
	p.put("overwritten/key", "new")
	p.put("transient/key", "")
	p.call(&api.Request{Operation: opDelete, Key: []byte("transient/key")}, statusOK)
	p.overflowHistory(&api.Request{Operation: opPut, Key: []byte("busy")})
	p.resign()
	p.testOwner = takeOver(t, p.store, p.now)
	f.joinPartition(0)

	f.subscribe(&api.Positions{Partitions: []uint64{0}, Versions: []uint64{cursor}}, "idle/", "empty/", "deleted/", "overwritten/", "transient/")
	f.requireNews(0, fmt.Sprintf("prefix 3 in 0 after %d, prefix 2 in 0 after %[1]d, prefix 4 in 0 after %[1]d, 0 at %d", cursor, p.store.version))
	for _, prefix := range []string{"deleted/", "overwritten/", "transient/"} {
		p.call(newPrefixWatch(prefix, cursor), statusHistoryLost)
	}
	p.call(&api.Request{Operation: opWatch, Key: []byte("empty/key"), AfterVersion: cursor}, statusOK)
	parked := p.park(newPrefixWatch("idle/", cursor))
	p.put("idle/new", "")
	requireEqual(t, "event count", len(p.takeReady()[parked].Events), 1)
}

func TestIdleWatchGetsAnEventThatPrecedesItsReturnAfterAFailover(t *testing.T) {
	issue := xfail.Mark(t)
	owner := newTestOwner(t)
	watch := newPrefixWatch("idle/", owner.put("other", "").Version)
	owner.park(watch)
	owner.overflowHistory(&api.Request{Operation: opPut, Key: []byte("busy")})
	owner.resign() // The watcher gets no response, as in a crash.
	successor := takeOver(t, owner.store, owner.now)
	successor.put("idle/key", "")
	var response api.Response
	if successor.evaluator.Evaluate(watch, &response, CallRef{}, successor.now, true); len(response.Events) != 1 {
		issue.Errorf("the watch has status %v and %d events, expected 1 event", response.Status, len(response.Events))
	}
}

func TestWatchBeyondTheHistoryMissesNoEvent(t *testing.T) {
	keys := []string{"a", "ab", "abc", "b", "c", "d"}
	provenCount := 0
	for seed := range uint64(300) {
		owner, random := newTestOwner(t), rand.New(rand.NewPCG(seed, 0))
		owner.store.SetHistoryLimit(random.IntN(smallHistoryBytes))
		tokens, versions := map[string]uint64{}, map[string][]uint64{}
		for range 60 {
			key := keys[random.IntN(1+random.IntN(len(keys)))]
			request := &api.Request{Operation: opAcquire, Key: []byte(key), Value: make([]byte, 1000)}
			if tokens[key] != 0 {
				request = &api.Request{Operation: []api.Operation{opRelease, opPut, opRenew}[random.IntN(3)], Key: []byte(key), Token: tokens[key]}
			}
			response := owner.call(request, statusOK)
			tokens[key], versions[key], owner.now = response.Token, append(versions[key], response.Version), owner.now+100*time.Millisecond
		}
		store, hashes := owner.store, allHashes
		switch seed % 3 {
		case 1:
			store = copyStore(t, store, 0, allHashes, true)
		case 2:
			owner.resign()
			hashes.Last = math.MaxUint64 / 2
			store, _ = store.Split(hashes, routing.Range{First: hashes.Last + 1, Last: math.MaxUint64})
		}
		if store != owner.store {
			owner = takeOver(t, store, owner.now)
		}
		for after := range uint64(store.version) {
			for _, prefix := range keys {
				expectedCount := 0
				for key, keyVersions := range versions {
					for _, version := range keyVersions {
						if version > after && strings.HasPrefix(key, prefix) && hashes.Contains(routing.HashKey([]byte(key))) {
							expectedCount++
						}
					}
				}
				var response api.Response
				owner.evaluator.Evaluate(newPrefixWatch(prefix, after), &response, CallRef{}, owner.now, true)
				if response.Status == statusHistoryLost {
					continue
				}
				requireEqual(t, fmt.Sprintf("seed %d: event count of %q after %d", seed, prefix, after), len(response.Events), expectedCount)
				if after < uint64(store.history.changes.floor) {
					provenCount++
				}
			}
		}
	}
	requireEqual(t, "some watches were answered below the floor", provenCount > 0, true)
}
