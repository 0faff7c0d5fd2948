package kv

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestPendingMemoryIsBoundedByTheSizeOfTheEntries(t *testing.T) {
	key, value := []byte("lease"), make([]byte, api.MaxValueBytes)
	acquisition := &api.Request{Operation: opAcquire, Key: key, Value: value, IdempotencyKey: []byte("once"), Sequence: 1}
	for name, request := range map[string]*api.Request{
		"renewal":    {Operation: opRenew, Key: key, Token: 1},
		"refresh":    {Operation: opRefresh, Key: key, Ticket: 2},
		"repetition": acquisition.CloneVT(),
	} {
		owner := newTestOwner(t)
		owner.call(acquisition, statusOK)
		owner.call(&api.Request{Operation: opEnqueue, Key: key, Value: value}, statusOK)
		unchargedBytes := 0
		for index := range 10 {
			request.Sequence = 0
			_, decision := owner.submit(request)
			unchargedBytes -= len(decision.Entry)
			requireEqual(t, name+": the first entry omits the value", index > 0 || len(decision.Entry) < 100, true)
		}
		for _, encoded := range owner.evaluator.pending.encoded.items.Items() {
			unchargedBytes += len(encoded)
		}
		if unchargedBytes > 2*api.MaxValueBytes {
			t.Errorf("%s: the pending records exceed their entries by %d bytes, expected about one value", name, unchargedBytes)
		}
		owner.commit()
		requireEqual(t, name+": value length", len(owner.get("lease", statusOK).Value), len(value))
		owner.call(acquisition, statusOK)
	}
}
