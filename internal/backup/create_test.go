package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/ids"
)

func TestBackupToASymbolicLinkReplacesItsTarget(t *testing.T) {
	store := epochkvtest.Start(t).Client
	t.Chdir(t.TempDir())
	target := filepath.Join(t.TempDir(), "backup")
	check(t, os.Symlink(target, "link"))
	for _, path := range []string{"link", "-"} {
		if _, err := Create(t.Context(), store, path); err == nil {
			t.Errorf("Create(%q) without a target: no error, expected one", path)
		}
	}
	check(t, os.WriteFile(target, nil, 0o600))
	_, err := Create(t.Context(), store, "link")
	check(t, err)
	file, err := Open(target)
	check(t, err)
	check(t, file.Close())
}

func TestBackupFailsIfARestoreCompletesWhileItRuns(t *testing.T) {
	store := epochkvtest.Start(t).Client
	execute(t, store, client.OpPut(markerKey, nil))
	source := interceptor{store, func(request *api.Request) error {
		if request.Operation == api.Operation_OPERATION_LIST {
			_, _ = store.Delete(t.Context(), markerKey) // Only the first call finds it.
		}
		return nil
	}}
	if _, err := Create(t.Context(), source, filepath.Join(t.TempDir(), "backup")); !errors.Is(err, errIncompleteSource) {
		t.Errorf("Create: error %v, expected %v", err, errIncompleteSource)
	}
}

func TestBackupIsAtomicBesideWritesThatOutrunTheHistory(t *testing.T) {
	source := startWithThreePages(t).Client
	states, snapshotVersion := [][]client.Record{}, uint64(0)
	file := createAndOpen(t, interceptor{source, func(request *api.Request) error {
		isSecondSnapshotPage := request.ListKind == api.ListKind_LIST_KIND_SNAPSHOT && request.AfterVersion > snapshotVersion
		if string(request.StartAfter) != "{t}m1" && !isSecondSnapshotPage {
			return nil
		}
		snapshotVersion = request.AfterVersion
		states = append(states, listContent(t, source))
		value := fmt.Append(nil, len(states))
		for range 60 { // The history keeps up to 52 MiB of recent changes.
			execute(t, source, client.OpPut("{t}m2", append(make([]byte, api.MaxValueBytes-len(value)), value...)))
		}
		_, err := source.Commit(t.Context(), client.NewTransaction().Put("{t}a", value).Put("{t}z", value).
			Put(fmt.Sprint("{t}y", len(states)), nil).Delete(fmt.Sprint("{t}y", len(states)-1)))
		return err
	}})
	if len(states) < 2 {
		t.Fatal("the backup read the partition once, expected it to lose the history")
	}
	expectRestoredContent(t, file, epochkvtest.Start(t).Client, states[len(states)-1])
}

func TestRestoreWritesNothingOfAFileThatHasChangedSinceItsCheck(t *testing.T) {
	source := startWithThreePages(t).Client
	file := createAndOpen(t, source)
	content, err := os.ReadFile(file.file.Name())
	check(t, err)
	check(t, os.WriteFile(file.file.Name(), bytes.ReplaceAll(content, []byte("old"), []byte("new")), 0o600))
	target := epochkvtest.Start(t).Client
	if err := file.Restore(t.Context(), target, ids.GetVersionFloor(time.Now())); !errors.Is(err, ErrDamaged) {
		t.Fatalf("Restore: error %v, expected %v", err, ErrDamaged)
	}
	check(t, os.WriteFile(file.file.Name(), content, 0o600))
	expectRestoredContent(t, file, target, listContent(t, source))
}

func TestRestoreKeepsEveryIdempotencyKeyOfSeveralPages(t *testing.T) {
	source := epochkvtest.StartWithOptions(t, epochkvtest.Options{PartitionCount: 1}).Client
	var writes []client.Operation
	for index := range 9 {
		key := []string{"plain", "{tag}/a", "{tag}/b"}[index%3]
		writes = append(writes, client.OpPut(key, []byte("first"), client.WithIdempotencyKey(fmt.Sprint(index))))
	}
	execute(t, source, writes...)
	execute(t, source, client.OpDelete("plain"), client.OpDelete("{tag}/a"), client.OpDelete("{tag}/b"))
	file := createAndOpen(t, interceptor{source, func(request *api.Request) error {
		request.Limit = min(request.Limit, 2)
		return nil
	}})
	target := epochkvtest.Start(t).Client
	check(t, file.Restore(t.Context(), target, ids.GetVersionFloor(time.Now())))
	for index, result := range target.Batch(t.Context(), writes...) {
		if !errors.Is(result.Err, client.ErrUnknown) {
			t.Errorf("repetition %d: error %v, expected %v", index, result.Err, client.ErrUnknown)
		}
	}
	if restored := listContent(t, target); len(restored) > 0 {
		t.Errorf("records %v after the repetitions, expected none", restored)
	}
	execute(t, target, client.OpPut("plain", nil, client.WithIdempotencyKey("new")))
}

func TestBackupFailsIfARestoreHasBegun(t *testing.T) {
	store := epochkvtest.StartWithOptions(t, epochkvtest.Options{PartitionCount: 1}).Client
	path := filepath.Join(t.TempDir(), "backup")
	execute(t, store, client.OpAcquire(getLockKey("checksum"), "", time.Hour, nil))
	if _, err := Create(t.Context(), store, path); !errors.Is(err, errIncompleteSource) {
		t.Errorf("Create beside the lock: error %v, expected %v", err, errIncompleteSource)
	}
	execute(t, store, client.OpRevoke(getLockKey("checksum")))
	source := interceptor{store, func(request *api.Request) (err error) {
		if request.ListKind == api.ListKind_LIST_KIND_FENCES {
			_, err = store.Put(t.Context(), markerKey, nil)
		}
		return err
	}}
	if _, err := Create(t.Context(), source, path); !errors.Is(err, errIncompleteSource) {
		t.Errorf("Create with a late marker: error %v, expected %v", err, errIncompleteSource)
	}
}

func TestSnapshotHasTheValuesThatWereReplacedAheadOfItsReader(t *testing.T) {
	const keyCount = 12 // The owner writes the replaced records to its disk from 2 MiB on.
	source := epochkvtest.StartWithOptions(t, epochkvtest.Options{PartitionCount: 1}).Client
	putValues := func(value []byte) {
		for index := range keyCount {
			execute(t, source, client.OpPut(fmt.Sprint(index), value))
		}
	}
	oldValue := bytes.Repeat([]byte("o"), api.MaxValueBytes)
	putValues(oldValue)
	overwrite := sync.OnceFunc(func() { putValues([]byte("new")) })
	var image *partitionImage
	_, err := fanout.VisitPartitions(t.Context(), source, 1, func(send fanout.Sender) (err error) {
		image, err = readSnapshot(func(request *api.Request) (*api.Response, error) {
			defer overwrite()
			return send(request)
		})
		return err
	})
	check(t, err)
	for index := range keyCount {
		if value := image.records[fmt.Sprint(index)].GetValue(); !bytes.Equal(value, oldValue) {
			t.Errorf("key %d has %d bytes, expected its old value", index, len(value))
		}
	}
}

func TestRestoreOmitsTheSharedAndAttachedKeysOfAnEarlierCommand(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	w, err := createWriter(path)
	check(t, err)
	for _, record := range []*api.Record{
		{Key: []byte("plain")}, {Key: []byte("semaphore"), PermitCount: 4, HolderCount: 1},
		{Key: []byte("member"), SessionKey: []byte("host"), SessionToken: 3},
	} {
		check(t, w.addRecord(record))
	}
	check(t, w.commit())
	file, err := Open(path)
	check(t, err)
	defer file.Close()
	expectRestoredContent(t, file, epochkvtest.Start(t).Client, []client.Record{{Key: "plain"}})
}
