package formatcompat

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/backup"
	"github.com/epochkv/epochkv/internal/ids"
)

var rewrittenName = flag.String("rewrite", "", "write testdata/`NAME`.zip and NAME-loss.zip with the current code; a released fixture must never change")

// A fixture is a zip archive of a cluster's data directories, and of these files.
const (
	backupFile  = "backup"
	recordsFile = "records.json"
	// stateFile holds a version4State.
	stateFile = "state.json"
)

// listGenerations names the two sets of keys in a fixture: one is in the snapshots, and one only in the logs.
func listGenerations() []string { return []string{"snapshot", "log"} }

func newIdempotentPut(generation string) client.Operation {
	return client.OpPut(generation+"/idempotent", []byte("once"), client.WithIdempotencyKey("fixture"))
}

// writeGeneration stores each kind of record and of change.
func (c *cluster) writeGeneration(generation string) {
	for index := range 8 {
		c.execute(client.OpPut(fmt.Sprint(generation, "/é ", index), []byte{0, 0xff, byte(index)}))
	}
	c.execute(client.OpDelete(generation + "/é 0"))
	c.execute(newIdempotentPut(generation))
	tag := "{" + generation + "}"
	_, err := c.client.Commit(c.ctx, client.NewTransaction().Put(tag+"a", []byte("a")).Put(tag+"empty", nil).Get(tag+"a"))
	check(c.t, err)

	lockKey := generation + "/lock"
	lease := c.execute(client.OpAcquire(lockKey, "holder", api.MaxTTL, []byte("value")))
	c.execute(client.OpRenew(lockKey, lease.Token, nil))
	c.enqueueWaiter(lockKey)
	c.writeVersion2Forms(generation)
	c.writeVersion4Forms(generation)
}

func (c *cluster) enqueueWaiter(lockKey string) {
	_, err := c.client.Do(c.ctx, &api.Request{
		Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Key: []byte(lockKey), Holder: []byte("waiter"), TtlMs: uint32(api.MaxTTL.Milliseconds()),
	})
	check(c.t, err)
}

func (c *cluster) raiseVersion(partition, version uint64, leaseDelay time.Duration) {
	_, err := c.client.Do(c.ctx, &api.Request{
		Operation: api.Operation_OPERATION_RAISE_VERSION, Partition: partition, AfterVersion: version,
		LeaseDelayMs: new(uint64(leaseDelay.Milliseconds())),
	})
	check(c.t, err)
}

func TestRewriteFixture(t *testing.T) {
	if *rewrittenName == "" {
		t.Skip("-rewrite is not set")
	}
	c := newCluster(t, t.TempDir())
	c.enableTLSAndZones()
	c.start(true)
	c.addAndRemoveNode()
	c.raiseVersion(2, 1<<40, 0)
	c.createNamespaces()
	c.writeGeneration("snapshot")
	_, err := c.admin.SplitPartition(c.ctx, 2, admin.Wait{})
	check(t, err)
	c.raiseVersion(delayedPartition, 1<<41, api.MaxTTL)
	c.stopAfterSnapshots("filler/")
	c.start(false)
	c.shortenLeaseDelay(0)
	c.writeGeneration("log")
	c.raiseVersion(delayedPartition, ids.MinVersionFloor, api.MaxTTL)
	c.shortenLeaseDelay(storedLeaseDelay)

	check(t, os.WriteFile(filepath.Join(c.directory, stateFile), encodeJSON(t, c.readVersion4State()), 0o600))
	c.saveFixture(*rewrittenName)
}

// stopAfterSnapshots writes keys under prefix until the earlier writes have left the logs. The next start saves no snapshot.
func (c *cluster) stopAfterSnapshots(prefix string) {
	for index := range 200 { // Each write takes a sector of the log.
		c.execute(client.OpPut(fmt.Sprint(prefix, index%4), nil))
	}
	for _, name := range append(listNodeNames(), controllerName) {
		for len(listFiles(c.t, filepath.Join(c.directory, name), snapshotPattern)) == 0 {
			c.execute(client.OpPut(prefix+"0", nil))
		}
	}
	c.stop()
	c.minLogBytes = 16 << 20
}

// saveFixture stops the cluster, and archives it with its records and a backup.
func (c *cluster) saveFixture(name string) {
	check(c.t, os.WriteFile(filepath.Join(c.directory, recordsFile), encodeJSON(c.t, listRecords(c.t, c.client)), 0o600))
	_, err := backup.Create(c.ctx, c.client, filepath.Join(c.directory, backupFile))
	check(c.t, err)
	c.stop()

	file, err := os.Create(filepath.Join("testdata", name+".zip"))
	check(c.t, err)
	archive := zip.NewWriter(file)
	check(c.t, errors.Join(archive.AddFS(os.DirFS(c.directory)), archive.Close(), file.Close()))
}
