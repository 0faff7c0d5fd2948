package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestEventsOutlastTheHistoryLimitForTheirRetention(t *testing.T) {
	owner := newTestOwner(t)
	owner.store.SetHistoryLimit(1000)
	owner.put("key", string(make([]byte, 10_000)))
	owner.now += HistoryRetention - 1
	owner.put("other", "")
	requireEqual(t, "event count", len(owner.call(newPrefixWatch("key", 0), statusOK).Events), 1)
	owner.now++
	owner.put("other", "")
	owner.call(newPrefixWatch("key", 0), statusHistoryLost)
	requireEqual(t, "the history is within its limit", owner.store.HistoryBytes() <= 1000+historyBlockBytes, true)
}

func TestHistoryLimiterShortensTheLongestLogs(t *testing.T) {
	const valueBytes, changeBytes = 100_000, 7_000_000
	var limiter HistoryLimiter
	var owners []*testOwner
	for index, eventCount := range []int{10, 50, 80} {
		owner := newTestOwner(t)
		owner.store.SetHistoryLimit(0)
		owner.now += time.Duration(index) * time.Hour // Lease clocks have no common origin.
		token := owner.acquire(opAcquire, "lease").Token
		for range eventCount {
			owner.put("key", string(make([]byte, valueBytes)))
			owner.call(&api.Request{Operation: opRenew, Key: []byte("lease"), Token: token, HasValue: true, Value: make([]byte, valueBytes)}, statusOK)
		}
		limiter.AddStore(owner.store, owner.now)
		owners = append(owners, owner)
	}
	limiter.Trim(changeBytes * 16 / (16 - recentRenewalSixteenths))
	for index, expected := range []string{"10 5", "29 5", "29 5"} {
		logs := &owners[index].store.history
		requireEqual(t, fmt.Sprint("counts of changes and renewals in store ", index),
			fmt.Sprint(logs.changes.totalBytes/valueBytes, logs.renewals.totalBytes/valueBytes), expected)
	}
}
