package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// replaceByAwaitingCluster kills c, and returns a cluster at its addresses that awaits a restore.
func (c *testCluster) replaceByAwaitingCluster() *testCluster {
	c.Kill(c.listIDs()...)
	return startClusterWithConfig(c.t, localcluster.Config{Layout: c.Layout(), AwaitsRestore: true})
}

func (c *testCluster) createBackup() (path string) {
	path = filepath.Join(c.t.TempDir(), "backup")
	c.mustRun("backup", path)
	return path
}

// expectNoService sends a request through each interface, and expects that none is answered.
func (c *testCluster) expectNoService() {
	t, address := c.t, c.GetProcess("n1").HTTPAddress
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
	defer cancel()
	var group errgroup.Group
	for name, isServed := range map[string]func() bool{
		"Get": func() bool {
			_, err := c.client.Get(ctx, stateKey)
			return !errors.Is(err, client.ErrUnavailable)
		},
		"gRPC Put": func() bool {
			_, err := api.NewStoreClient(connection).Put(metadata.AppendToOutgoingContext(ctx, "epochkv-unordered", "true"), &api.PutRequest{Key: stateKey})
			return err == nil
		},
		"HTTP PUT": func() bool {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+address+"/v1/kv/early", nil)
			request.Header.Set("Epochkv-Unordered", "true")
			response, err := http.DefaultClient.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode < http.StatusInternalServerError
		},
	} {
		group.Go(func() error {
			if isServed() {
				return fmt.Errorf("%s was served before the restore", name)
			}
			return nil
		})
	}
	check(t, group.Wait())
	// A scheduled backup must not replace the last good file by an empty one.
	expectFailure(t, 1, "until its restore completes", "",
		"backup", filepath.Join(t.TempDir(), "empty"), "--timeout=1s", c.getEndpointsFlag())
}

func TestRunningWorkersWaitForTheRestoreAndTheLongestTTL(t *testing.T) {
	const longestTTL = 3 * time.Second
	old := startCluster(t)
	old.put(stateKey, "saved")
	_, err := old.client.TryLock(old.ctx, "saved lease", client.LeaseOptions{TTL: longestTTL})
	check(t, err)
	path := old.createBackup()
	lost := old.createLostState()
	watcher, err := old.client.Watch(old.ctx, stateKey, client.WatchOptions{})
	check(t, err)
	restored := old.replaceByAwaitingCluster()

	var workers errgroup.Group
	var grantTimes [4]time.Time
	for index, acquire := range []func(context.Context, string, client.LeaseOptions) (*client.Lease, error){
		old.client.Lock, old.client.TryLock, restored.client.Lock, restored.client.TryLock,
	} {
		workers.Go(func() error {
			key, options := fmt.Sprint("job", index), client.LeaseOptions{TTL: 2 * time.Second}
			lease, err := acquire(old.ctx, key, options)
			if errors.Is(err, client.ErrWrongCluster) { // The move to the successor ends the calls in progress.
				lease, err = acquire(old.ctx, key, options)
			}
			grantTimes[index] = time.Now()
			if err == nil && lease.Token() <= lost.version {
				return fmt.Errorf("worker %d: token %d, expected one above %d", index, lease.Token(), lost.version)
			}
			return err
		})
	}
	restored.expectNoService()
	restored.Kill(restored.listIDs()...)
	restored.restart(restored.listIDs()...)
	check(t, localcluster.WaitUntilHealthy(restored.ctx, restored.Admin(), 3))
	restored.expectNoService()

	restoreStart := time.Now()
	restored.mustRun("restore", path, fmt.Sprint("--lease-delay=", longestTTL))
	restored.expectValue(stateKey, "saved")
	restored.Kill(restored.listIDs()...)
	restored.restart(restored.listIDs()...)
	check(t, workers.Wait())
	for index, grantTime := range grantTimes {
		if delay := grantTime.Sub(restoreStart); delay < longestTTL {
			t.Errorf("worker %d got its lease %v after the restore began, expected at least %v", index, delay, longestTTL)
		}
	}
	restored.expectFenced(lost, client.ErrWrongCluster)
	_, err = watcher.Next(old.ctx)
	if !errors.Is(err, client.ErrWrongCluster) || !errors.Is(lost.lease.Err(), client.ErrWrongCluster) {
		t.Errorf("old client: watch error %v and lease error %v, expected %v", err, lost.lease.Err(), client.ErrWrongCluster)
	}
	expectFailure(t, 1, "already completed", "", "restore", path, restored.getEndpointsFlag())
}

func TestRestoreHasNoDefaultLeaseDelay(t *testing.T) {
	old := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	path := old.createBackup()
	restored := old.replaceByAwaitingCluster()
	expectFailure(t, 2, "--lease-delay is required", "", "restore", path, restored.getEndpointsFlag())
	expectFailure(t, 2, "without --await-restore", "", "restore", path, "--test-copy", restored.getEndpointsFlag())
	restored.expectNoService()
}

func TestOperatorStatesTheLeaseDelay(t *testing.T) {
	old := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 2})
	otherPath := old.createBackup()
	_, err := old.client.AcquireLease(old.ctx, "saved lease", "holder", time.Hour, nil)
	check(t, err)
	path, endpoints := old.createBackup(), old.getEndpointsFlag()
	expectFailure(t, 2, "--await-restore", "", "restore", path, "--lease-delay=1s", endpoints)
	expectFailure(t, 2, "expected 0 to", "", "restore", path, "--lease-delay=-1s", endpoints)

	second := old.replaceByAwaitingCluster()
	expectFailure(t, 1, "the limit is", "", "restore", path, "--lease-delay=0", "--above-version=9223372036854775808", endpoints)
	second.mustRun("restore", path, "--lease-delay=150m")
	old.waitUntilStateKeyIsAbsent()
	old.put(stateKey, "written during the delay")
	second.expectLeaseDelay("for another 2h")
	_, err = second.client.Do(old.ctx, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("late"), IsRestore: true})
	if !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a restore's write after its completion: error %v, expected %v", err, client.ErrInvalid)
	}
	for _, file := range []string{path, otherPath} {
		expectFailure(t, 1, "already completed", "", "restore", file, "--lease-delay=0", endpoints)
	}
	second.mustRun("lease", "shorten-delay", "0")
	lease, err := old.client.TryLock(old.ctx, leaseKey, client.LeaseOptions{})
	check(t, err)

	// The client has followed to the second cluster, which the backup does not name.
	third := second.replaceByAwaitingCluster()
	third.mustRun("restore", path, "--lease-delay=0", fmt.Sprintf("--also-replaces=%x", lease.ClusterID()))
	old.waitUntilStateKeyIsAbsent()
}

func (c *testCluster) waitUntilStateKeyIsAbsent() {
	waitUntil(c.t, "the client followed to the successor", func() bool {
		_, err := c.client.Get(c.ctx, stateKey)
		return errors.Is(err, client.ErrNotFound)
	})
}
