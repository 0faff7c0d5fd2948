package kv

import (
	"bytes"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestValueWithAFlippedBitInMemoryIsNotServed(t *testing.T) {
	const value = "written value"
	issue := xfail.Mark(t)
	owner := newTestOwner(t)
	key := []byte("key")
	owner.put(string(key), value)
	_, encoded := owner.store.table.Find(records.Key{Name: key})
	encoded[bytes.Index(encoded, []byte(value))] ^= 1
	if response, _ := owner.submit(&api.Request{Operation: opGet, Key: key}); response.Status == statusOK && string(response.Value) != value {
		issue.Errorf("Get(%q): value %q, expected %q or an error", key, response.Value, value)
	}
}
