package gateway_test

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
)

// checkCursorAdvances writes beside an idle watch, calls trigger, and expects a response with a new cursor.
// Such writes displace the history, so the first cursor may not resume the watch after the loss of its node.
func (e endpoint) checkCursorAdvances(trigger func()) (watch api.Store_WatchClient, cursor string) {
	ctx, cancel := context.WithTimeout(e.t.Context(), 25*time.Second) // Any cursor is sent after 30 s.
	e.t.Cleanup(cancel)
	watch, err := e.store.Watch(ctx, &api.WatchRequest{Key: "{a}idle"})
	check(e.t, err)
	first, err := watch.Recv()
	check(e.t, err)
	_, err = e.store.Put(ctx, &api.PutRequest{Key: "{a}other"})
	check(e.t, err)
	trigger()
	second, err := watch.Recv()
	if check(e.t, err); len(second.Events) > 0 || second.Cursor == first.Cursor {
		e.t.Fatalf("the second response is {%v}, expected only a new cursor", second)
	}
	return watch, second.Cursor
}

func TestIdleWatchSendsItsAdvancedCursor(t *testing.T) {
	_, e := startCluster(t)
	_, cursor := e.checkCursorAdvances(func() {})
	entry, err := e.store.Put(t.Context(), &api.PutRequest{Key: "{a}idle"})
	check(t, err)
	resumed, err := e.store.Watch(t.Context(), &api.WatchRequest{Key: "{a}idle", Cursor: cursor})
	var response *api.WatchResponse
	for err == nil && len(response.GetEvents()) == 0 {
		response, err = resumed.Recv()
	}
	if check(t, err); response.Events[0].Entry.Version != entry.Version {
		t.Errorf("the resumed watch has sent {%v}, expected version %d", response, entry.Version)
	}
}

func TestOneOfManyWatchesSendsItsCursorAtShutdown(t *testing.T) {
	stopping, stop := context.WithCancel(t.Context())
	front := gateway.New(gateway.Config{Client: epochkvtest.Start(t).Client, Stopping: stopping})
	front.SetWatchCount(10_000) // No cursor is then sent before 30 s.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := front.NewGRPCServer()
	defer server.Stop()
	go func() { _ = server.Serve(listener) }()
	e := newEndpoint(t, listener.Addr().String())
	watch, _ := e.checkCursorAdvances(func() {
		time.Sleep(6 * time.Second) // A poll ends after about 2 s.
		stop()
	})
	_, err = watch.Recv()
	expectFailure(t, err, codes.Aborted, api.Failure_UNAVAILABLE)
}
