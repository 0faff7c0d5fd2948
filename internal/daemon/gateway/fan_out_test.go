package gateway_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/routing"
)

// listBalancedKeys returns keyCount keys under "k/", equally many in each partition of a default test cluster.
func listBalancedKeys(keyCount int) (keys []string) {
	const partitionCount = 4
	counts := map[uint64]int{}
	for index := 0; len(keys) < keyCount; index++ {
		key := fmt.Sprint("k/", index)
		partition := routing.HashKey([]byte(key)) / (1 << 64 / partitionCount)
		if counts[partition]++; counts[partition] <= keyCount/partitionCount {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestNewCopyHasItsShareOfTheHistory(t *testing.T) {
	_, e := startCluster(t)
	page, err := e.store.List(t.Context(), &api.ListRequest{Prefix: "a"})
	check(t, err)
	e.expect(200, "", "PUT", "/v1/kv/a", largeValue)
	time.Sleep(300 * time.Millisecond) // A younger event may exceed the history's budget.
	e.expect(200, "", "PUT", "/v1/kv/a", "small")
	watch, err := e.store.Watch(t.Context(), &api.WatchRequest{Key: "a", Prefix: true, Cursor: page.Cursor})
	check(t, err)
	for eventCount := 0; eventCount < 2; {
		response, err := watch.Recv()
		check(t, err)
		eventCount += len(response.Events)
	}
}

func TestEventsOfStalledPrefixWatchesAreCounted(t *testing.T) {
	g := startBoundedGateway(t)
	const putCount = 24
	putKeys := listBalancedKeys(putCount) // A partition's history holds six of these values.
	put := func(index int) {
		_, err := g.store.Put(t.Context(), &api.PutRequest{Key: putKeys[index], Value: []byte(largeValue[:900_000])})
		check(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	watch, err := g.store.Watch(ctx, &api.WatchRequest{Key: "k/", Prefix: true})
	check(t, err)
	_, err = watch.Recv()
	check(t, err)
	for index := range putCount {
		put(index)
	}
	// At most two responses are encoded. The rest are events that wait.
	g.waitForBufferedBytes(3*900_000, 9<<20)
	keys := map[string]bool{}
	for len(keys) < putCount {
		response, err := watch.Recv()
		check(t, err)
		for _, event := range response.Events {
			if keys[event.Entry.Key] {
				t.Fatalf("the watch repeated the event of %q", event.Entry.Key)
			}
			keys[event.Entry.Key] = true
		}
	}
	for index := range 8 {
		put(index)
	}
	cancel()
	g.waitForBufferedBytes(0, 0)

	unread := g.sendPost("/v1/watch", `{"key": "k/", "prefix": true}`, 0)
	for index := 0; g.buffers.GetTotalBytes() < 4<<20; index++ {
		if put(index % putCount); index == 200 {
			t.Fatalf("an unread HTTP watch counts as %d bytes, expected at least 4 MiB", g.buffers.GetTotalBytes())
		}
	}
	unread.Close()
	g.waitForBufferedBytes(0, 0)
}

func TestListsCountTheirRecords(t *testing.T) {
	g := startBoundedGateway(t)
	for index := range 100 {
		g.expect(200, "", "POST", "/v1/lease/acquire", fmt.Sprintf(`{"key": "k/%d", "holder": "w1", "ttl_ms": 600000}`, index))
	}
	other := g.buffers.NewAccount("", func() {})
	other.ForceResize(testBufferBytes)
	for _, path := range []string{"/v1/list", "/v1/lease/list"} {
		other.MarkProgress()
		g.expect(429, "--max-buffered-bytes", "GET", path+"?prefix=k/", "")
		g.expect(200, "k/1", "GET", path+"?prefix=k/1", "")
	}
	other.Close()
	g.expect(200, "k/99", "GET", "/v1/list?prefix=k/", "")
	g.waitForBufferedBytes(0, 0)
}

func TestConcurrentListsOfManyPartitionsSucceed(t *testing.T) {
	partitionCount := 512
	if testing.Short() {
		partitionCount = 32 // Under the race detector, more can take longer than the 5 s for which a list waits.
	}
	cluster := epochkvtest.StartWithOptions(t, epochkvtest.Options{PartitionCount: partitionCount})
	e := newEndpoint(t, cluster.GetHTTPAddress("n1"))
	e.expect(200, "", "PUT", "/v1/kv/k/a", strings.Repeat("v", 100), "Epochkv-Unordered", "true")
	var lists errgroup.Group
	for range 40 {
		lists.Go(func() error {
			_, err := e.store.List(t.Context(), &api.ListRequest{Prefix: "k/"})
			return err
		})
	}
	check(t, lists.Wait())
}

// The closed client stands for one whose responses wait behind a backlog.
func TestWatchesAndOtherCallsUseDifferentClients(t *testing.T) {
	cluster := epochkvtest.Start(t)
	closed := cluster.NewClient()
	closed.Close()
	startGateway := func(config gateway.Config) endpoint {
		server := httptest.NewServer(gateway.New(config))
		t.Cleanup(server.Close)
		return endpoint{t: t, url: server.URL}
	}
	startGateway(gateway.Config{Backend: backend.NewFromClients(cluster.Client, closed)}).
		expect(200, "", "POST", "/v1/lease/acquire", `{"key": "a", "holder": "w1", "ttl_ms": 600000}`)
	response := startGateway(gateway.Config{Backend: backend.NewFromClients(closed, cluster.Client)}).open("GET", "/v1/watch?key=a", nil)
	defer response.Body.Close()
	if response.StatusCode != 200 {
		t.Errorf("the watch has status %d, expected 200", response.StatusCode)
	}
}
