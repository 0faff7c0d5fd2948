package calls

import (
	"math/rand/v2"
	"testing"
)

func TestAttemptTableMatchesAMap(t *testing.T) {
	var table attemptTable
	var callIDs []uint64
	expected, random, lastID := map[uint64]*Call{}, rand.New(rand.NewPCG(1, 1)), uint64(0)
	for range 20_000 {
		// Random removals leave a few old calls, whose slots the IDs must skip.
		if index := random.IntN(100); index < len(callIDs) {
			table.remove(callIDs[index])
			delete(expected, callIDs[index])
			callIDs[index] = callIDs[len(callIDs)-1]
			callIDs = callIDs[:len(callIDs)-1]
		} else {
			lastID = table.findFreeID(lastID + 1)
			callIDs, expected[lastID] = append(callIDs, lastID), &Call{}
			table.add(lastID, expected[lastID])
		}
		callID := lastID - random.Uint64N(min(lastID, 500))
		expectEqual(t, "call", table.find(callID), expected[callID])
		expectEqual(t, "count", table.count, len(expected))
	}
	expectEqual(t, "listed count", len(table.list()), len(expected))
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
