package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// runWatchHandover returns the error of a poll that another call's redirect moves to a new owner, whose history starts
// after the poll's version. The old owner redirects the poll itself after delay.
func runWatchHandover(t *testing.T, delay time.Duration) error {
	const quietVersion = 100
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = serveNothing
	h.start(newGet("other"), 0)
	watch := h.start(&api.Request{Operation: api.Operation_OPERATION_WATCH, Key: []byte("k"), AfterVersion: 1, WaitMs: 2000}, 0)
	h.Advance(10 * time.Millisecond)
	h.SetRoute(1, 2, "b", "c", "a")
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_WATCH && sent.AfterVersion < quietVersion {
			return &api.Response{Status: api.Status_STATUS_HISTORY_LOST}
		}
		return &api.Response{}
	}
	read, polled := h.Sent[0], h.Sent[1]
	h.Reply(read, h.Answer(read))
	h.Advance(delay)
	redirect := h.Answer(polled)
	redirect.CommitVersion = quietVersion
	h.Reply(polled, redirect)
	h.expectIdle()
	return h.wait(watch).Err
}

func TestRedirectOfASupersededAttemptAdvancesItsWatch(t *testing.T) {
	expectError(t, runWatchHandover(t, 0), nil)
}

func TestWatchSurvivesAHandoverWhoseRedirectArrivesLate(t *testing.T) {
	expectError(t, runWatchHandover(t, 10*roundTrip), nil)
}

func TestWatchAwaitsARedirectOnlyForTheTimeoutOfItsOldOwner(t *testing.T) {
	expectError(t, runWatchHandover(t, 2*minTimeout), ErrHistoryLost)
}
