package e2e

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// Only the controller's rejection names version_floor, so it shows that the controller is asked before any partition.
func TestRestoreCommitsItsVersionFloorFirst(t *testing.T) {
	old := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	arguments := []string{"restore", old.createBackup(), "--above-version=9223372036854775808", old.getEndpointsFlag()}
	expectFailure(t, 1, "version_floor is", "", arguments...)
	old.replaceByAwaitingCluster()
	expectFailure(t, 1, "version_floor is", "", arguments...)
}

// The restore of 0.1.0 and 0.2.0 sends RAISE_VERSION without a call to the controller.
func TestAcceptedLossPassesAVersionThatOnlyTheOwnerWasSent(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	raised, err := c.client.Do(c.ctx, &api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, Partition: 1, AfterVersion: 1 << 50})
	check(t, err)
	c.acceptLossOfAllCopies(1)
	written, err := c.client.Do(c.ctx, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte(stateKey)})
	check(t, err)
	if written.Version <= raised.Version {
		t.Errorf("version %d after the accepted loss, expected above %d", written.Version, raised.Version)
	}
}
