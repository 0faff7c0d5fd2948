package loadgen

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
)

func TestClosedLoopWindowShrinksWithManyShards(t *testing.T) {
	for shardWorkerCount, expected := range map[int]int{40_000: 1024, 5000: 1024, 333: 68, 1: 4} {
		config := Config{Settings: Settings{WorkerCount: 40_000, RecordBytes: 2048}, Shard: Shard{Workers: Range{End: shardWorkerCount}}}
		if window := getClosedLoopWindow(&config); window != expected {
			t.Errorf("%d of 40,000 workers: window %d, expected %d", shardWorkerCount, window, expected)
		}
	}
}

func TestRecordsThatTheClientShedsAreSentAgain(t *testing.T) {
	store, wasShed := newFakeStore(), map[string]bool{}
	store.intercept = func(request *Request, _ *fakeRecord) (time.Duration, *client.Result, error) {
		if wasShed[request.Key] {
			return 0, nil, nil
		}
		wasShed[request.Key] = true
		return 0, &client.Result{}, client.ErrTooManyRequests
	}
	config := newTestConfig(store)
	config.Shard = config.GetWholeShard()
	if err := StoreRecords(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	if len(store.records) != config.RecordCount || store.version != uint64(config.RecordCount) {
		t.Errorf("%d writes of %d keys, expected %d of each", store.version, len(store.records), config.RecordCount)
	}
}

func TestFinalReadIsRepeatedAfterAFailure(t *testing.T) {
	for failureCount, isComplete := range map[int]bool{maxFinalReadRepeatCount: true, maxFinalReadRepeatCount + 1: false} {
		store, readCounts := newFakeStore(), map[string]int{}
		store.intercept = func(request *Request, _ *fakeRecord) (time.Duration, *client.Result, error) {
			// The load reads only leases.
			if request.Kind != history.KindGet || !strings.Contains(request.Key, "/record/") || readCounts[request.Key] == failureCount {
				return 0, nil, nil
			}
			readCounts[request.Key]++
			return 0, &client.Result{}, client.ErrUnavailable
		}
		measurement, report := runWithHistory(t, newTestConfig(store), 0)
		if (report.FinalReadKeyCount == report.WrittenKeyCount) != isComplete || (measurement.FirstError == "") != isComplete {
			t.Errorf("%d failures for each record: the final read covered %d of %d keys with error %q, expected completeness %v",
				failureCount, report.FinalReadKeyCount, report.WrittenKeyCount, measurement.FirstError, isComplete)
		}
	}
}
