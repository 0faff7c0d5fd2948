package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestBusyClientWithSlowAnswersFindsARelay(t *testing.T) {
	for name, test := range map[string]struct{ pathLatency, commitLatency time.Duration }{
		"distant":      {260 * time.Millisecond, 0},
		"very distant": {600 * time.Millisecond, 0},
		"slow commits": {roundTrip, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 16, Config{})
			for _, partition := range h.layout.Roots()[8:] {
				h.setRoute(partition, 1, "b", "c", "a")
			}
			h.getLatency = func() time.Duration { return test.pathLatency }
			h.serve = func(sent attempt) *api.Response {
				if !sent.IsWrite() {
					return &api.Response{}
				}
				h.schedule(test.commitLatency, func() { h.reply(sent, h.commitWrite(sent)) })
				return nil
			}
			var longestWait time.Duration
			for index := range 2000 {
				h.silent["a"] = index >= 500
				startedAt := h.now
				h.session.Do(newPut(fmt.Sprint(index)), 0, func(result Result) {
					expectError(t, result.Err, nil)
					longestWait = max(longestWait, h.now-startedAt)
				})
				h.advance(20 * time.Millisecond)
			}
			h.runUntil("the end of all calls", func() bool { return h.session.callCount == 0 })
			expectAtMost(t, "longest wait", longestWait, 10*time.Second)
		})
	}
}
