package formatcompat

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/wire"
)

// Each partition of this fixture has had an accepted loss. The first two have a suspended lease delay: one in the snapshots,
// and one in the logs. That of delayedPartition has started.
const (
	acceptedLossFixture   = version4Fixture + "-loss"
	snapshotLossPartition = 3
	logLossPartition      = 4
	snapshotLossTag       = "{removed}"
)

func (c *cluster) acceptLoss(partition uint64) {
	recovery := &wire.Recovery{LeaseDelayMs: uint64(storedLeaseDelay.Milliseconds())}
	c.waitUntil(func() bool { // The controller rejects it until every member has reported.
		_, err := c.admin.AcceptLoss(c.ctx, partition, recovery, admin.Wait{})
		return err == nil
	})
}

func (c *cluster) startLeaseDelay(partition, afterVersion uint64) error {
	_, err := c.client.Do(c.ctx, &api.Request{Operation: api.Operation_OPERATION_START_LEASE_DELAY, Partition: partition, AfterVersion: afterVersion})
	return err
}

func TestRewriteAcceptedLossFixture(t *testing.T) {
	if *rewrittenName == "" {
		t.Skip("-rewrite is not set")
	}
	c := newCluster(t, t.TempDir())
	c.start(true)
	_, err := c.admin.SplitPartition(c.ctx, 2, admin.Wait{})
	check(t, err)
	c.writeVersion2Forms("log")
	c.stop()
	for _, name := range listNodeNames()[1:] {
		check(t, os.RemoveAll(filepath.Join(c.directory, name)))
	}
	c.startControllerAlone()
	c.connect(c.startNodes())
	c.acceptLoss(snapshotLossPartition)
	c.stopAfterSnapshots(snapshotLossTag)

	c.startControllerAlone()
	endpoints := c.startNodes()
	c.acceptLoss(logLossPartition)
	c.acceptLoss(delayedPartition)
	c.connectWhenHealthy(endpoints)
	check(t, c.startLeaseDelay(delayedPartition, 1<<53))
	c.saveFixture(*rewrittenName + "-loss")
}

func TestStoredAcceptedLossesKeepTheirLeaseDelays(t *testing.T) {
	directory, expected := extractFixture(t, acceptedLossFixture)
	c := newCluster(t, directory)
	c.start(false)
	expectSameJSON(t, "records", listRecords(t, c.client), expected)
	c.checkLeaseDelay()
	suspended := []uint64{snapshotLossPartition, logLossPartition}
	for _, partition := range append(suspended, delayedPartition) {
		// Only a suspended delay rejects a start from before its loss.
		if err, isSuspended := c.startLeaseDelay(partition, 1), slices.Contains(suspended, partition); errors.Is(err, client.ErrConditionFailed) != isSuspended {
			t.Errorf("partition %d: the start of the lease delay has error %v, expected a suspension: %t", partition, err, isSuspended)
		}
	}
}
