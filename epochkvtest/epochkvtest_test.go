package epochkvtest_test

import (
	"testing"

	"github.com/epochkv/epochkv/epochkvtest"
)

func TestValueSurvivesKillAndRestartOfItsOwner(t *testing.T) {
	cluster := epochkvtest.Start(t)
	if _, err := cluster.Client.Put(t.Context(), "key", []byte("value")); err != nil {
		t.Fatal(err)
	}
	owner := cluster.GetOwner("key")
	for _, fault := range []func(node string){cluster.KillNode, cluster.RestartNode} {
		fault(owner)
		if result, err := cluster.NewClient().Get(t.Context(), "key"); err != nil || string(result.Value) != "value" {
			t.Fatalf(`Get("key"): value %q, error %v, expected "value"`, result.Value, err)
		}
	}
}
