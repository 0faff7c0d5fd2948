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
		for name, request := range map[string]*api.Request{
			"get":           {Operation: opGet, Key: key},
			"list":          {Operation: opList, Key: key},
			"snapshot list": {Operation: opList, ListKind: api.ListKind_LIST_KIND_SNAPSHOT},
			"transaction":   newTransaction(&api.TransactionOperation{Operation: opGet, Key: key}),
			"renewal":       {Operation: api.Operation_OPERATION_LEASE_RENEW, Key: key},
		} {
			t.Run(fmt.Sprint(name, "/", valueBytes), func(t *testing.T) {
				owner := newTestOwner(t)
				grant, _ := owner.submit(&api.Request{
					Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: key, Holder: key, TtlMs: 1000, Value: []byte(strings.Repeat("v", valueBytes)),
				})
				if request.Operation == api.Operation_OPERATION_LEASE_RENEW {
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
				if request.ListKind == api.ListKind_LIST_KIND_SNAPSHOT {
					owner.store.NewRecordCursor().Next(nil, maxPageBytes, 0)
				} else {
					owner.submit(request)
				}
			})
		}
	}
}
