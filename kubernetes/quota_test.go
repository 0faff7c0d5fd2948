package kubernetes_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/daemon"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/kubernetes"
)

// startClusterWithQuota returns a client of a new cluster with one partition. epochkvtest has no option for a quota.
func startClusterWithQuota(t *testing.T, memoryQuotaBytes int64) *client.Client {
	const nodeCount = 3
	newSettings := func(name string) daemon.Settings {
		return daemon.Settings{
			Name: name, AllowsVolatileStorage: true, DataDirectory: t.TempDir(), MarkerDirectory: t.TempDir(),
			ListenAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		}
	}
	runDaemon := func(started *daemon.Daemon, err error) (address string) {
		check(t, err)
		var group sync.WaitGroup
		group.Go(func() { _ = started.Run(context.Background()) }) // An exit fails the test's calls.
		t.Cleanup(group.Wait)
		t.Cleanup(started.Kill)
		return started.Address()
	}
	controllers := []string{runDaemon(daemon.StartController(daemon.ControllerSettings{Settings: newSettings("c1")}))}
	administrator := admin.New(admin.Config{Controllers: controllers})
	_, err := administrator.Bootstrap(t.Context(), admin.Genesis{PartitionCount: 1, NodeCount: nodeCount}, admin.Wait{})
	check(t, err)
	var endpoints []string
	for index := range nodeCount {
		name := fmt.Sprint("n", index)
		endpoints = append(endpoints, runDaemon(daemon.StartNode(daemon.NodeSettings{
			Settings: newSettings(name), Rack: name, Machine: name, Controllers: controllers, MemoryQuotaBytes: memoryQuotaBytes,
		})))
	}
	check(t, localcluster.WaitUntilHealthy(t.Context(), administrator, nodeCount))
	store, err := client.New(client.Config{Endpoints: endpoints})
	check(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func TestFirstFenceIsCreatedAboveAQuota(t *testing.T) {
	const quotaBytes, valueBytes = 16 << 20, 100_000
	issue := xfail.MarkIntermittent(t)
	store := startClusterWithQuota(t, quotaBytes)
	// Like an adapter before 0.3.0, this leaves a record without a fence.
	check(t, kubernetes.NewLock(store, key, "a").CreateWithoutDelay(t.Context(), newLeaderRecord()))
	for index := range 4 * quotaBytes / valueBytes {
		_, err := store.Put(t.Context(), fmt.Sprint("data/", index), make([]byte, valueBytes))
		if errors.Is(err, client.ErrQuotaExceeded) {
			break
		}
		check(t, err)
	}
	if err := tryAcquire(t, kubernetes.NewLock(store, key, "a"), newLeaderRecord()); errors.Is(err, client.ErrQuotaExceeded) {
		issue.Errorf("the restarted candidate starts no term: %v", err)
	} else {
		check(t, err)
	}
}
