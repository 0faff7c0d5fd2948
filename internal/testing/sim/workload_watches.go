package sim

import (
	"errors"
	"time"

	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// watcher follows a prefix, and starts again if its history is lost.
type watcher struct {
	client *client
	prefix string
	watch  *clientcore.Watch
	// operation collects the events of watch.
	operation history.Operation
	// takesAt is the time before which the watcher reads nothing.
	takesAt time.Duration
	// versions holds the version of each key's last event in the present watch.
	versions   map[string]uint64
	startCount int
}

func (c *client) startWatcher(prefix string) *watcher {
	w := &watcher{client: c, prefix: prefix}
	c.simulation.watchers = append(c.simulation.watchers, w)
	c.run(w.start)
	return w
}

func (w *watcher) start() {
	c := w.client
	w.startCount++
	w.versions = map[string]uint64{}
	w.operation = history.Operation{Kind: history.KindWatch, Key: w.prefix, Client: c.id, Detail: &history.Detail{IsPrefix: true}}
	w.watchAfter(clientcore.Cursor{})
}

func (w *watcher) watchAfter(cursor clientcore.Cursor) {
	c := w.client
	w.watch = c.session.Watch(clientcore.WatchOptions{Key: []byte(w.prefix), IsPrefix: true, After: cursor}, func() {
		c.runAfter(0, func() {
			if w.client == c {
				w.takeEvents()
			}
		})
	})
}

// resumeOn continues the watch from its cursor on next, unless it has no cursor yet or either client cannot run.
// Both parts form one operation in the history, so the check for gaps covers the cursor.
func (w *watcher) resumeOn(next *client) {
	if !w.operation.Detail.IsEstablished || w.client.isPaused || next.isPaused || next.isDead {
		return
	}
	cursor := w.watch.Cursor()
	w.client.run(func() { w.watch.Cancel(errCancelled) })
	w.client = next
	next.run(func() { w.watchAfter(cursor) })
	next.simulation.counters.add("watch.resumptions", 1)
}

// runResumptions resumes the watch on a random client from time to time, until the load stops.
func (w *watcher) runResumptions() {
	s := w.client.simulation
	w.client.runAfterThinking(2*time.Second, func() {
		w.resumeOn(pick(s.random, s.clients...))
		w.runResumptions()
	})
}

// stall makes the watcher stop reading for duration.
func (w *watcher) stall(duration time.Duration) {
	w.takesAt = w.client.simulation.now + duration
	w.client.runAfter(duration, w.takeEvents)
}

func (w *watcher) takeEvents() {
	s, detail := w.client.simulation, w.operation.Detail
	if !detail.IsEstablished && w.watch.IsStarted() {
		detail.IsEstablished, w.operation.Call = true, s.now
	}
	for !s.isActive(w.takesAt) {
		events, err := w.watch.Take()
		for _, event := range events {
			item := history.NewEventItem(event)
			detail.Items, w.versions[item.Key] = append(detail.Items, item), item.Version
		}
		if err != nil {
			s.require(errors.Is(err, clientcore.ErrHistoryLost), "the watch of %q ended with %v", w.prefix, err)
			s.counters.add("watch.history_losses", 1)
			w.record()
			w.start()
		}
		if len(events) == 0 {
			return
		}
	}
}

func (w *watcher) record() {
	s := w.client.simulation
	// The watcher can go on changing its own detail.
	operation, detail := w.operation, *w.operation.Detail
	operation.Return, operation.Detail = s.now, &detail
	s.recorder.add(operation)
	s.counters.add("watch.events", uint64(len(w.operation.Detail.Items)))
}
