package etcdapi

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

// interceptedOwner is a localOwner whose Do calls afterCall before it returns, and fails with its error.
type interceptedOwner struct {
	*localOwner
	afterCall func(context.Context, *api.Request) error
}

func (o interceptedOwner) TryDo(ctx context.Context, request *api.Request) (*api.Response, error) {
	return o.Do(ctx, request)
}

func (o interceptedOwner) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	response, err := o.localOwner.Do(ctx, request)
	if err := o.afterCall(ctx, request); err != nil {
		return nil, err
	}
	return response, err
}

func TestFeedReportsNoLeaderOnlyIfAReadFailsToo(t *testing.T) {
	for _, isOutage := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l := newTestListener(t)
			owner := interceptedOwner{l.owner, func(ctx context.Context, request *api.Request) error {
				if isOutage || request.WaitMs > 0 { // As if each long poll were repeated after a move.
					<-ctx.Done()
				}
				return ctx.Err()
			}}
			f, start := &feed{tenant: &tenant{watches: namespace.NewHandle(owner, "test")}}, time.Now()
			result, _, err := f.readRevisions(t.Context(), 2)
			if elapsed := time.Since(start); (result == nil) != isOutage || elapsed > 9*time.Second {
				t.Errorf("outage %t: error %v after %v, expected one only in an outage, within 9 s", isOutage, err, elapsed)
			}
		})
	}
}

func TestNewWatchSurvivesACompactionDuringItsCreation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestListener(t)
		var isArmed atomic.Bool
		l.config.Calls = interceptedOwner{l.owner, func(context.Context, *api.Request) error {
			if isArmed.Swap(false) { // The new watch has read the head at revision 1.
				l.commit(newPut("k", 1))
				l.commit(newPut("k", 1))
				l.write(&wire.NamespaceWrite{CompactRevision: new(int64(3))})
				time.Sleep(time.Millisecond) // The feed passes that head.
			}
			return nil
		}}
		l.watch(&etcdserverpb.WatchCreateRequest{Key: []byte("other")})
		isArmed.Store(true)
		if response := l.watch(&etcdserverpb.WatchCreateRequest{Key: []byte("k")}).receive(); len(response.Events) != 2 {
			t.Errorf("response {%v}, expected 2 events", response)
		}
		t.Cleanup(func() { time.Sleep(time.Second) }) // The feed ends after feedRetryDelay.
	})
}
