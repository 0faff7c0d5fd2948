package kv

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

func TestValueWithAFlippedBitInMemoryIsNotServed(t *testing.T) {
	key := []byte("key")
	for _, valueBytes := range []int{10, 100_000} {
		for _, operation := range []api.Operation{opGet, api.Operation_OPERATION_LIST, api.Operation_OPERATION_LEASE_RENEW} {
			t.Run(fmt.Sprint(operation, "/", valueBytes), func(t *testing.T) {
				owner := newTestOwner(t)
				grant, _ := owner.submit(&api.Request{
					Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: key, Holder: key, TtlMs: 1000, Value: []byte(strings.Repeat("v", valueBytes)),
				})
				request := &api.Request{Operation: operation, Key: key}
				if request.IsWrite() {
					request.Token = grant.Token
				}
				owner.put("other", "commits the lease")
				_, encoded := owner.store.table.Find(records.Key{Name: key})
				encoded[len(encoded)-1] ^= 1
				defer func() {
					encoded[len(encoded)-1] ^= 1
					if err, _ := recover().(error); !errors.Is(err, records.ErrCorrupt) {
						t.Errorf("panic with %v, expected %v", err, records.ErrCorrupt)
					}
				}()
				owner.submit(request)
			})
		}
	}
}
