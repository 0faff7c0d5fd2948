package e2e

import (
	"testing"

	"github.com/epochkv/epochkv/internal/testing/localcluster"
)

// Only the controller's rejection names version_floor, so it shows that the controller is asked before any partition.
func TestRestoreCommitsItsVersionFloorFirst(t *testing.T) {
	old := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	arguments := []string{"restore", old.createBackup(), "--above-version=9223372036854775808", old.getEndpointsFlag()}
	expectFailure(t, 1, "version_floor is", "", arguments...)
	old.replaceByAwaitingCluster()
	expectFailure(t, 1, "version_floor is", "", arguments...)
}
