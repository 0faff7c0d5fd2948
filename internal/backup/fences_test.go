package backup

import (
	"errors"
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func expectFormatVersion(t *testing.T, file *File, expected byte) {
	t.Helper()
	header := make([]byte, headerBytes)
	_, err := file.file.ReadAt(header, 0)
	if err != nil || header[len(magic)] != expected {
		t.Errorf("header %q, error %v, expected format version %d", header, err, expected)
	}
}

func TestFencesOfAbsentKeysAreRestored(t *testing.T) {
	t.Parallel()
	source, target := epochkvtest.Start(t).Client, epochkvtest.Start(t).Client
	check(t, raiseVersions(t.Context(), source, 1000, 0))
	lease, err := source.AcquireLease(t.Context(), "leader", "a", 0, nil)
	check(t, err)
	execute(t, source, client.OpRelease("leader", lease.Token), client.OpPut("{t}0/0", nil))
	expectFormatVersion(t, createAndOpen(t, source), fencelessFormatVersion)

	var keys []string
	for batchIndex := range 11 { // The fences fill more than one page.
		transaction := client.NewTransaction()
		for index := range 100 {
			keys = append(keys, fmt.Sprintf("{t}%d/%d", batchIndex, index))
			transaction.IfFence(keys[len(keys)-1], "leader", lease.Token)
		}
		_, err = source.Commit(t.Context(), transaction)
		check(t, err)
	}
	file := createAndOpen(t, source)
	expectFormatVersion(t, file, fenceFormatVersion)
	expectRestoredContent(t, file, target, listContent(t, source))
	for _, key := range keys {
		_, err = target.Commit(t.Context(), client.NewTransaction().IfFence(key, "leader", lease.Token-1))
		if !errors.Is(err, client.ErrConditionFailed) {
			t.Fatalf("lower token for key %q: error %v, expected ErrConditionFailed", key, err)
		}
	}
	successor, err := target.TryLock(t.Context(), "leader", client.LeaseOptions{})
	check(t, err)
	_, err = successor.PutFenced(t.Context(), keys[0], nil)
	check(t, err)
}
