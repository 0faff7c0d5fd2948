package gateway

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
)

// maxLockStartInterval bounds the time by which a delayed Lock call starts before its successor.
const maxLockStartInterval = 50 * time.Millisecond

// lockOrder keeps the arrival order of a connection's Lock calls for one key if they wait for the same probe.
// See journal/bugs/probe-wait-reorders-lock-calls.md.
type lockOrder struct {
	mutex sync.Mutex
	// starts holds the *lockStart of each call in arrival order, until its preparation fails or it returns.
	starts map[lockOrderKey]*list.List
}

type lockOrderKey struct {
	connection *pacedconn.Classifier
	key        string
}

type lockStart struct {
	arrivedAt time.Time
	// startAt excludes the lateness of timers, which would add up along a backlog.
	startAt   time.Time
	hasFailed bool
	// prepared is closed once startAt and hasFailed are final.
	prepared chan struct{}
}

// prepareInOrder calls prepare after those of the earlier calls with key, or once ctx has ended, and returns its error.
// The caller must call remove when its Lock returns.
func (o *lockOrder) prepareInOrder(ctx context.Context, key lockOrderKey, prepare func(context.Context) error) (remove func(), _ error) {
	now := time.Now()
	start := &lockStart{arrivedAt: now, startAt: now, prepared: make(chan struct{})}
	defer close(start.prepared)
	element := o.addStart(key, start)
	if previous := o.waitForPredecessor(ctx, element); previous != nil {
		start.waitForInterval(ctx, previous)
	}
	calledAt := time.Now()
	if err := prepare(ctx); err != nil {
		start.hasFailed = true
		o.removeStart(key, element)
		return func() {}, err
	}
	start.startAt = start.startAt.Add(time.Since(calledAt))
	return func() { o.removeStart(key, element) }, nil
}

func (o *lockOrder) addStart(key lockOrderKey, start *lockStart) *list.Element {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.starts == nil {
		o.starts = map[lockOrderKey]*list.List{}
	}
	if o.starts[key] == nil {
		o.starts[key] = list.New()
	}
	return o.starts[key].PushBack(start)
}

func (o *lockOrder) removeStart(key lockOrderKey, element *list.Element) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.starts[key].Remove(element); o.starts[key].Len() == 0 {
		delete(o.starts, key)
	}
}

// waitForPredecessor returns the latest call before element whose preparation succeeds, or nil if none does or ctx ends.
func (o *lockOrder) waitForPredecessor(ctx context.Context, element *list.Element) *lockStart {
	for {
		o.mutex.Lock()
		previousElement := element.Prev()
		o.mutex.Unlock()
		if previousElement == nil {
			return nil
		}
		previous := previousElement.Value.(*lockStart)
		select {
		case <-previous.prepared:
		case <-ctx.Done():
			return nil
		}
		if !previous.hasFailed {
			return previous
		}
		element.Value.(*lockStart).startAt = time.Now()
	}
}

func (s *lockStart) waitForInterval(ctx context.Context, previous *lockStart) {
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
