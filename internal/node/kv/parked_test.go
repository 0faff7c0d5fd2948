package kv

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

func newRepeatedWatch(repeatCount uint32) *api.Request {
	request := newPrefixWatch("", 0)
	request.RepeatCount = repeatCount
	return request
}

func TestWatchIsRepeatedUpToItsLimit(t *testing.T) {
	for repeatCount, expectedCount := range map[uint32]int{0: 1, 2: 3, 1000: api.MaxRepeatCount + 1} {
		owner := newTestOwner(t)
		callID := owner.park(newRepeatedWatch(repeatCount))
		for index := range expectedCount {
			version := owner.put("key", "").Version
			response := owner.takeReady()[callID+uint64(index)*api.RepeatCallIDStep]
			requireEqual(t, "event count", len(response.GetEvents()), 1)
			requireEqual(t, "event's version", response.Events[0].Record.Version, version)
			requireEqual(t, "is_repeated", response.IsRepeated, index < expectedCount-1)
		}
		requireEqual(t, "parked count", owner.evaluator.parked.count, 0)
		requireEqual(t, "group count", len(owner.evaluator.parked.topics.groups), 0)
	}
}

func TestRepetitionEndsAtTheDeadlineOrAfterALargeResponse(t *testing.T) {
	for name, cause := range map[string]func(*testOwner){
		"deadline":             func(o *testOwner) { o.now = api.MaxWait },
		"deadline while ready": func(o *testOwner) { o.put("key", ""); o.now = api.MaxWait },
		"large response":       func(o *testOwner) { o.put("key", strings.Repeat("x", maxRepeatedBytes)) },
	} {
		owner := newTestOwner(t)
		callID := owner.park(newRepeatedWatch(api.MaxRepeatCount))
		owner.now += time.Second
		owner.put("key", "")
		requireEqual(t, name+": first is_repeated", owner.takeReady()[callID].IsRepeated, true)
		cause(owner)
		requireEqual(t, name+": second is_repeated", owner.takeReady()[callID+api.RepeatCallIDStep].IsRepeated, false)
		requireEqual(t, name+": parked count", owner.evaluator.parked.count, 0)
	}
}

func TestWatchersOfOneTopicShareOnlyEqualResponses(t *testing.T) {
	owner := newTestOwner(t)
	keysOnly, limited := newPrefixWatch("", 0), newPrefixWatch("", 0)
	keysOnly.KeysOnly, limited.Limit = true, 1
	keysOnlyID, plainID, limitedID := owner.park(keysOnly), owner.park(newPrefixWatch("", 0)), owner.park(limited)
	owner.put("first", "value")
	owner.put("second", "value")
	responses := owner.takeReady()
	requireEqual(t, "value with keys_only", string(responses[keysOnlyID].Events[0].Record.Value), "")
	requireEqual(t, "value", string(responses[plainID].Events[0].Record.Value), "value")
	requireEqual(t, "event count", len(responses[plainID].Events), 2)
	requireEqual(t, "event count with limit 1", len(responses[limitedID].Events), 1)
}

func TestWatchersOnOneConnectionAreAnsweredTogether(t *testing.T) {
	owner := newTestOwner(t)
	for _, connection := range []uint64{1, 2, 1, 2} {
		owner.evaluator.Evaluate(newPrefixWatch("", 0), new(api.Response), CallRef{Connection: connection}, owner.now, true)
	}
	owner.put("key", "")
	var connections []uint64
	owner.evaluator.TakeReady(owner.now, math.MaxInt, func(callRef CallRef, _ *api.Response, _ ids.LogIndex, _ ids.Version) {
		connections = append(connections, callRef.Connection)
	})
	requireEqual(t, "connections", fmt.Sprint(connections), "[1 1 2 2]")
}

func TestWokenWatcherKeepsItsEventBeyondTheHistoryLimit(t *testing.T) {
	owner := newTestOwner(t)
	owner.store.SetHistoryLimit(1000)
	callID := owner.park(newPrefixWatch("key", 0))
	owner.put("key", string(make([]byte, 10_000)))
	owner.now += historyGracePeriod
	owner.put("other", "")
	response := owner.takeReady()[callID]
	requireEqual(t, "status", response.Status, statusOK)
	requireEqual(t, "event count", len(response.Events), 1)

	owner.now += pinDuration - 1
	owner.put("other", "")
	requireEqual(t, "event count of a repeated poll", len(owner.call(newPrefixWatch("key", 0), statusOK).Events), 1)

	owner.now++
	owner.put("other", "")
	requireEqual(t, "the history is within its limit", owner.store.history.getMemoryBytes() <= 1000+historyBlockBytes, true)
}

func TestLargeEventForManyWatchersKeepsTheirEarlierCursorsValid(t *testing.T) {
	owner := newTestOwner(t)
	owner.store.SetHistoryLimit(64 << 10)
	for range 100 {
		owner.park(newPrefixWatch("key", 0))
	}
	owner.put("other", "")
	owner.now += time.Second
	owner.put("key", string(make([]byte, 256<<10)))
	owner.now += time.Second
	owner.put("other", "")
	requireEqual(t, "event count of a repeated poll", len(owner.call(newPrefixWatch("key", 0), statusOK).Events), 1)
}

func TestPollsForALargeEventExtendItsPinUpToALimit(t *testing.T) {
	owner := newTestOwner(t)
	for range 20 {
		owner.park(newPrefixWatch("key", 0))
	}
	pinnedAt := owner.now
	owner.put("key", string(make([]byte, api.MaxValueBytes)))
	for owner.takeReady(); owner.now < pinnedAt+maxPinDuration; owner.now += time.Second {
		owner.put("other", "")
		requireEqual(t, "event count", len(owner.call(newPrefixWatch("key", 0), statusOK).Events), 1)
	}
	owner.put("other", "")
	owner.call(newPrefixWatch("key", 0), api.Status_STATUS_HISTORY_LOST)
}

func TestPinBudgetDropsTheOldestEventsOfAllStores(t *testing.T) {
	const storeCount, eventCount, valueBytes, watcherCount = 3, 30, 1_000_000, 20
	var budget PinBudget
	var owners []*testOwner
	for index := range storeCount {
		owner := newTestOwner(t)
		owner.store.SetHistoryLimit(0)
		owner.now += time.Duration(storeCount-index) * time.Hour // Lease clocks have no common origin.
		for range watcherCount {
			owner.park(newPrefixWatch("key", 0))
		}
		for range eventCount {
			owner.put("key", string(make([]byte, valueBytes)))
		}
		owner.now += time.Duration(storeCount-index) * time.Second
		budget.AddStore(owner.store, owner.now)
		owners = append(owners, owner)
	}
	budget.TrimHistories()
	for index, expectedCount := range []int{maxPinnedBytes/valueBytes - 2*eventCount, eventCount, eventCount} {
		requireEqual(t, fmt.Sprint("event count of store ", index), owners[index].store.history.changes.blocks.Len(), expectedCount)
	}
}
