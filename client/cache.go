package client

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"time"
)

// Bounds on the delay before a Cache lists again.
const (
	minRelistDelay = 50 * time.Millisecond
	maxRelistDelay = 5 * time.Second
)

// CacheOptions qualifies a Cache. Every field is optional.
type CacheOptions struct {
	// SkipRenewals leaves out renewals, so that a lease keeps the version and value of its last other change or list.
	SkipRenewals bool
}

// Cache is a local copy of the records of a prefix, which a list fills and a watch keeps current. It can be stale, so
// decide ownership with a lease or a condition. It is safe for concurrent use. Callers must not modify a record's bytes.
//
// After Close or a permanent failure, such as ErrPermissionDenied or ErrWrongCluster, every read returns that error.
type Cache struct {
	client  *Client
	prefix  string
	options CacheOptions
	// ctx ends with the Cache. Its cause is the error that reads return.
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex   sync.RWMutex
	records map[string]Record
	// changed is closed and replaced after each change of records.
	changed chan struct{}
}

// CachePrefix lists prefix, and then follows its changes. It lists again whenever the history is lost.
// ctx limits only the first list. The caller must call Close.
func (c *Client) CachePrefix(ctx context.Context, prefix string, options CacheOptions) (*Cache, error) {
	cache := &Cache{client: c, prefix: prefix, options: options, changed: make(chan struct{})}
	watcher, err := cache.loadRecords(ctx)
	if err != nil {
		return nil, err
	}
	cache.ctx, cache.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	go func() { cache.cancel(cache.followChanges(watcher)) }()
	return cache, nil
}

// Get returns the record of key, or ErrNotFound.
func (c *Cache) Get(key string) (Record, error) {
	if err := context.Cause(c.ctx); err != nil {
		return Record{}, err
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	record, exists := c.records[key]
	if !exists {
		return Record{}, ErrNotFound
	}
	return record, nil
}

// GetRecords returns a copy of the map of records, by key.
func (c *Cache) GetRecords() (map[string]Record, error) {
	if err := context.Cause(c.ctx); err != nil {
		return nil, err
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return maps.Clone(c.records), nil
}

// WaitUntil calls predicate at once and after changes, until it returns true or ctx ends.
// predicate must not call the Cache, and must not modify or keep records.
func (c *Cache) WaitUntil(ctx context.Context, predicate func(records map[string]Record) bool) error {
	for c.ctx.Err() == nil {
		isTrue, changed := c.evaluatePredicate(predicate)
		if isTrue {
			return nil
		}
		select {
		case <-changed:
		case <-c.ctx.Done():
		case <-ctx.Done():
			return getContextError(ctx)
		}
	}
	return context.Cause(c.ctx)
}

func (c *Cache) evaluatePredicate(predicate func(map[string]Record) bool) (isTrue bool, changed <-chan struct{}) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return predicate(c.records), c.changed
}

// Close stops following the prefix. Reads then return ErrClosed.
func (c *Cache) Close() { c.cancel(ErrClosed) }

func (c *Cache) updateRecords(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	close(c.changed)
	c.changed = make(chan struct{})
}

// loadRecords replaces the records by a new list, and returns a watcher that continues from it.
func (c *Cache) loadRecords(ctx context.Context) (*Watcher, error) {
	list, err := c.client.readAllPages(ctx, c.prefix, ListOptions{})
	if err != nil {
		return nil, err
	}
	records := make(map[string]Record, len(list.Records))
	for _, record := range list.Records {
		records[record.Key] = record
	}
	c.updateRecords(func() { c.records = records })
	return c.client.Watch(ctx, c.prefix, WatchOptions{Prefix: true, SkipRenewals: c.options.SkipRenewals, After: list.Cursor})
}

// followChanges returns the first error that a new list cannot repair.
func (c *Cache) followChanges(watcher *Watcher) error {
	err := c.applyEvents(watcher)
	for delay := minRelistDelay; isRepairedByList(err); delay = min(2*delay, maxRelistDelay) {
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
		watcher, err = c.loadRecords(c.ctx)
		if err != nil {
			continue
		}
		loadedAt := time.Now()
		err = c.applyEvents(watcher)
		if time.Since(loadedAt) > maxRelistDelay {
			delay = minRelistDelay
		}
	}
	return err
}

func isRepairedByList(err error) bool {
	return errors.Is(err, ErrHistoryLost) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrTooManyRequests)
}

// applyEvents returns the error that ends watcher.
func (c *Cache) applyEvents(watcher *Watcher) error {
	defer watcher.Close()
	for {
		events, err := watcher.Next(c.ctx)
		if err != nil {
			return err
		}
		c.updateRecords(func() {
			for _, event := range events {
				applyEvent(c.records, event)
			}
		})
	}
}

func applyEvent(records map[string]Record, event Event) {
	switch {
	case event.Version < records[event.Key].Version: // The watch repeats a change that the list has shown.
	case event.Type == EventPut, event.Type == EventAcquire, event.Type == EventRenew:
		records[event.Key] = event.Record
	default:
		delete(records, event.Key)
	}
}
