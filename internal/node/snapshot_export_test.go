package node_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// newSnapshotList returns the request for the page after previous, which is nil for the first.
func newSnapshotList(previous *api.Response) *api.Request {
	return &api.Request{
		Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_SNAPSHOT, Limit: 1,
		AfterVersion: previous.GetVersion(), StartAfter: previous.GetNextStartAfter(),
	}
}

// putNumberedKeys gives the keys from "0" to keyCount-1 values of valueBytes.
func (c *cluster) putNumberedKeys(keyCount, valueBytes int) {
	for index := range keyCount {
		c.requireSuccess(c.machines[0], &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, index), Value: make([]byte, valueBytes)})
	}
}

func (m *machine) countTemporarySnapshots() int {
	names, err := m.disk.List()
	if err != nil {
		m.cluster.t.Fatal(err)
	}
	return len(slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, "snapshot-") || !strings.HasSuffix(name, ".tmp")
	}))
}

func TestConcurrentReadersOfSnapshotsEachSeeOneVersion(t *testing.T) {
	type reader struct {
		previous         *api.Response
		expected, listed map[string]string
	}
	c, random, state := newCluster(t), rand.New(rand.NewPCG(1, 2)), map[string]string{}
	c.checker.isDisabled = true // It knows no deletes.
	owner, readers, finishedCount := c.machines[0], make([]*reader, 4), 0
	for range 600 {
		key := fmt.Sprint("key", random.IntN(30))
		write := &api.Request{Operation: api.Operation_OPERATION_DELETE, Key: []byte(key), IdempotencyKey: fmt.Append(nil, random.Int())}
		if delete(state, key); random.IntN(3) > 0 {
			state[key] = fmt.Sprint(random.Int())
			write.Operation, write.Value = api.Operation_OPERATION_PUT, []byte(state[key])
		}
		write.SeenVersion = c.requireSuccess(owner, &api.Request{Operation: api.Operation_OPERATION_PROBE}).CommitVersion
		c.callOwner(owner, write)

		index := random.IntN(len(readers))
		if readers[index] == nil {
			readers[index] = &reader{expected: maps.Clone(state), listed: map[string]string{}}
		}
		r := readers[index]
		request := newSnapshotList(r.previous)
		request.Limit = 20
		page := c.requireSuccess(owner, request)
		if r.previous != nil && page.HasMore && random.IntN(4) == 0 {
			if repeated := c.requireSuccess(owner, request); len(repeated.Records) != len(page.Records) || !bytes.Equal(repeated.NextStartAfter, page.NextStartAfter) {
				t.Fatalf("the repeated page is {%v}, expected {%v}", repeated, page)
			}
		}
		for _, record := range page.Records {
			r.listed[string(record.Key)] += string(record.Value)
		}
		if r.previous = page; !page.HasMore {
			if readers[index], finishedCount = nil, finishedCount+1; !maps.Equal(r.listed, r.expected) {
				t.Fatalf("listed %v, expected %v", r.listed, r.expected)
			}
		}
	}
	if openCount := len(slices.DeleteFunc(readers, func(r *reader) bool { return r == nil })); finishedCount < 20 || owner.node.CountExports() != openCount {
		t.Errorf("%d readers have finished and %d snapshots are open, expected at least 20 and %d", finishedCount, owner.node.CountExports(), openCount)
	}
}

func TestBackupReadSurvivesOverwritesBeyondTheOwnersMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("replicates 68 MiB")
	}
	const keyCount = 68
	c := newCluster(t)
	owner := c.machines[0]
	c.putNumberedKeys(keyCount, api.MaxValueBytes)
	owner.node.SetMemoryQuota(1 << 20) // The replaced values exceed this and the exempt 64 MiB.
	page := c.requireSuccess(owner, newSnapshotList(nil))
	c.putNumberedKeys(keyCount, 0)
	c.settle(c.machines, settleDuration)
	valueBytes := map[string]int{}
	for ; ; page = c.requireSuccess(owner, newSnapshotList(page)) {
		for _, record := range page.Records {
			valueBytes[string(record.Key)] += len(record.Value)
		}
		if !page.HasMore {
			break
		}
	}
	sizes := slices.Compact(slices.Collect(maps.Values(valueBytes)))
	if len(valueBytes) != keyCount || !slices.Equal(sizes, []int{api.MaxValueBytes}) || owner.countTemporarySnapshots() != 0 {
		t.Errorf("%d keys with the sizes %v, and %d files remain, expected %d with %d and none",
			len(valueBytes), sizes, owner.countTemporarySnapshots(), keyCount, api.MaxValueBytes)
	}
}

func TestDroppedSnapshotLeavesNoFile(t *testing.T) {
	for name, drop := range map[string]func(*cluster){
		"timeout": func(c *cluster) { c.settle(c.machines, 31*time.Second) },
		"count": func(c *cluster) {
			for range 4 {
				c.requireSuccess(c.machines[0], newSnapshotList(nil))
			}
		},
		"epoch": func(c *cluster) {
			info := c.partitions.List()[0]
			c.beginEpoch(info, c.machines[0], c.listMembers(info), false)
			c.finishChange(info, c.machines)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			owner := c.machines[0]
			c.putNumberedKeys(5, api.MaxValueBytes)
			page := c.requireSuccess(owner, newSnapshotList(nil))
			c.putNumberedKeys(5, 1000)
			c.settle(c.machines, settleDuration)
			earlierCount := owner.countTemporarySnapshots()
			drop(c)
			status := c.callOwner(owner, newSnapshotList(page)).Status
			if count := owner.countTemporarySnapshots(); earlierCount != 1 || count != 0 || status != api.Status_STATUS_HISTORY_LOST {
				t.Errorf("%d and then %d files, and the status %v, expected 1, 0 and HISTORY_LOST", earlierCount, count, status)
			}
		})
	}
}
