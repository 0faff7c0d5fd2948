package client

import (
	"context"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/session"
)

// Cursor is an opaque position in the history of one key or prefix. It stays valid across failovers, moves and
// splits. It has MarshalText and UnmarshalText, so it can be stored and used by another Client.
type Cursor = session.Cursor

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
}

// Watcher reports changes with no gap. Each key's events come in order, as do those of one {tag}.
// Events in different partitions have no order. Only one goroutine may call Next.
type Watcher struct {
	client *Client
	core   *session.Watch
	ready  signal
}

// Watch starts watching key. ctx limits only the start. The caller must call Close.
func (c *Client) Watch(ctx context.Context, key string, options WatchOptions) (*Watcher, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	w := &Watcher{client: c, ready: newSignal()}
	c.lock()
	w.core = c.session.Watch(session.WatchOptions{
		Key: []byte(key), IsPrefix: options.Prefix, SkipRenewals: options.SkipRenewals, After: options.After,
	}, w.ready.raise)
	c.unlock()
	err := c.waitUntil(ctx, w.ready, getRequestError, w.core.AddObstacle, func() (bool, error) {
		if w.core.IsStarted() {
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

// Next waits for events, and returns one or more from one partition. It can be called again after ctx has ended.
// Every other error, such as ErrHistoryLost, is final.
func (w *Watcher) Next(ctx context.Context) ([]Event, error) {
	var messages []*api.Event
	err := w.client.waitUntil(ctx, w.ready, getContextError, w.core.AddObstacle, func() (isReady bool, err error) {
		messages, err = w.core.Take()
		return len(messages) > 0, err
	})
	if err != nil {
		return nil, err
	}
	events := make([]Event, len(messages))
	for index, message := range messages {
		events[index] = Event{Type: message.Type, Record: newRecord(message.Record)}
	}
	return events, nil
}

// Cursor returns the position after the events that Next has returned.
func (w *Watcher) Cursor() Cursor {
	w.client.lock()
	defer w.client.unlock()
	return w.core.Cursor()
}

// Close ends the watch. Next then returns ErrClosed, after the events that had already arrived.
func (w *Watcher) Close() {
	w.client.lock()
	defer w.client.unlock()
	w.core.Cancel(ErrClosed)
}
