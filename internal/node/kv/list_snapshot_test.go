package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func newSnapshotList(previous *api.Response) *api.Request {
	return &api.Request{
		Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_SNAPSHOT, Limit: 3,
		AfterVersion: previous.GetVersion(), StartAfter: previous.GetNextStartAfter(),
	}
}

func TestSnapshotPagesShowOneVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	owner, state := newTestOwner(t), map[string]string{}
	change := func() {
		for range 10 {
			key := fmt.Sprint("key", random.IntN(30))
			if _, exists := state[key]; exists && random.IntN(2) == 0 {
				owner.call(&api.Request{Operation: api.Operation_OPERATION_DELETE, Key: []byte(key)}, api.Status_STATUS_OK)
				delete(state, key)
			} else {
				state[key] = fmt.Sprint(random.Int())
				owner.put(key, state[key])
			}
		}
	}
	for range 200 {
		change()
		expected, listed := maps.Clone(state), map[string]string{}
		for page := (*api.Response)(nil); page == nil || page.HasMore; change() {
			page = owner.call(newSnapshotList(page), api.Status_STATUS_OK)
			for _, record := range page.Records {
				listed[string(record.Key)] += string(record.Value)
			}
		}
		if !maps.Equal(listed, expected) {
			t.Fatalf("listed %v, expected %v", listed, expected)
		}
		requireEqual(t, "open snapshots", len(owner.evaluator.listSnapshots), 0)
	}
}

func TestSnapshotMemoryIsCountedAndReleased(t *testing.T) {
	for name, drop := range map[string]func(*testOwner){
		"timeout": func(owner *testOwner) { owner.advanceClock(listSnapshotTimeout) },
		"quota":   func(owner *testOwner) { owner.isAtQuota = true; owner.put("8", "") },
		"count": func(owner *testOwner) {
			for range maxListSnapshotCount {
				owner.call(newSnapshotList(nil), api.Status_STATUS_OK)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			owner, value := newTestOwner(t), string(make([]byte, 100_000))
			for index := range 10 {
				owner.put(fmt.Sprint(index), value)
			}
			page := owner.call(newSnapshotList(nil), api.Status_STATUS_OK)
			initialBytes := owner.store.RecordMemoryBytes()
			owner.put("9", value)
			requireEqual(t, "replaced value is counted", owner.store.RecordMemoryBytes() >= initialBytes+int64(len(value)), true)
			drop(owner)
			owner.call(newSnapshotList(page), api.Status_STATUS_HISTORY_LOST)
		})
	}
}

func TestSnapshotKeepsNoRecordOfAnEarlierPage(t *testing.T) {
	issue := xfail.Mark(t)
	owner, value := newTestOwner(t), string(make([]byte, 100_000))
	for index := range 10 {
		owner.put(fmt.Sprint(index), value)
	}
	page := owner.call(newSnapshotList(nil), api.Status_STATUS_OK)
	owner.call(newSnapshotList(page), api.Status_STATUS_OK)
	owner.put("0", value)
	if memoryBytes := owner.evaluator.getListSnapshotBytes(); memoryBytes >= len(value) {
		issue.Errorf("the snapshot counts %d bytes toward the quota, expected none for a record that was read", memoryBytes)
	}
}
