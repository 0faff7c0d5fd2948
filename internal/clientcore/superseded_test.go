package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// startResentCall returns a call whose owner answers only probes, and its first two attempts.
func startResentCall(t *testing.T, request *api.Request) (h *harness, call *future, attempts []attempt) {
	h = newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = serveNothing
	call = h.start(request, time.Minute)
	h.RunUntil("the second attempt", func() bool { return len(h.GetSent(request.Operation)) == 2 })
	return h, call, h.GetSent(request.Operation)
}

// Probes pass the owner's commit queue, so a renewal that waits there looks lost. Its second attempt waits as long again.
func TestLeaseSurvivesCommitsThatTakeHalfOfItsTTL(t *testing.T) {
	const ttl, commitDelay = 8 * time.Second, 3900 * time.Millisecond
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = serveToken
	var lease *Lease
	h.core.Acquire(LeaseOptions{Key: []byte("k"), TTL: ttl}, func(acquired *Lease, _ Result) { lease = acquired })
	h.RunUntil("the acquisition", func() bool { return lease != nil })
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(commitDelay, func() { h.Reply(sent, &api.Response{TtlMs: uint32(ttl.Milliseconds())}) })
		return nil
	}
	h.Advance(3 * ttl)
	expectError(t, lease.Err(), nil)
}

func TestSuccessOfASupersededAttemptEndsTheWrite(t *testing.T) {
	h, write, attempts := startResentCall(t, newPut("k"))
	h.Reply(attempts[0], &api.Response{Version: 11})
	expectEqual(t, "version", write.Response.GetVersion(), 11)
	expectEqual(t, "time of the first attempt", write.FirstAttemptAt, attempts[0].SentAt)
	h.Reply(attempts[1], &api.Response{Version: 11})
	h.expectIdle()
}

func TestFailureOfASupersededAttemptIsIgnored(t *testing.T) {
	h, write, attempts := startResentCall(t, newPut("k"))
	h.Reply(attempts[0], &api.Response{Status: api.Status_STATUS_CONDITION_FAILED})
	expectEqual(t, "end after the late failure", write.isDone, false)
	h.Reply(attempts[1], &api.Response{Version: 11})
	expectEqual(t, "version", write.Response.GetVersion(), 11)
	h.expectIdle()
}

func TestSupersededAttemptDoesNotEndTheNextUseOfItsCall(t *testing.T) {
	h, write, attempts := startResentCall(t, newPut("k"))
	h.Reply(attempts[1], &api.Response{Version: 11})
	write.isDone, write.call.Request = false, newPut("other")
	h.core.Start(write.call)
	h.Reply(attempts[0], &api.Response{Version: 11})
	expectEqual(t, "end of the second write", write.isDone, false)
}
