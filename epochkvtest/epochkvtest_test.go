package epochkvtest_test

import (
	"os/exec"
	"sync"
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

func TestNodeRestartsWhileTheTestStartsSubprocesses(t *testing.T) {
	cluster := epochkvtest.Start(t)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	for range 4 {
		group.Go(func() {
			for exec.CommandContext(t.Context(), "true").Run() == nil {
				continue
			}
		})
	}
	for range 20 {
		cluster.RestartNode("n1")
	}
	if _, err := cluster.Client.Put(t.Context(), "key", nil); err != nil {
		t.Fatal(err)
	}
}
