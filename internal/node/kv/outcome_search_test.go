package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

func TestRetriesOfABurstTakeLinearTime(t *testing.T) {
	const writeCount = 2000
	owner := newTestOwner(t)
	requests := make([]*api.Request, 2*writeCount)
	for index := range requests {
		requests[index] = &api.Request{Operation: opPut, Key: fmt.Append(nil, index), IfAbsent: true, Sequence: uint64(index + 1)}
		if index < writeCount {
			owner.call(requests[index], statusOK)
		}
	}
	scannedCount := 0
	for index := range requests {
		request, earlierCount := requests[(index+writeCount)%len(requests)], owner.store.outcomes.scannedCount
		request.IsRetry = true
		requireEqual(t, "version", owner.call(request, statusOK).Version, request.Sequence)
		scannedCount += max(owner.store.outcomes.scannedCount-earlierCount, 0)
	}
	if limit := 2 * scansPerIndexing * len(requests); scannedCount > limit {
		t.Errorf("%d retries visited %d outcomes, expected at most %d", len(requests), scannedCount, limit)
	}
}

func TestSearchFindsExactlyTheStoredOutcomes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var table outcomeTable
	var version, evicted ids.Version
	for range 200_000 {
		switch choice := random.IntN(1000); {
		case choice < 20:
			version++
			table.add(outcome{routingHash: uint64(version), version: version}, nil)
		case choice < 21:
			evicted += ids.Version(random.Uint64N(uint64(version-evicted) + 1))
			table.evict(evicted)
		default:
			target := ids.Version(1 + random.Uint64N(uint64(version)+2))
			after := target - 1 - min(target-1, ids.Version(random.IntN(10)))
			_, isFound := table.find([2]uint64{0, uint64(target)}, after, target+ids.Version(random.IntN(10)))
			requireEqual(t, fmt.Sprintf("outcome %d of (%d, %d] is found", target, evicted, version), isFound, evicted < target && target <= version)
		}
	}
	table.evict(version)
	requireEqual(t, "index length", len(table.indexed), 0)
}
