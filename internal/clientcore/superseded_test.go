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
	h.serve = serveNothing
	call = h.start(request, time.Minute)
	h.runUntil("the second attempt", func() bool { return len(h.getSent(request.Operation)) == 2 })
	return h, call, h.getSent(request.Operation)
}

// Probes pass the owner's commit queue, so a renewal that waits there looks lost. Its second attempt waits as long again.
func TestLeaseSurvivesCommitsThatTakeHalfOfItsTTL(t *testing.T) {
	const ttl, commitDelay = 8 * time.Second, 3900 * time.Millisecond
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.serve = func(sent attempt) *api.Response {
		h.schedule(commitDelay, func() { h.reply(sent, &api.Response{TtlMs: uint32(ttl.Milliseconds())}) })
		return nil
	}
	lease := h.session.newLease([]byte("k"), ttl, 1, h.now)
	h.advance(3 * ttl)
	expectError(t, lease.Err(), nil)
}

func TestSuccessOfASupersededAttemptEndsTheWrite(t *testing.T) {
	h, write, attempts := startResentCall(t, newPut("k"))
	h.reply(attempts[0], &api.Response{Version: 11})
	expectEqual(t, "version", write.Response.GetVersion(), 11)
	expectEqual(t, "time of the first attempt", write.FirstAttemptAt, attempts[0].sentAt)
	h.reply(attempts[1], &api.Response{Version: 11})
	h.expectIdle()
}

func TestFailureOfASupersededAttemptIsIgnored(t *testing.T) {
	h, write, attempts := startResentCall(t, newPut("k"))
	h.reply(attempts[0], &api.Response{Status: api.Status_STATUS_CONDITION_FAILED})
	expectEqual(t, "end after the late failure", write.isDone, false)
	h.reply(attempts[1], &api.Response{Version: 11})
	expectEqual(t, "version", write.Response.GetVersion(), 11)
	h.expectIdle()
}

func TestSupersededAttemptDoesNotEndTheNextUseOfItsCall(t *testing.T) {
	h, write, attempts := startResentCall(t, newPut("k"))
	h.reply(attempts[1], &api.Response{Version: 11})
	write.isDone, write.call.Request = false, newPut("other")
	h.session.Start(write.call)
	h.reply(attempts[0], &api.Response{Version: 11})
	expectEqual(t, "end of the second write", write.isDone, false)
}
