package kv

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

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
