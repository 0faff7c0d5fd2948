package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"
)

// overloadRetryDelay bounds the wait of an observer whose read has exceeded a limit.
const overloadRetryDelay = 500 * time.Millisecond

// Election chooses one leader among the candidates for a key. It is a lock whose holder publishes a value.
type Election struct {
	client *Client
	key    string
}

// Leadership is the Lease of an elected leader.
type Leadership struct{ *Lease }

// NewElection returns the election on key. It sends nothing.
func (c *Client) NewElection(key string) *Election { return &Election{client: c, key: key} }

// Campaign waits until the caller leads, in first-come order. options.Value is what observers see.
func (e *Election) Campaign(ctx context.Context, options LeaseOptions) (*Leadership, error) {
	lease, err := e.client.Lock(ctx, e.key, options)
	if err != nil {
		return nil, err
	}
	return &Leadership{lease}, nil
}

// Proclaim replaces the leader's value.
func (l *Leadership) Proclaim(ctx context.Context, value []byte) error {
	_, err := l.SetValue(ctx, value)
	return err
}

// Resign passes the leadership to the next candidate.
func (l *Leadership) Resign(ctx context.Context) error { return l.Release(ctx) }

// GetLeader returns the leader's record, or ErrNotFound if there is no leader.
func (e *Election) GetLeader(ctx context.Context) (Record, error) {
	result, err := e.client.Get(ctx, e.key)
	if err == nil && result.Token == 0 {
		return Record{}, fmt.Errorf("%w: key %q is not a lease", ErrNotFound, e.key)
	}
	return result.Record, err
}

// Observe yields the current leader, and then each change of the leader or its value. A Record whose Token is 0
// means that there is no leader. An observer that falls behind skips to the latest state. The sequence waits through
// outages, and ends with an error when ctx ends.
func (e *Election) Observe(ctx context.Context) iter.Seq2[Record, error] {
	return e.ObserveForProxy(ctx, nil)
}

// ObserveForProxy is Observe with proxy as WatchOptions.Proxy.
func (e *Election) ObserveForProxy(ctx context.Context, proxy *Proxy) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		var last *Record
		report := func(leader Record) bool {
			if last != nil && last.Token == leader.Token && bytes.Equal(last.Value, leader.Value) {
				return true
			}
			last = &leader
			return yield(leader, nil)
		}
		for {
			err := e.followLeader(ctx, proxy, report)
			if err == nil {
				return
			}
			isTimeout := errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil
			if errors.Is(err, ErrTooManyRequests) {
				select {
				case <-time.After(overloadRetryDelay/2 + rand.N(overloadRetryDelay/2)):
				case <-ctx.Done(): // The next attempt returns its error.
				}
			} else if !isTimeout && !errors.Is(err, ErrHistoryLost) {
				yield(Record{}, err)
				return
			}
		}
	}
}

// followLeader calls report with each state of the key, until it returns false or a request fails.
func (e *Election) followLeader(ctx context.Context, proxy *Proxy, report func(Record) bool) error {
	watcher, err := e.client.Watch(ctx, e.key, WatchOptions{Proxy: proxy})
	if err != nil {
		return err
	}
	defer watcher.Close()
	for {
		// A read after each batch of events cannot go back in time, as events from before the first read would.
		leader, err := e.GetLeader(ctx)
		if errors.Is(err, ErrNotFound) {
			leader = Record{Key: e.key}
		} else if err != nil {
			return err
		}
		if !report(leader) {
			return nil
		}
		if err := waitForChange(ctx, watcher, leader); err != nil {
			return err
		}
	}
}

// waitForChange returns after an event that is not a renewal of leader with the same value.
func waitForChange(ctx context.Context, watcher *Watcher, leader Record) error {
	for {
		events, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		for _, event := range events {
			if event.Type != EventRenew || event.Token != leader.Token || !bytes.Equal(event.Value, leader.Value) {
				return nil
			}
		}
	}
}
