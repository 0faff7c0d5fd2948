package clientcore

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func rejectAll(attempt) *api.Response { return &api.Response{Status: api.Status_STATUS_OVERLOADED} }

func TestBudgetLimitsUselessRetriesAndNotUsefulOnes(t *testing.T) {
	const callCount, duration = 10_000, 10 * time.Second
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = rejectAll
	var calls []*future
	for range callCount {
		calls = append(calls, h.start(newGet("k"), 0))
	}
	h.Advance(duration)
	expectAtMost(t, "GET count", len(h.GetSent(api.Operation_OPERATION_GET)), callCount+100)
	h.ServeStatuses()
	recoveredAt := h.Time
	for _, call := range calls {
		expectError(t, h.wait(call).Err, nil)
	}
	expectAtMost(t, "wait after the rejections", h.Time-recoveredAt, time.Second)
}

func TestBudgetRetriesRenewalsFirstByDeadline(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = rejectAll
	for range 1000 {
		h.start(newGet("k"), 0)
	}
	h.Advance(time.Second + tokenInterval/4)
	h.start(newRenewal("later"), 20*time.Second)
	h.start(newRenewal("sooner"), 5*time.Second)
	h.Advance(2 * minBackoff)
	h.Sent = nil
	h.ServeStatuses()
	h.expectIdle()
	expectEqual(t, "first retries", string(h.Sent[0].Key)+" "+string(h.Sent[1].Key), "sooner later")
}

func TestTimerWorkDoesNotGrowWithTheWaitingCalls(t *testing.T) {
	for name, injectFault := range map[string]func(*harness){
		"silent":    func(h *harness) { h.Silent["a"], h.Serve = true, serveNothing },
		"rejecting": func(h *harness) { h.Serve = rejectAll },
		"dead": func(h *harness) {
			h.Dead["a"], h.Serve = true, serveNothing
			h.core.HandleLinkFailure("a", true, errors.New("reset"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Config{})
			h.warmUp()
			injectFault(h)
			for index := range 5000 {
				h.start(newGet(fmt.Sprint(index)), 0)
			}
			h.Advance(time.Second)
			expectAtMost(t, "timer count", h.core.scheduler.CountTimers(), 5)
		})
	}
}

func TestRejectingPartitionsDoNotStarveTheRetriesOfAnother(t *testing.T) {
	for name, newRequest := range map[string]func(string) *api.Request{"read": newGet, "renewal": newRenewal} {
		for rejectionCount, maxWait := range map[int]time.Duration{1: 2 * tokenInterval, 2: 3 * time.Second} {
			t.Run(fmt.Sprint(name, " ", rejectionCount), func(t *testing.T) {
				h := newHarness(t, 4, Config{})
				healthy := uint64(h.do(newGet("k")).Partition)
				h.Serve = func(sent attempt) *api.Response {
					if string(sent.Key) == "k" {
						rejectionCount--
					}
					if sent.Partition != healthy || string(sent.Key) == "k" && rejectionCount >= 0 {
						return rejectAll(sent)
					}
					return &api.Response{}
				}
				for index := range 200 {
					h.start(newRenewal(fmt.Sprint(index)), 15*time.Second)
				}
				h.Advance(2 * time.Second)
				startedAt := h.Time
				expectError(t, h.wait(h.start(newRequest("k"), 15*time.Second)).Err, nil)
				expectAtMost(t, "wait", h.Time-startedAt, maxWait)
			})
		}
	}
}

func TestRejectedCallsOfOneScopeDelayNoRetryOfAnother(t *testing.T) {
	h := newHarness(t, 64, Config{})
	h.warmUp()
	isFirstAttempt := true
	h.Serve = func(sent attempt) *api.Response {
		if sent.Scope == 1 || sent.Scope == 2 && isFirstAttempt {
			isFirstAttempt = isFirstAttempt && sent.Scope == 1
			return rejectAll(sent)
		}
		return &api.Response{}
	}
	newScopedGet := func(key string, scope uint64) *api.Request {
		request := newGet(key)
		request.Scope = scope
		return request
	}
	for index := range 2000 {
		h.start(newScopedGet(fmt.Sprint(index), 1), 0)
	}
	h.Advance(10 * time.Second)
	expectAtMost(t, "GET count", len(h.GetSent(api.Operation_OPERATION_GET)), 2000+200)
	startedAt := h.Time
	expectError(t, h.wait(h.start(newScopedGet("k", 2), 15*time.Second)).Err, nil)
	expectAtMost(t, "wait", h.Time-startedAt, 2*minBackoff)
}
