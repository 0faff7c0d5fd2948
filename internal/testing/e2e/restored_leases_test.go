package e2e

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestRestoredLeaseLastsUntilTheClusterOpens(t *testing.T) {
	c := startCluster(t).replaceByAwaitingCluster()
	controller := admin.New(admin.Config{Controllers: []string{c.GetProcess("c1").Address}})
	_, err := controller.AdvanceRestore(c.ctx, &wire.RestoreRequest{BackupChecksum: []byte("checksum"), Recovery: &wire.Recovery{}}, admin.Wait{})
	check(t, err)
	_, err = c.client.Do(c.ctx, &api.Request{
		Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("job"), Holder: []byte("worker"),
		TtlMs: uint32(api.MinTTL.Milliseconds()), IsRestore: true,
	})
	check(t, err)
	time.Sleep(2 * api.MinTTL)
	_, err = c.client.Do(c.ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte("job"), IsRestore: true})
	check(t, err)
}

func TestLockWaitsOutTheLeaseDelayBeyondItsRequestTimeout(t *testing.T) {
	old := startCluster(t)
	path := old.createBackup()
	c := old.replaceByAwaitingCluster()
	c.mustRun("restore", path, "--lease-delay=5s")
	if output, status := runCommand(t, "", "lock", "job", "--wait=1m", "--timeout=3s", c.getEndpointsFlag(), "--", "true"); status != 0 {
		t.Errorf("exit status %d and output %q, expected 0", status, output)
	}
}
