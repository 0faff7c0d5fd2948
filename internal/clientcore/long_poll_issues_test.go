package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// The etcd listener gives a poll 3 s beyond its wait, and takes a timeout for the lack of a leader.
func TestLongPollThatFollowsAMoveEndsWithinItsWait(t *testing.T) {
	const wait, movedAfter = 5 * time.Second, 4 * time.Second
	issue := xfail.Mark(t)
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		if sent.Link.Node == "b" {
			h.Schedule(time.Duration(sent.WaitMs)*time.Millisecond, func() { h.Reply(sent, &api.Response{}) })
			return nil
		}
		h.Schedule(movedAfter, func() {
			h.SetRoute(1, 2, "b", "c", "a")
			h.Reply(sent, h.Answer(sent))
		})
		return nil
	}
	poll := &api.Request{Operation: api.Operation_OPERATION_WATCH, Key: []byte("k"), WaitMs: uint32(wait.Milliseconds())}
	if err := h.wait(h.start(poll, wait+3*time.Second)).Err; err != nil {
		expectError(t, err, ErrUnavailable)
		issue.Errorf("the poll has failed with %q, expected an empty answer after %v", err, wait)
	}
}
