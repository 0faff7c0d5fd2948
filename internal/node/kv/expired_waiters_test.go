package kv

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

func TestLockSkipsAnyNumberOfExpiredWaiters(t *testing.T) {
	key := strings.Repeat("k", api.MaxKeyBytes)
	for name, request := range map[string]*api.Request{
		"expiry":        nil,
		"release":       {Operation: opRelease, Key: []byte(key), Token: 1},
		"keyed release": {Operation: opRelease, Key: []byte(key), Token: 1, IdempotencyKey: []byte("once")},
		"enqueue":       {Operation: opEnqueue, Key: []byte(key)},
		"transaction":   newTransaction(&api.TransactionOperation{Operation: opDelete, Key: []byte(key), Token: 1}),
	} {
		t.Run(name, func(t *testing.T) {
			owner := newTestOwner(t)
			for range 301 {
				owner.acquire(opEnqueue, key)
			}
			wait := &api.Request{Operation: opWait, Key: []byte(key), Ticket: owner.enqueue(key).Ticket}
			owner.now += time.Second
			if request == nil {
				owner.evaluator.due = append(owner.evaluator.due, owner.store.findLease(records.Key{Name: []byte(key)}, 1))
				owner.advanceClock(0)
			} else {
				for response, _ := owner.submit(request); response.Status != statusOK; response, _ = owner.submit(request) {
					requireEqual(t, "status", response.Status, api.Status_STATUS_OVERLOADED)
					request.IsRetry = true
				}
				owner.commit()
			}
			requireEqual(t, "the live waiter has the lock", owner.call(wait, statusOK).Token != 0, true)
			for _, entry := range owner.log {
				requireEqual(t, "an entry is bounded", len(entry) < 2*maxHandoffBytes, true)
			}
		})
	}
}
