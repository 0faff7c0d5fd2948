package clientcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// answerAfter makes all nodes serve each call after latency, with window.
func (h *harness) answerAfter(latency time.Duration, window uint32) {
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(latency, func() { h.Reply(sent, &api.Response{Window: window}) })
		return nil
	}
}

// isolate loses all packets for 3 s, during which the client has the calls of start.
func (h *harness) isolate(start func()) {
	for _, peer := range h.core.pool.Peers {
		h.Silent[peer.Address] = true
	}
	start()
	h.Advance(3 * time.Second)
	clear(h.Silent)
	h.Sent = nil
}

func newValueRenewal(key string) *api.Request {
	request := newRenewal(key)
	request.Value, request.HasValue = []byte("v"), true
	return request
}

func TestReturningWorkerResumesItsOwnersByDeadlineAsFastAsTheyAnswer(t *testing.T) {
	const latency = 150 * time.Millisecond
	h, owners := newWorkerHarness(t)
	var calls []*future
	h.isolate(func() {
		for index := range workerKeyCount {
			calls = append(calls, h.start(newRenewal(fmt.Sprint(index)), api.DefaultTTL-time.Duration(index)*100*time.Millisecond))
		}
	})
	h.answerAfter(latency, 0)
	for _, call := range calls {
		expectError(t, h.wait(call).Err, nil)
	}
	turns := slices.CompactFunc(h.GetSent(api.Operation_OPERATION_LEASE_RENEW), func(a, b attempt) bool { return a.Address == b.Address })
	expectEqual(t, "first owner", turns[0].Address, owners[workerKeyCount-1])
	for index, turn := range turns[1:] {
		if gap := turn.SentAt - turns[index].SentAt; gap < latency || gap > latency+10*roundTrip {
			t.Errorf("turn %d follows the previous one after %v, expected about %v", index+1, gap, latency)
		}
	}
	expectAtMost(t, "PING count after the outage", len(h.GetSent(api.Operation_OPERATION_PING)), 2)
}

func TestCallWaitsForItsOwnersTurnForAtMostHalfOfItsTime(t *testing.T) {
	h, _ := newWorkerHarness(t)
	h.isolate(func() {
		for index := range workerKeyCount {
			h.start(newRenewal(fmt.Sprint(index)), 5*time.Second)
		}
	})
	h.answerAfter(time.Second, 0)
	h.Advance(1200 * time.Millisecond)
	keys := map[string]bool{}
	for _, sent := range h.GetSent(api.Operation_OPERATION_LEASE_RENEW) {
		keys[string(sent.Key)] = true
	}
	expectEqual(t, "count of sent renewals", len(keys), workerKeyCount)
	expectAtMost(t, "attempt count", len(h.GetSent(api.Operation_OPERATION_LEASE_RENEW)), 2*workerKeyCount)
}

func TestStaleReadsAreSpreadOnlyWhileAnswersAreSlow(t *testing.T) {
	const readCount = 1000
	countSentReads := func(latency time.Duration) int {
		h := newHarness(t, 1, Config{})
		h.warmUp()
		h.isolate(func() {
			for index := range readCount {
				h.start(newGet(fmt.Sprint(index)), 15*time.Second)
			}
		})
		h.answerAfter(latency, 0)
		h.Advance(time.Second)
		reads := h.GetSent(api.Operation_OPERATION_GET)
		expectEqual(t, "class of a stale read", reads[0].GetClass(), api.RequestClass_REQUEST_CLASS_BACKGROUND)
		return len(reads)
	}
	expectEqual(t, "GET count with prompt answers", countSentReads(roundTrip), readCount)
	expectAtMost(t, "GET count with slow answers", countSentReads(150*time.Millisecond), 32)
}

func TestWorkerOfACongestedClusterSendsLittleMoreThanWhenCalm(t *testing.T) {
	const period, periodCount = api.DefaultTTL / 4, 12
	h, _ := newWorkerHarness(t)
	h.ServesProbes, h.ListWindows = true, func() []uint32 { return []uint32{4096, 4, 4} }
	h.answerAfter(16*time.Second, 4096)
	for count := range (periodCount + 4) * workerKeyCount {
		if count == 4*workerKeyCount {
			h.Sent = nil
		}
		h.start(newValueRenewal(fmt.Sprint(count%workerKeyCount)), 15*time.Second)
		h.Advance(period / workerKeyCount)
	}
	expectAtMost(t, "request count", len(h.Sent), 3*periodCount*workerKeyCount/2)
}

func TestLeaseHasOneRenewalWithAValueInFlightInACongestion(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.ListWindows = func() []uint32 { return []uint32{4096, 4, 4} }
	h.answerAfter(2500*time.Millisecond, 4096)
	var calls []*future
	for range 3 {
		calls = append(calls, h.start(newValueRenewal("k"), 15*time.Second))
		h.Advance(time.Second)
	}
	expectError(t, calls[0].Err, nil)
	expectError(t, calls[1].Err, ErrTooManyRequests)
	expectError(t, h.wait(calls[2]).Err, nil)
	expectEqual(t, "renewal count", len(h.GetSent(api.Operation_OPERATION_LEASE_RENEW)), 2)
	h.expectIdle()

	h.start(newValueRenewal("k"), 15*time.Second)
	h.Advance(time.Second)
	waiting := h.start(newValueRenewal("k"), 15*time.Second)
	h.core.Close()
	expectError(t, waiting.Err, ErrClosed)
}

func TestLostWriteIsResentAlthoughItsOwnerKeepsReportingAWindow(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.ListWindows, h.Serve = func() []uint32 { return []uint32{4096, 4, 4} }, serveNothing
	put := h.start(newPut("k"), 15*time.Second)
	h.Advance(time.Second)
	h.ServeStatuses()
	expectAtMost(t, "wait", h.measureWait(put), 4100*time.Millisecond)
}

func TestOutcomeOfAnEarlierAttemptEndsAResolution(t *testing.T) {
	h := newHarness(t, 1, Config{})
	first := h.abandonPuts("k")
	h.RunUntil("a second attempt", func() bool { return len(h.GetSent(api.Operation_OPERATION_RESOLVE)) > len(first) })
	read := h.start(newGet("k"), 0)
	h.resolveAll(first)
	expectEqual(t, "end of a read of the key", read.isDone, true)
}

func TestRenewalWithLittleTimeLeftAfterAnOutageIsResentOnceMore(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.isolate(func() { h.start(newRenewal("k"), 6*time.Second) })
	h.startUnansweredRenewals()
	h.Advance(2500 * time.Millisecond)
	expectEqual(t, "renewal count after the outage", len(h.GetSent(api.Operation_OPERATION_LEASE_RENEW)), 2)
}
