package clientcore

import (
	"context"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// A stall of the owner starts a barrier. Each later cancellation waits behind it, outlasts its caller, and so extends it.
func TestOverlappingWithdrawalsHoldBackNoCallWithoutEnd(t *testing.T) {
	const interval, latency, maxWait = 10 * time.Millisecond, 30 * time.Millisecond, time.Second
	h := newHarness(t, 1, Config{})
	var stallEnd time.Duration
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation != api.Operation_OPERATION_LOCK_WAIT {
			h.Schedule(max(latency, stallEnd-h.Time), func() { h.Reply(sent, &api.Response{Ticket: 1}) })
		}
		return nil
	}
	var waiters []*contender
	for range 400 {
		waiters = append(waiters, h.startAcquisition(true))
	}
	h.Advance(10 * latency)
	stallEnd = h.Time + 1200*time.Millisecond
	var reads []*Call
	for index, waiter := range waiters {
		waiter.Cancel(context.Canceled)
		h.Advance(interval)
		if index == len(waiters)/2 {
			for _, operation := range []api.Operation{api.Operation_OPERATION_GET, api.Operation_OPERATION_LIST} {
				reads = append(reads, h.core.Do(&api.Request{Operation: operation, Key: []byte("k")}, maxWait, func(result Result) {
					expectError(t, result.Err, nil)
				}))
			}
		}
	}
	expectEqual(t, "whether a read is active", reads[0].IsActive() || reads[1].IsActive(), false)
}
