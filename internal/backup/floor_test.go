package backup

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/ids"
)

func TestBackupFromTheFutureShowsAWrongClock(t *testing.T) {
	now := time.Now()
	check(t, Summary{StartedAt: now.Add(time.Second)}.CheckClock(now))
	if err := (Summary{StartedAt: now.Add(time.Hour)}).CheckClock(now); err == nil {
		t.Error("CheckClock an hour before the backup: no error, expected one")
	}
}

// Release 0.3.0 rejects format 4. Its restore would put the versions years ahead of the clock.
func TestBackupWithVersionsFromTheClockHasFormat4(t *testing.T) {
	source := epochkvtest.Start(t).Client
	check(t, raiseVersions(t.Context(), source, ids.MinVersionFloor, 0))
	execute(t, source, client.OpPut("key", nil))
	file := createAndOpen(t, source)
	expectFormatVersion(t, file, 4)
	expectRestoredContent(t, file, epochkvtest.Start(t).Client, listContent(t, source))
}
