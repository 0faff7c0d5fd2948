package calls_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/testing/clientmock"
)

// Each dispatch that finds a barrier sets lastError, so clearing it counts the dispatches.
func TestBlockedListIsNotDispatchedForEachResolution(t *testing.T) {
	const keyCount = 100
	cluster := clientmock.New(t, 1)
	core := clientcore.New(cluster, clientcore.Config{Endpoints: []string{"a"}, Random: rand.New(rand.NewPCG(1, 2))})
	cluster.Client, cluster.Serve = core, func(clientmock.Attempt) *api.Response { return nil }
	for index := range keyCount {
		put := &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Appendf(nil, "jobs/%03d", index)}
		core.Do(put, 10*clientmock.RoundTrip, func(clientcore.Result) {})
	}
	cluster.RunUntil("all resolutions", func() bool { return len(cluster.GetSent(api.Operation_OPERATION_RESOLVE)) == keyCount })
	cluster.Advance(clientmock.RoundTrip)
	cluster.ServeStatuses()
	list := core.Do(&api.Request{Operation: api.Operation_OPERATION_LIST, Key: []byte("jobs/")}, time.Minute, func(result clientcore.Result) {
		if result.Err != nil {
			t.Errorf("the list failed with %v", result.Err)
		}
	})
	if !list.HasOwnLastError() {
		t.Fatal("the list is not blocked")
	}
	for index, resolution := range cluster.GetSent(api.Operation_OPERATION_RESOLVE) {
		list.ClearLastError()
		cluster.Reply(resolution, &api.Response{Status: api.Status_STATUS_NEVER_APPLIED})
		if list.HasOwnLastError() {
			t.Errorf("resolution %d has blocked the list again", index)
		}
	}
	cluster.RunUntil("the end of the list", func() bool { return !list.IsActive() })
}
