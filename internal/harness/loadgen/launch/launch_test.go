package launch

import (
	"testing"

	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

func TestWorkersWithFewLeasesShareAProcessInALargeCluster(t *testing.T) {
	for _, test := range []struct{ nodeCount, schedulerCount, expected int }{{48, 10, 3}, {4000, 10, 7}, {4000, 0, 339}} {
		plan := &Plan{Settings: loadgen.Settings{LeaseCount: 15_000, WorkerCount: 1000, SchedulerCount: test.schedulerCount}}
		plan.Shard = plan.Settings.GetWholeShard()
		if count := countNeededProcesses(plan, test.nodeCount, 20_000); count != test.expected {
			t.Errorf("%d nodes, %d schedulers: %d processes, expected %d", test.nodeCount, test.schedulerCount, count, test.expected)
		}
	}
}
