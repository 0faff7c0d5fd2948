package faultfs

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createSyncedFile returns a disk whose file "a" durably holds "old".
func createSyncedFile(t *testing.T) (*FS, vfs.File) {
	directory, err := vfs.OpenDirectory(t.TempDir())
	requireNoError(t, err)
	disk := New(directory, true)
	file, err := disk.Create("a")
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(file.Close(), directory.Close())) })
	_, err = file.WriteAt([]byte("old"), 0)
	requireNoError(t, errors.Join(err, file.Sync(), disk.SyncDirectory()))
	return disk, file
}

func TestPowerLossUndoesOnlyUnsyncedChanges(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(16) {
		disk, file := createSyncedFile(t)
		_, err := file.WriteAt([]byte("newer"), 0)
		requireNoError(t, errors.Join(err, disk.Rename("a", "b")))
		_, err = disk.CutPower(PowerLoss{Seed: seed})
		requireNoError(t, err)
		names, err := disk.List()
		if err != nil || len(names) != 1 {
			t.Fatalf("seed %d: files %q and error %v, expected one file", seed, names, err)
		}
		if content, err := disk.ReadFile(names[0]); err != nil || string(bytes.TrimRight(content, "\x00")) != "old" {
			t.Errorf("seed %d: content %q and error %v, expected the synced content", seed, content, err)
		}
		counts[names[0]]++
	}
	if counts["a"] == 0 || counts["b"] == 0 {
		t.Errorf("the file's names were %v, expected the renaming to be both kept and lost", counts)
	}
}

func TestFullDiskRejectsOnlyGrowth(t *testing.T) {
	disk, file := createSyncedFile(t)
	disk.SetFaults(Faults{IsFull: true})
	_, err := file.WriteAt([]byte("new"), 0)
	requireNoError(t, err)
	if _, err := file.WriteAt([]byte("newer"), 0); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write beyond the end has error %v, expected ENOSPC", err)
	}
}
