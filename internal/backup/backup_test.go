package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/ids"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func execute(t *testing.T, store *client.Client, operations ...client.Operation) {
	t.Helper()
	for _, result := range store.Batch(t.Context(), operations...) {
		check(t, result.Err)
	}
}

func createAndOpen(t *testing.T, store fanout.Requester) *File {
	t.Helper()
	path := filepath.Join(t.TempDir(), "backup")
	summary, err := Create(t.Context(), store, path)
	check(t, err)
	file, err := Open(path)
	check(t, err)
	t.Cleanup(func() { file.Close() })
	if file.Summary != summary {
		t.Errorf("Open: summary %+v, expected %+v", file.Summary, summary)
	}
	return file
}

// listContent returns the records without what a restore changes.
func listContent(t *testing.T, store *client.Client) []client.Record {
	t.Helper()
	list, err := store.List(t.Context(), "", client.ListOptions{})
	check(t, err)
	for index := range list.Records {
		list.Records[index].Version, list.Records[index].Token = 0, min(list.Records[index].Token, 1)
	}
	return list.Records
}

func expectRestoredContent(t *testing.T, file *File, target *client.Client, expected []client.Record) {
	t.Helper()
	check(t, file.Restore(t.Context(), target, ids.GetVersionFloor(time.Now())))
	if restored := listContent(t, target); !reflect.DeepEqual(restored, expected) {
		t.Errorf("restored records %.20v, expected %.20v", restored, expected)
	}
}

// interceptor calls beforeRequest before it sends each request, and fails the request if that fails.
type interceptor struct {
	*client.Client
	beforeRequest func(*api.Request) error
}

func (i interceptor) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	if err := i.beforeRequest(request); err != nil {
		return nil, err
	}
	return i.Client.Do(ctx, request)
}

// startWithThreePages returns a cluster whose only partition has the pages {t}a..m1, {t}m2 and {t}z.
func startWithThreePages(t *testing.T) *epochkvtest.Cluster {
	cluster := epochkvtest.StartWithOptions(t, epochkvtest.Options{PartitionCount: 1})
	page := make([]byte, api.MaxValueBytes)
	execute(t, cluster.Client, client.OpPut("{t}a", []byte("old")), client.OpPut("{t}deleted", nil), client.OpPut("{t}m1", page),
		client.OpPut("{t}m2", page), client.OpPut("{t}z", []byte("old")), client.OpAcquire("{t}lease", "first", time.Hour, nil))
	return cluster
}

func TestChangesBetweenPagesAreRestoredWhole(t *testing.T) {
	source := startWithThreePages(t).Client
	var expected []client.Record
	file := createAndOpen(t, interceptor{source, func(request *api.Request) error {
		switch {
		case string(request.StartAfter) == "{t}m1":
			_, err := source.Commit(t.Context(), client.NewTransaction().
				Put("{t}a", []byte("new")).Put("{t}created", nil).Delete("{t}deleted").Put("{t}z", []byte("new")))
			check(t, err)
			execute(t, source, client.OpRevoke("{t}lease", client.Immediately()))
			execute(t, source, client.OpAcquire("{t}lease", "second", time.Minute, []byte("value")))
		case string(request.StartAfter) == "{t}m2":
			execute(t, source, client.OpPut("{t}b", nil))
			expected = listContent(t, source)
		case expected != nil:
			// This follows the last page, so neither half belongs in the backup.
			_, err := source.Commit(t.Context(), client.NewTransaction().Put("{t}a", []byte("late")).Put("{t}z", []byte("late")))
			check(t, err)
		}
		return nil
	}})
	expectRestoredContent(t, file, epochkvtest.Start(t).Client, expected)
}

func TestBackupSurvivesEventsBetweenPages(t *testing.T) {
	for name, disrupt := range map[string]func(*testing.T, *epochkvtest.Cluster){
		"split": func(t *testing.T, cluster *epochkvtest.Cluster) {
			_, err := admin.New(admin.Config{Endpoints: cluster.ListEndpoints()}).SplitPartition(t.Context(), 1, admin.Wait{})
			check(t, err)
		},
		"failover": func(_ *testing.T, cluster *epochkvtest.Cluster) {
			cluster.KillNode(cluster.GetOwner("{t}a"))
		},
		"lost history": func(t *testing.T, cluster *epochkvtest.Cluster) {
			check(t, raiseVersions(t.Context(), cluster.Client, 1000, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, isDisrupted := startWithThreePages(t), false
			for index := range 20 {
				execute(t, cluster.Client, client.OpPut(fmt.Sprintf("a \xff/%d", index), []byte{byte(index)}))
			}
			file := createAndOpen(t, interceptor{cluster.Client, func(request *api.Request) error {
				if request.StartAfter == nil || isDisrupted {
					return nil
				}
				isDisrupted = true
				execute(t, cluster.Client, client.OpPut("{t}a", []byte("new")))
				disrupt(t, cluster)
				return nil
			}})
			expectRestoredContent(t, file, epochkvtest.Start(t).Client, listContent(t, cluster.Client))
		})
	}
}

func TestFailedBackupKeepsThePreviousFile(t *testing.T) {
	directory, failure := t.TempDir(), errors.New("injected")
	path := filepath.Join(directory, "backup")
	check(t, os.WriteFile(path, []byte("previous"), 0o600))
	_, err := Create(t.Context(), interceptor{beforeRequest: func(*api.Request) error { return failure }}, path)
	content, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(directory); !errors.Is(err, failure) || string(content) != "previous" || len(entries) != 1 {
		t.Errorf("Create: error %v, content %q, files %v, expected %v and only the previous file", err, content, entries, failure)
	}
}

func TestInterruptedRestoreContinuesWithTheSameBackupOnly(t *testing.T) {
	source, target := epochkvtest.Start(t).Client, epochkvtest.Start(t).Client
	otherFile := createAndOpen(t, source)
	for index := range 2 * maxBatchBytes / api.MaxValueBytes {
		execute(t, source, client.OpPut(fmt.Sprint("key", index), make([]byte, api.MaxValueBytes)),
			client.OpAcquire(fmt.Sprint("lease", index), "holder", time.Hour, nil))
	}
	file := createAndOpen(t, source)

	interrupted := *file
	interrupted.footerOffset-- // The read of the last record fails.
	err := interrupted.Restore(t.Context(), target, ids.GetVersionFloor(time.Now()))
	if count := len(listContent(t, target)); !errors.Is(err, ErrIncomplete) || count < 2 || count > int(file.RecordCount) {
		t.Fatalf("interrupted Restore: error %v with %d records, expected a part of %d", err, count, file.RecordCount)
	}
	if err := otherFile.Restore(t.Context(), target, 1); !errors.Is(err, ErrNotEmpty) {
		t.Errorf("Restore of another backup: error %v, expected %v", err, ErrNotEmpty)
	}
	if _, err := Create(t.Context(), target, filepath.Join(t.TempDir(), "backup")); err == nil || !strings.Contains(err.Error(), "incomplete") {
		t.Errorf("Create of an incomplete restore: error %v, expected a rejection", err)
	}
	expectRestoredContent(t, file, target, listContent(t, source))
	if err := file.Restore(t.Context(), target, 1); !errors.Is(err, ErrNotEmpty) {
		t.Errorf("Restore after its completion: error %v, expected %v", err, ErrNotEmpty)
	}
}

func TestDamagedAndNewerFilesAreRejected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	w, err := createWriter(path)
	check(t, err)
	check(t, w.addRecord(&api.Record{Key: []byte("key"), Value: []byte("value"), Version: 3}))
	check(t, w.commit())
	intact, err := os.ReadFile(path)
	check(t, err)
	expectRejection := func(content []byte, expected error) {
		t.Helper()
		check(t, os.WriteFile(path, content, 0o600))
		if _, err := Open(path); !errors.Is(err, expected) {
			t.Errorf("Open of %x: error %v, expected %v", content, err, expected)
		}
	}
	for index := range intact {
		flipped := bytes.Clone(intact)
		flipped[index] ^= 0x10
		expectRejection(flipped, ErrDamaged)
		expectRejection(intact[:index], ErrDamaged)
	}
	expectRejection(slices.Concat(intact, intact), ErrDamaged)

	newer := bytes.Clone(intact[:len(intact)-sha256.Size])
	newer[len(magic)] = formatVersion + 1
	checksum := sha256.Sum256(newer)
	expectRejection(append(newer, checksum[:]...), ErrNewerFormat)
}
