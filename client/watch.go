package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// Cursor is an opaque position in the history of one key or prefix. It stays valid across failovers, moves and
// splits while the cluster stores that history.
// It has MarshalText and UnmarshalText, so it can be stored and used by another Client.
type Cursor = clientcore.Cursor

// EventType tells what changed a key.
type EventType = api.EventType

// The types of event.
const (
	EventPut     = api.EventType_EVENT_TYPE_PUT
	EventDelete  = api.EventType_EVENT_TYPE_DELETE
	EventAcquire = api.EventType_EVENT_TYPE_ACQUIRE
	EventRenew   = api.EventType_EVENT_TYPE_RENEW
	EventRelease = api.EventType_EVENT_TYPE_RELEASE
	EventExpire  = api.EventType_EVENT_TYPE_EXPIRE
)

// Event is one committed change. Version is that of the change, also for a removal.
type Event struct {
	Type EventType
	Record
	// IsRevocation marks an EventRelease that an administrator caused.
	IsRevocation bool
}

// WatchOptions qualifies a watch. Every field is optional.
type WatchOptions struct {
	// Prefix watches every key that starts with the given key.
	Prefix bool
	// SkipRenewals leaves out EventRenew, so that a lease reports only its changes of holder.
	SkipRenewals bool
	// After is a cursor from a list or an earlier watch of the same key or prefix.
	// If it is zero, the watch reports the changes that start after Watch returns.
	After Cursor
	// Proxy is set if the watch is for another program. Events count until Next returns them.
	Proxy *Proxy
}

// Watcher reports changes with no gap. Each key's events come in order, as do those of one {tag}.
// Events in different partitions have no order. Only one goroutine may call Next.
type Watcher struct {
	client  *Client
	core    *clientcore.Watch
	account *proxyAccount
	// batches holds the next result of Next. The goroutine that receives a response fills it, so that thousands of
	// woken watchers do not contend for the Client's mutex. isBehind is set if core may hold more.
	batches  chan watchBatch
	isBehind atomic.Bool
	// returned is the position of the last batch that Next has returned.
	returnedMutex sync.Mutex
	returned      watchPosition

	// The Client's mutex guards the remaining fields. cursorBeforeBatch precedes the content of batches.
	isStarted, isFilling bool
	cursorBeforeBatch    Cursor
}

// watchBatch is one result of clientcore.Watch.Take.
type watchBatch struct {
	events []*api.Event
	err    error
	after  watchPosition
}

// watchPosition is a cursor, and the time on the Client's clock until which it stands for the current one.
type watchPosition struct {
	cursor    Cursor
	expiresAt time.Duration
}

// maxCursorAge is below the period of the progress that alone advances the cursor of a watch without events.
const maxCursorAge = time.Second

// Watch starts watching key. ctx limits only the start. The caller must call Close.
func (c *Client) Watch(ctx context.Context, key string, options WatchOptions) (*Watcher, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	account, proxy := openProxyAccount(options.Proxy)
	w, ready := &Watcher{client: c, account: account, batches: make(chan watchBatch, 1)}, newSignal()
	c.lock()
	w.core = c.core.Watch(clientcore.WatchOptions{
		Key: []byte(key), IsPrefix: options.Prefix, SkipRenewals: options.SkipRenewals, After: options.After, Proxy: proxy,
	}, func() {
		if w.isStarted {
			w.fill()
		} else {
			ready.raise()
		}
	})
	c.unlock()
	err := c.waitUntil(ctx, ready, getRequestError, w.core.AddLastError, func() (bool, error) {
		if w.isStarted = w.core.IsStarted(); w.isStarted {
			w.fill()
			return true, nil
		}
		return false, w.core.Err()
	})
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// fill moves the next result from core to batches, if that is empty. The caller holds the Client's mutex.
func (w *Watcher) fill() {
	w.isBehind.Store(true)
	if w.isFilling || len(w.batches) > 0 {
		return
	}
	if w.core.IsReady() {
		var batch watchBatch
		w.cursorBeforeBatch, w.isFilling = w.core.Cursor(), true
		batch.events, batch.err = w.core.Take() // It can call fill again.
		batch.after, w.isFilling = watchPosition{w.core.Cursor(), w.client.now + maxCursorAge}, false
		w.isBehind.Store(w.core.IsReady())
		w.batches <- batch
	} else {
		w.isBehind.Store(false)
	}
}

// Next waits for events, and returns one or more from one partition. It can be called again after ctx has ended.
// Every other error, such as ErrHistoryLost, is final.
func (w *Watcher) Next(ctx context.Context) ([]Event, error) {
	if w.isBehind.Load() {
		w.client.lock()
		w.fill()
		w.client.unlock()
	}
	if ctx.Err() == nil {
		select {
		case batch := <-w.batches:
			w.returnedMutex.Lock()
			w.returned = batch.after
			w.returnedMutex.Unlock()
			if w.account != nil {
				_ = w.account.bytes.add(-clientcore.EstimateBytes(batch.events...)) // Only growth can fail.
			}
			return newEvents(batch.events), batch.err
		case <-ctx.Done():
		}
	}
	cause := getContextError(ctx)
	w.client.lock()
	defer w.client.unlock()
	return nil, w.core.AddLastError(cause)
}

func newEvents(messages []*api.Event) (events []Event) {
	events = slices.Grow(events, len(messages))
	for _, message := range messages {
		events = append(events, Event{message.Type, NewRecord(message.Record), message.IsRevocation})
	}
	return events
}

// Cursor returns the position after the events that Next has returned.
func (w *Watcher) Cursor() Cursor {
	w.returnedMutex.Lock()
	returned := w.returned
	w.returnedMutex.Unlock()
	if w.client.readClock() < returned.expiresAt {
		return returned.cursor
	}
	w.client.lock()
	defer w.client.unlock()
	if len(w.batches) > 0 {
		return w.cursorBeforeBatch
	}
	return w.core.Cursor()
}

// RequestProgress asks the owners for their latest versions, and waits for the answers. A watch without unread events
// then has a Cursor that follows the earlier writes of other keys. By itself, a cursor advances every 2 seconds.
func (w *Watcher) RequestProgress(ctx context.Context) error {
	done := make(chan struct{})
	w.client.lock()
	w.core.RequestProgress(func() { close(done) })
	w.client.unlock()
	select {
	case <-done:
		w.returnedMutex.Lock()
		defer w.returnedMutex.Unlock()
		w.returned.expiresAt = 0
		return nil
	case <-ctx.Done():
		return getContextError(ctx)
	}
}

// Close ends the watch. Next then returns ErrClosed, after the events that had already arrived.
func (w *Watcher) Close() {
	w.client.lock()
	defer w.client.unlock()
	w.core.Cancel(ErrClosed)
	w.account.close()
}
