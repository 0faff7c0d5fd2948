package clientcore

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func newKeyedPut(seenVersion uint64) *api.Request {
	request := newPut("k")
	request.IdempotencyKey, request.SeenVersion = []byte("once"), seenVersion
	return request
}

// dropOutcomes models an owner at version 20 that has dropped the outcomes below it.
func (h *harness) dropOutcomes() {
	const commitVersion = 20
	h.CommitVersion = commitVersion
	h.Serve = func(sent attempt) *api.Response {
		if sent.IsWrite() && sent.SeenVersion != 0 && sent.SeenVersion < commitVersion {
			return &api.Response{Status: api.Status_STATUS_OUTCOME_EXPIRED, IsSeenVersionStale: true}
		}
		return &api.Response{}
	}
}

func (h *harness) expectSeenVersions(expected ...uint64) {
	h.t.Helper()
	var versions []uint64
	for _, sent := range h.GetSent(api.Operation_OPERATION_PUT) {
		if len(versions) == 0 || versions[len(versions)-1] != sent.SeenVersion {
			versions = append(versions, sent.SeenVersion)
		}
	}
	expectEqual(h.t, "seen versions", fmt.Sprint(versions), fmt.Sprint(expected))
}

func TestKeyedWriteInDoubtKeepsItsSeenVersion(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.Serve = serveNothing
	put := h.start(newKeyedPut(0), 0)
	h.Advance(time.Second)
	h.dropOutcomes()
	expectError(t, h.wait(put).Err, ErrUnknown)
	h.expectSeenVersions(10)
}

func TestKeyedWriteReplacesAStaleSeenVersion(t *testing.T) {
	h, request := newHarness(t, 1, Config{}), newKeyedPut(0)
	h.warmUp()
	h.dropOutcomes()
	expectError(t, h.do(request).Err, nil)
	h.expectSeenVersions(10, 20)
	expectEqual(t, "seen version left in the request", request.SeenVersion, 0)
}

func TestKeyedWriteKeepsItsCallersSeenVersion(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.dropOutcomes()
	expectError(t, h.do(newKeyedPut(5)).Err, ErrUnknown)
	h.expectSeenVersions(5)
}

// The call may be a repetition, whose first outcome expires while it waits.
func TestKeyedWriteTakesNoSeenVersionAfterTheGracePeriod(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.Dead = map[string]bool{"a": true, "b": true, "c": true}
	put := h.start(newKeyedPut(0), 0)
	h.Advance(api.IdempotencyGracePeriod)
	clear(h.Dead)
	h.dropOutcomes()
	expectError(t, h.wait(put).Err, ErrUnknown)
	h.expectSeenVersions(1)
}

func TestSharedAcquisitionEndsWithItsExpiredOutcome(t *testing.T) {
	h, waiter := newHarness(t, 1, Config{}), &contender{}
	h.dropOutcomes()
	options := LeaseOptions{Key: []byte("k"), Holder: []byte("h"), TTL: testTTL, Waits: true, IdempotencyKey: []byte("once"), SeenVersion: 5}
	h.core.Acquire(options, func(_ *Lease, result Result) { waiter.err, waiter.isDone = result.Err, true })
	expectError(t, h.waitForAcquisition(waiter).err, ErrUnknown)
	expectEqual(t, "count of attempts", len(h.GetSent(api.Operation_OPERATION_LOCK_ENQUEUE)), 1)
}

func TestWriteIsNotSentAfterItsCallersDeadline(t *testing.T) {
	h, put := newHarness(t, 1, Config{}), &future{}
	h.core.Start(&Call{Request: newPut("k"), CallerTimeout: time.Second, Handler: HandlerFunc(func(result Result) {
		put.Result, put.isDone = result, true
	})})
	h.Time += 2 * time.Second // The process is paused while the call waits for its route.
	expectError(t, h.wait(put).Err, context.DeadlineExceeded)
	h.expectSeenVersions()
}

func TestResponseThatHasWaitedForAPausedClientGivesNoSeenVersion(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(attempt) *api.Response { return &api.Response{} }
	read := h.start(newGet("k"), 0)
	h.Time += 35 * time.Second
	expectError(t, h.wait(read).Err, nil)
	h.dropOutcomes()
	expectError(t, h.do(newPut("k")).Err, nil)
	h.expectSeenVersions(20)
}
