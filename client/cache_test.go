package client_test

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/routing"
)

// expectConvergence waits until cache has the versions that a list of "jobs/" shows.
func expectConvergence(t *testing.T, store *client.Client, cache *client.Cache) {
	t.Helper()
	expected := map[string]uint64{}
	for _, record := range expectSuccess(store.List(t.Context(), "jobs/", client.ListOptions{}))(t).Records {
		expected[record.Key] = record.Version
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	expectError(t, cache.WaitUntil(ctx, func(records map[string]client.Record) bool {
		return maps.EqualFunc(records, expected, func(r client.Record, version uint64) bool { return r.Version == version })
	}), nil)
}

func TestCacheFollowsAPrefixThroughFailoverAndLostHistory(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	store := cluster.Client
	expectSuccess(store.Put(ctx, "jobs/listed", []byte("listed")))(t)
	var writer sync.WaitGroup
	writer.Go(func() {
		for index := range 100 {
			_, _ = store.Put(ctx, fmt.Sprint("jobs/", index%7), nil)
			_, _ = store.Delete(ctx, fmt.Sprint("jobs/", index%5))
		}
	})
	startContext, cancel := context.WithCancel(ctx)
	cache := expectSuccess(cluster.NewClient().CachePrefix(startContext, "jobs/", client.CacheOptions{}))(t)
	cancel()
	expectEqual(t, "value", string(expectSuccess(cache.Get("jobs/listed"))(t).Value), "listed")
	writer.Wait()
	expectConvergence(t, store, cache)

	cluster.KillNode(cluster.GetOwner("jobs/listed"))
	expectSuccess(store.Put(ctx, "jobs/listed", nil))(t)
	expectSuccess(store.Put(ctx, "other", nil))(t)
	expectConvergence(t, store, cache)

	expectSuccess(store.Do(ctx, &api.Request{
		Operation: api.Operation_OPERATION_RAISE_VERSION, RouteHash: routing.HashKey([]byte("jobs/listed")), AfterVersion: 1 << 30,
		LeaseDelayMs: new(uint64),
	}))(t)
	expectSuccess(store.Delete(ctx, "jobs/listed"))(t)
	expectConvergence(t, store, cache)
	expectError(t, getError(cache.Get("jobs/listed")), client.ErrNotFound)

	cache.Close()
	expectError(t, getError(cache.Get("jobs/listed")), client.ErrClosed)
}

func TestCacheEndsWithItsClient(t *testing.T) {
	t.Parallel()
	store, isFalse := epochkvtest.Start(t).NewClient(), func(map[string]client.Record) bool { return false }
	longPrefix := string(make([]byte, api.MaxKeyBytes+1))
	expectError(t, getError(store.CachePrefix(t.Context(), longPrefix, client.CacheOptions{})), client.ErrTooLarge)
	cache := expectSuccess(store.CachePrefix(t.Context(), "", client.CacheOptions{}))(t)
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	expectError(t, cache.WaitUntil(expired, isFalse), context.DeadlineExceeded)
	store.Close()
	expectError(t, cache.WaitUntil(t.Context(), isFalse), client.ErrClosed)
	expectError(t, getError(cache.GetRecords()), client.ErrClosed)
}
