package node_test

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestBackupReadSurvivesOverwritesBeyondBothQuotas(t *testing.T) {
	if testing.Short() {
		t.Skip("replicates 68 MiB")
	}
	const keyCount = 68
	issue := xfail.Mark(t)
	c := newCluster(t)
	owner := c.machines[0]
	c.putNumberedKeys(keyCount, api.MaxValueBytes)
	owner.node.SetMemoryQuota(1 << 20)
	owner.node.SetDiskQuota(1 << 20)
	page := c.requireSuccess(owner, newSnapshotList(nil))
	c.putNumberedKeys(keyCount, 0)
	c.settle(c.machines, settleDuration)
	if response := c.callOwner(owner, newSnapshotList(page)); response.Status == api.Status_STATUS_HISTORY_LOST {
		issue.Errorf("the second page has status %v (%s), expected records", response.Status, response.Message)
	}
}
