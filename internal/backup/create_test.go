package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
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
