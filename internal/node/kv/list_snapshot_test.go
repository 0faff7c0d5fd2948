package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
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
		"memory":  func(owner *testOwner) { owner.store.DropListSnapshots() },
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
			initialBytes := owner.store.ListSnapshotBytes()
			owner.put("9", value)
			requireEqual(t, "replaced value is counted", owner.store.ListSnapshotBytes() >= initialBytes+int64(len(value)), true)
			drop(owner)
			owner.call(newSnapshotList(page), api.Status_STATUS_HISTORY_LOST)
		})
	}
}

func TestSnapshotKeepsNoRecordOfAnEarlierPage(t *testing.T) {
	owner, value := newTestOwner(t), string(make([]byte, 100_000))
	for index := range 10 {
		owner.put(fmt.Sprint(index), value)
	}
	first := owner.call(newSnapshotList(nil), api.Status_STATUS_OK)
	owner.put("1", value)
	second := owner.call(newSnapshotList(first), api.Status_STATUS_OK)
	owner.put("0", value)
	if memoryBytes := owner.store.ListSnapshotBytes(); memoryBytes >= int64(len(value)) {
		t.Errorf("the snapshot has %d bytes, expected none for a record that was read", memoryBytes)
	}

	owner.put("3", "")
	repeated := owner.call(newSnapshotList(first), api.Status_STATUS_OK)
	requireEqual(t, "version in the repeated page", repeated.Records[0].Version, second.Records[0].Version)
	owner.call(newSnapshotList(second), api.Status_STATUS_OK)
	owner.call(newSnapshotList(first), api.Status_STATUS_HISTORY_LOST)
}

func TestReadersOfOneVersionKeepTheirSnapshots(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		owner := newTestOwner(t)
		for index := range 10 {
			owner.put(fmt.Sprint(index), "old")
		}
		var pages []*api.Response
		for range maxListSnapshotCount {
			pages = append(pages, owner.call(newSnapshotList(nil), api.Status_STATUS_OK))
		}
		listedCount := len(pages) * len(pages[0].Records)
		for len(pages) > 0 {
			owner.put(fmt.Sprint(random.IntN(10)), "new")
			index := random.IntN(len(pages))
			pages[index] = owner.call(newSnapshotList(pages[index]), api.Status_STATUS_OK)
			listedCount += len(pages[index].Records)
			pages = slices.DeleteFunc(pages, func(page *api.Response) bool { return !page.HasMore })
		}
		requireEqual(t, "count of listed records", listedCount, 10*maxListSnapshotCount)
	}
}
