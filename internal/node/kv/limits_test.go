package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

func TestRenewalsAndIdempotencyKeysGrowOnlyIntoTheReserve(t *testing.T) {
	owner := newTestOwner(t)
	renew := func(key string, token uint64, valueBytes int, expected api.Status) {
		t.Helper()
		owner.call(&api.Request{Operation: opRenew, Key: []byte(key), Token: token, HasValue: true, Value: make([]byte, valueBytes)}, expected)
	}
	deleteOnce := func(idempotencyKey string, expected api.Status) {
		t.Helper()
		owner.call(&api.Request{Operation: opDelete, Key: []byte("absent"), IdempotencyKey: []byte(idempotencyKey)}, expected)
	}
	first, second := owner.acquire(opAcquire, "first").Token, owner.acquire(opAcquire, "second").Token
	owner.isAtQuota = true
	deleteOnce("early", api.Status_STATUS_NOT_FOUND)
	renew("first", first, minReserveBytes, statusOK)

	renew("second", second, 1, statusQuotaExceeded)
	renew("second", second, 0, statusOK)
	deleteOnce("late", api.Status_STATUS_OVERLOADED)
	deleteOnce("early", api.Status_STATUS_NOT_FOUND)

	renew("first", first, 0, statusOK)
	renew("second", second, 1, statusOK)
}

func TestTakeReadyStopsAtItsByteLimit(t *testing.T) {
	owner := newTestOwner(t)
	for range 5 {
		owner.park(newPrefixWatch("key", 0))
	}
	owner.put("key", strings.Repeat("x", 1000))
	var counts []int
	for _, maxBytes := range []int{0, 1, 1500, 5000} {
		count := 0
		owner.evaluator.TakeReady(owner.now, maxBytes, func(CallRef, *api.Response, ids.LogIndex, ids.Version) { count++ })
		counts = append(counts, count)
	}
	requireEqual(t, "responses of each call", fmt.Sprint(counts), "[0 1 2 2]")
}
