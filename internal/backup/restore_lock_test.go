package backup

import (
	"context"
	"encoding/hex"
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestOnlyTheRestoreWithTheLockWrites(t *testing.T) {
	source, target := epochkvtest.Start(t).Client, epochkvtest.Start(t).Client
	execute(t, source, client.OpPut("key", nil))
	file := createAndOpen(t, source)
	pausedLease, err := target.TryLock(t.Context(), getLockKey(hex.EncodeToString(file.checksum[:])), client.LeaseOptions{})
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := file.Restore(ctx, target, 1); err == nil {
		t.Fatal("Restore beside another: no error, expected a timeout")
	}

	check(t, pausedLease.Release(t.Context()))
	check(t, file.Restore(t.Context(), target, 1))
	execute(t, target, client.OpDelete("key"))
	err = file.writeRecords(t.Context(), leasedRequester{target, pausedLease})
	if records := listContent(t, target); !errors.Is(err, ErrIncomplete) || len(records) > 0 {
		t.Errorf("the resumed restore: error %v and records %v, expected %v and none", err, records, ErrIncomplete)
	}
}

func TestKeysThatResembleTheLockAreRestored(t *testing.T) {
	source := epochkvtest.Start(t).Client
	execute(t, source, client.OpPut("epochkv/restore-lock", nil), client.OpPut(getLockKey("other"), nil))
	expectRestoredContent(t, createAndOpen(t, source), epochkvtest.Start(t).Client, listContent(t, source))
}
