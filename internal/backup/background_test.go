package backup

import (
	"path/filepath"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestBackupYieldsToOtherCalls(t *testing.T) {
	store := interceptor{startWithThreePages(t).Client, func(request *api.Request) error {
		if class := request.GetClass(); class != api.RequestClass_REQUEST_CLASS_BACKGROUND {
			t.Errorf("%v has the class %v, expected BACKGROUND", request.Operation, class)
		}
		return nil
	}}
	if _, err := Create(t.Context(), store, filepath.Join(t.TempDir(), "backup")); err != nil {
		t.Fatal(err)
	}
}
