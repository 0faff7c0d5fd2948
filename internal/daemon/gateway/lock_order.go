package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
)

// maxLockStartInterval bounds the time by which a delayed Lock call starts before its successor.
const maxLockStartInterval = 50 * time.Millisecond

// lockOrder keeps the arrival order of a connection's Lock calls for one key if they wait for the same probe.
// See journal/bug-probe-wait-reorders-lock-calls.md.
type lockOrder struct {
	// latestStarts maps a lockOrderKey to the *lockStart of its latest call, until that call returns.
	latestStarts sync.Map
}

type lockOrderKey struct {
	connection *pacedconn.Classifier
	key        string
}

type lockStart struct {
	arrivedAt time.Time
	// startAt is final once prepared is closed. It excludes the lateness of timers, which would add up along a backlog.
	startAt  time.Time
	prepared chan struct{}
}

// prepareInOrder calls prepare after that of the previous call with key, or once ctx has ended, and returns its error.
// The caller must call remove when its Lock returns, also after an error.
func (o *lockOrder) prepareInOrder(ctx context.Context, key lockOrderKey, prepare func(context.Context) error) (remove func(), _ error) {
	now := time.Now()
	start := &lockStart{arrivedAt: now, startAt: now, prepared: make(chan struct{})}
	defer close(start.prepared)
	if previous, exists := o.latestStarts.Swap(key, start); exists {
		start.waitForPredecessor(ctx, previous.(*lockStart))
	}
	calledAt := time.Now()
	err := prepare(ctx)
	start.startAt = start.startAt.Add(time.Since(calledAt))
	return func() { o.latestStarts.CompareAndDelete(key, start) }, err
}

func (s *lockStart) waitForPredecessor(ctx context.Context, previous *lockStart) {
	select {
	case <-previous.prepared:
	case <-ctx.Done():
		return
	}
	// Calls that start together race to the owner. With half the interval of their arrivals, a backlog still shrinks.
	interval := min(s.arrivedAt.Sub(previous.arrivedAt)/2, maxLockStartInterval)
	if startAt := previous.startAt.Add(interval); startAt.After(s.startAt) {
		s.startAt = startAt
		select {
		case <-time.After(time.Until(startAt)):
		case <-ctx.Done():
		}
	}
}
