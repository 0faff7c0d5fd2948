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

// Small values fill the room that TestFirstFenceIsCreatedAboveAQuota can leave.
func TestFirstFenceIsCreatedAtAFullQuota(t *testing.T) {
	const quotaBytes, electionCount = 16 << 20, 20
	issue := xfail.Mark(t)
	store := startClusterWithQuota(t, quotaBytes)
	newLock := func(index int) *kubernetes.Lock { return kubernetes.NewLock(store, fmt.Sprint(key, index), "a") }
	for index := range electionCount {
		check(t, newLock(index).CreateWithoutDelay(t.Context(), newLeaderRecord()))
	}
	valueCount := 0
	for index := range electionCount {
		for _, valueBytes := range []int{100_000, 1000} {
			var err error
			for ; err == nil; valueCount++ {
				_, err = store.Put(t.Context(), fmt.Sprint("data/", valueCount), make([]byte, valueBytes))
			}
			if !errors.Is(err, client.ErrQuotaExceeded) {
				t.Fatal(err)
			}
		}
		err := tryAcquire(t, newLock(index), newLeaderRecord())
		if errors.Is(err, client.ErrQuotaExceeded) {
			issue.Errorf("the restarted candidate %d starts no term: %v", index, err)
			return
		}
		check(t, err)
	}
}
