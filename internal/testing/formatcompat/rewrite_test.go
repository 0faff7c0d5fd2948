package formatcompat

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/backup"
)

var rewrittenName = flag.String("rewrite", "", "write testdata/`NAME`.zip with the current code; a released fixture must never change")

// A fixture is a zip archive of a cluster's data directories, and of these files.
const (
	backupFile  = "backup"
	recordsFile = "records.json"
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
}

func (c *cluster) enqueueWaiter(lockKey string) {
	_, err := c.client.Do(c.ctx, &api.Request{
		Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Key: []byte(lockKey), Holder: []byte("waiter"), TtlMs: uint32(api.MaxTTL.Milliseconds()),
	})
	check(c.t, err)
}

func (c *cluster) raiseVersion(partition, version uint64) {
	_, err := c.client.Do(c.ctx, &api.Request{
		Operation: api.Operation_OPERATION_RAISE_VERSION, Partition: partition, AfterVersion: version, LeaseDelayMs: new(uint64),
	})
	check(c.t, err)
}

func TestRewriteFixture(t *testing.T) {
	if *rewrittenName == "" {
		t.Skip("-rewrite is not set")
	}
	c := newCluster(t, t.TempDir())
	c.start(true)
	c.raiseVersion(2, 1<<40)
	c.writeGeneration("snapshot")
	for index := range 100 { // Each write takes a sector of the log, so these push the first keys out of it.
		c.execute(client.OpPut(fmt.Sprint("filler/", index%4), nil))
	}
	_, err := c.admin.SplitPartition(c.ctx, 2, admin.Wait{})
	check(t, err)
	for _, name := range append(listNodeNames(), controllerName) {
		for len(listFiles(t, filepath.Join(c.directory, name), snapshotPattern)) == 0 {
			c.execute(client.OpPut("filler/0", nil))
		}
	}
	c.raiseVersion(3, 1<<20)
	c.writeGeneration("log")

	records, err := json.Marshal(listRecords(t, c.client))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(c.directory, recordsFile), records, 0o600))
	_, err = backup.Create(c.ctx, c.client, filepath.Join(c.directory, backupFile))
	check(t, err)
	c.stop()

	file, err := os.Create(filepath.Join("testdata", *rewrittenName+".zip"))
	check(t, err)
	archive := zip.NewWriter(file)
	check(t, errors.Join(archive.AddFS(os.DirFS(c.directory)), archive.Close(), file.Close()))
}
