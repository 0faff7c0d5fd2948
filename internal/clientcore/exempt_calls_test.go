package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// A gateway's lists and locks share its client with calls that return overloads, and so obey no pause.
func TestCallsThatReturnOverloadProlongNoPause(t *testing.T) {
	const pause, interval = 50 * time.Millisecond, 100 * time.Millisecond
	h := newHarness(t, 1, Config{})
	h.Serve = func(attempt) *api.Response { return &api.Response{RetryAfterMs: uint32(pause.Milliseconds())} }
	h.warmUp()
	h.Serve = func(attempt) *api.Response { return &api.Response{} }
	var read *future
	for index := range 100 {
		h.core.Start(&Call{Request: newGet("other"), ReturnsOverload: true, Handler: HandlerFunc(func(Result) {})})
		if h.Advance(interval); index == 0 {
			read = h.start(newGet("k"), time.Minute)
		}
	}
	expectEqual(t, "the read has ended within 10 s", read.isDone, true)
}
