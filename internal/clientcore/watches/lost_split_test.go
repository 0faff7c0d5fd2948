package watches

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestWatchReturnsToTheParentOfALostSplit(t *testing.T) {
	issue := xfail.Mark(t)
	h := newHistory(t, 1)
	h.Split(1)
	watch := h.core.Watch(WatchOptions{Key: []byte("k"), IsPrefix: true}, func() {})
	h.write("k", 1)
	h.RunUntil("the watch's start", watch.IsStarted)

	h.Routes.RemoveRoot(1)
	h.SetRoute(1, 3, "a", "b", "c")
	h.Disconnect("a")
	h.warmUp() // A read finds the parent.
	_, err := watch.Take()
	expectError(t, err, nil)
	h.write("k", 1)
	h.Advance(time.Minute)
	if events, err := watch.Take(); len(events) == 0 && err == nil {
		issue.Errorf("the watch has had no event for a minute after the write, expected that event or an error")
	}
}
