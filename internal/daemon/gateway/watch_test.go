package gateway_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
)

// cursorTimeout exceeds two progress updates of a stream, each of which advances its cursor.
const cursorTimeout = 6 * time.Second

// runIdleWatch writes beside an idle watch, and shuts its gateway down after shutdownDelay. It reads for at most timeout,
// and reports whether the cursor has advanced. Such writes displace the history that the first cursor needs.
func runIdleWatch(t *testing.T, shutdownDelay, timeout time.Duration) (hasAdvanced bool, _ error) {
	stopping, stop := context.WithCancel(t.Context())
	cluster, other := startCluster(t)
	e := startGateway(t, cluster.Client, gateway.Config{Stopping: stopping})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	watch, err := e.store.Watch(ctx, &api.WatchRequest{Key: "{a}idle"})
	check(t, err)
	first, err := watch.Recv()
	check(t, err)
	_, err = e.store.Put(ctx, &api.PutRequest{Key: "{a}other"})
	check(t, err)
	defer time.AfterFunc(shutdownDelay, stop).Stop()
	defer time.AfterFunc(timeout, cancel).Stop()
	for cursor := first.Cursor; ; {
		response, err := watch.Recv()
		if err != nil {
			other.checkCursorResumes("{a}idle", cursor)
			return cursor != first.Cursor, err
		}
		if cursor = response.Cursor; cursor == "" || len(response.Events) > 0 {
			t.Fatalf("the watch has sent {%v}, expected only a cursor", response)
		}
	}
}

// checkCursorResumes writes key, and expects that event from a watch that then starts at cursor.
func (e endpoint) checkCursorResumes(key, cursor string) {
	entry, err := e.store.Put(e.t.Context(), &api.PutRequest{Key: key})
	check(e.t, err)
	resumed, err := e.store.Watch(e.t.Context(), &api.WatchRequest{Key: key, Cursor: cursor})
	var response *api.WatchResponse
	for err == nil && len(response.GetEvents()) == 0 {
		response, err = resumed.Recv()
	}
	if check(e.t, err); response.Events[0].Entry.Version != entry.Version {
		e.t.Errorf("the resumed watch has sent {%v}, expected version %d", response, entry.Version)
	}
}

func TestIdleWatchSendsItsCursorAtShutdown(t *testing.T) {
	hasAdvanced, err := runIdleWatch(t, cursorTimeout, time.Minute)
	if expectFailure(t, err, codes.Aborted, api.Failure_UNAVAILABLE); !hasAdvanced {
		t.Error("the watch has ended with its first cursor, expected a later one")
	}
}

func TestCursorAtShutdownFollowsTheLatestWrite(t *testing.T) {
	hasAdvanced, err := runIdleWatch(t, 0, time.Minute)
	if expectFailure(t, err, codes.Aborted, api.Failure_UNAVAILABLE); !hasAdvanced {
		t.Errorf("the last cursor precedes the write, expected it to follow")
	}
}

func TestIdleWatchSendsItsAdvancedCursor(t *testing.T) {
	if hasAdvanced, err := runIdleWatch(t, time.Minute, cursorTimeout); status.Code(err) != codes.Canceled {
		t.Errorf("the watch has ended with %v, expected its cancellation", err)
	} else if !hasAdvanced {
		t.Errorf("no new cursor within %v of a write, expected one", cursorTimeout)
	}
}

func TestIdleWatchSendsOnlyKeepalivesOnALeaseHoldersConnection(t *testing.T) {
	t.Parallel()
	_, e := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), cursorTimeout)
	defer cancel()
	watch, err := e.store.Watch(ctx, &api.WatchRequest{Key: "{a}idle"})
	check(t, err)
	_, err = watch.Recv()
	check(t, err)
	_, err = e.store.AcquireLease(ctx, &api.AcquireLeaseRequest{Key: "{a}lease", Holder: "host"})
	check(t, err)
	if response, err := watch.Recv(); err == nil {
		t.Errorf("the watch has sent {%v} within %v, expected nothing", response, cursorTimeout)
	}
}
