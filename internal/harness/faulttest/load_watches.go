package faulttest

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// watcher follows watchedPrefix throughout a run. After a loss of history it starts a new watch.
type watcher struct {
	run  *run
	name string
	// gate is held while the scenario keeps the watcher from reading.
	gate sync.Mutex

	mutex sync.Mutex
	// watches holds an operation for each watch. The last one receives the events.
	watches []history.Operation
	// versions holds each key's last version received.
	versions map[string]uint64
}

func (l *load) startWatchers(gateways *gatewaySet) {
	r := l.run
	c := r.newCaller("watcher")
	native := &watcher{run: r, name: c.name, versions: map[string]uint64{}}
	remote := &watcher{run: r, name: "grpc watcher", versions: map[string]uint64{}}
	l.watchers = []*watcher{native, remote}
	r.tasks.Go(func() { native.watchNatively(c.client) })
	r.tasks.Go(func() { remote.watchThroughGateway(gateways) })
	r.waitUntil(maxOutage, "the start of the watches", func() bool { return native.countWatches() > 0 && remote.countWatches() > 0 })
}

func (w *watcher) addWatch() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.run.readClock()
	w.watches = append(w.watches, history.Operation{
		Kind: history.KindWatch, Key: watchedPrefix, Client: getClientID(w.name), Call: now, Return: now,
		Detail: &history.Detail{IsPrefix: true, IsEstablished: true},
	})
}

// addEvent blocks while the gate is held.
func (w *watcher) addEvent(eventType api.EventType, key string, value []byte, version uint64) {
	w.gate.Lock()
	defer w.gate.Unlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	watch := &w.watches[len(w.watches)-1]
	event := &api.Event{Type: eventType, Record: &api.Record{Key: []byte(key), Value: value, Version: version}}
	watch.Return, watch.Detail.Items = w.run.readClock(), append(watch.Detail.Items, history.NewEventItem(event))
	w.versions[key] = version
}

func (w *watcher) countWatches() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.watches)
}

func (w *watcher) getVersion(key string) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.versions[key]
}

// listOperations returns a copy of the watches so far.
func (w *watcher) listOperations() (operations []history.Operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, watch := range w.watches {
		detail := *watch.Detail
		watch.Detail = &detail
		operations = append(operations, watch)
	}
	return operations
}

func (w *watcher) watchNatively(c *client.Client) {
	for ctx := w.run.ctx; ctx.Err() == nil; {
		if err := w.followWatch(ctx, c); ctx.Err() == nil {
			w.run.require(errors.Is(err, client.ErrHistoryLost), "the watch ended with: %v", err)
		}
	}
}

func (w *watcher) followWatch(ctx context.Context, c *client.Client) error {
	watch, err := c.Watch(ctx, watchedPrefix, client.WatchOptions{Prefix: true})
	if err != nil {
		return err
	}
	defer watch.Close()
	w.addWatch()
	for {
		events, err := watch.Next(ctx)
		if err != nil {
			return err
		}
		for _, event := range events {
			w.addEvent(event.Type, event.Key, event.Value, event.Version)
		}
	}
}

// watchThroughGateway resumes from its cursor on the next node whenever its stream fails.
func (w *watcher) watchThroughGateway(gateways *gatewaySet) {
	request := &api.WatchRequest{Key: watchedPrefix, Prefix: true}
	for index := 0; sleepContext(w.run.ctx, pollInterval); index++ {
		if err := w.followStream(gateways.get(index).store, request); api.FindFailure(err).GetReason() == api.Failure_HISTORY_LOST {
			request.Cursor = ""
		}
	}
}

// followStream keeps the cursor in request.
func (w *watcher) followStream(store api.StoreClient, request *api.WatchRequest) error {
	ctx, cancel := context.WithCancel(w.run.ctx)
	defer cancel()
	stream, err := store.Watch(ctx, request.CloneVT())
	if err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		if request.Cursor == "" {
			w.addWatch()
		}
		for _, change := range response.Events {
			w.addEvent(change.Type, change.Entry.Key, change.Entry.Value, change.Entry.Version)
		}
		request.Cursor = response.Cursor
	}
}

// requireWatchersInSync writes each watched key, and waits until every watcher has that write or a later one.
// The history check can then see every gap. A watcher that starts a new watch meanwhile needs a further write.
func (r *run) requireWatchersInSync() {
	for index := range 2 * watchedTagCount {
		key := r.load.registers[index].key
		for _, w := range r.load.watchers {
			watchCount, version := 0, uint64(0)
			r.waitUntil(requestTimeout, fmt.Sprintf("%s to receive the last write of %q", w.name, key), func() bool {
				if count := w.countWatches(); count != watchCount {
					watchCount, version = count, r.probe.requireSuccess(newPutRequest(key, valueBytes)).Version
				}
				return w.getVersion(key) >= version
			})
		}
	}
}
