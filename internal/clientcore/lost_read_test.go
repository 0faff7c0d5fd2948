package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestLostReadDropsTheTimeoutOfABacklogThatHasEnded(t *testing.T) {
	const backlogDelay = 4 * time.Second // It defers the next ping by as much.
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.answerAfter(backlogDelay, 4)
	expectError(t, h.do(newGet("slow")).Err, nil)
	h.Serve = serveNothing
	lost := h.start(newGet("lost"), 15*time.Second)
	h.Advance(time.Second)

	h.Serve = func(attempt) *api.Response { return &api.Response{} }
	expectError(t, h.do(newGet("prompt")).Err, nil)
	recoveredAt := h.Time
	expectError(t, h.wait(lost).Err, nil)
	expectAtMost(t, "time from the first prompt answer", h.Time-recoveredAt, backlogDelay)
}
