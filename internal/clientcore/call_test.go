package clientcore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestOneLookupAndProbeServeAllWaitingWrites(t *testing.T) {
	h := newHarness(t, 1, Config{})
	for index := range 100 {
		h.start(newPut(fmt.Sprint(index)), time.Second)
	}
	h.expectIdle()
	expectEqual(t, "ROUTES count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), 1)
	expectEqual(t, "PROBE count", len(h.GetSent(api.Operation_OPERATION_PROBE)), 1)
	expectEqual(t, "PUT count", len(h.GetSent(api.Operation_OPERATION_PUT)), 100)
}

func TestWriteProbesOnlyForOldSeenVersion(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Advance(6 * time.Second)
	h.do(newPut("k"))
	expectEqual(t, "request count after 6s", len(h.Sent), 1)
	h.Advance(8 * time.Second)
	h.CommitVersion = 50
	h.do(newPut("k"))
	expectEqual(t, "operation after 8s", h.Sent[1].Operation, api.Operation_OPERATION_PROBE)
	expectEqual(t, "seen_version", h.Sent[2].SeenVersion, 50)
}

func TestRetryKeepsRequestIDAndSeenVersion(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.ServeStatuses(api.Status_STATUS_IN_DOUBT)
	put := h.start(newPut("k"), 0)
	h.CommitVersion = 99
	h.do(newGet("other"))
	expectError(t, h.wait(put).Err, nil)
	puts := h.GetSent(api.Operation_OPERATION_PUT)
	expectEqual(t, "attempt count", len(puts), 2)
	expectEqual(t, "retry's sequence", puts[1].Sequence, puts[0].Sequence)
	expectEqual(t, "retry's seen_version", puts[1].SeenVersion, 10)
	expectEqual(t, "is_retry", [2]bool{puts[0].IsRetry, puts[1].IsRetry}, [2]bool{false, true})
	expectEqual(t, "FirstAttemptAt", put.FirstAttemptAt, puts[0].SentAt)
}

func TestWriteIsUnknownOnlyIfAnAttemptMayApply(t *testing.T) {
	const (
		inDoubt    = api.Status_STATUS_IN_DOUBT
		overloaded = api.Status_STATUS_OVERLOADED
		redirect   = api.Status_STATUS_REDIRECT
		expired    = api.Status_STATUS_OUTCOME_EXPIRED
		denied     = api.Status_STATUS_PERMISSION_DENIED
	)
	rejections := slices.Repeat([]api.Status{overloaded, redirect}, 100)
	for name, test := range map[string]struct {
		statuses []api.Status
		expected error
	}{
		"rejected until the timeout": {rejections, ErrUnavailable},
		"in doubt, then rejected":    {append([]api.Status{inDoubt}, rejections...), ErrUnknown},
		"denied":                     {[]api.Status{redirect, denied}, ErrPermissionDenied},
		"in doubt, then denied":      {[]api.Status{inDoubt, denied}, ErrUnknown},
		"expired":                    {[]api.Status{redirect, expired}, nil},
		"in doubt, then expired":     {[]api.Status{inDoubt, expired}, ErrUnknown},
		"in doubt, then its outcome": {[]api.Status{inDoubt, api.Status_STATUS_CONDITION_FAILED}, ErrConditionFailed},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Config{})
			h.ServeStatuses(test.statuses...)
			expectError(t, h.do(newPut("k")).Err, test.expected)
		})
	}
}

func TestExpiredOutcomeRestartsWithNewID(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.CommitVersion = 70
	h.ServeStatuses(api.Status_STATUS_OUTCOME_EXPIRED)
	h.do(newPut("k"))
	expectEqual(t, "second sequence", h.Sent[1].Sequence, h.Sent[0].Sequence+1)
	expectEqual(t, "second seen_version", h.Sent[1].SeenVersion, 70)
	expectEqual(t, "second is_retry", h.Sent[1].IsRetry, false)
}

func TestLinkFailureMakesWriteUnknownOnlyIfItMayHaveLeft(t *testing.T) {
	for mayHaveSent, expected := range map[bool]error{true: ErrUnknown, false: context.Canceled} {
		h := newHarness(t, 1, Config{})
		h.warmUp()
		put := h.start(newPut("k"), 0)
		h.core.HandleLinkFailure("a", mayHaveSent, errors.New("reset"))
		h.core.Cancel(put.call, context.Canceled)
		expectError(t, put.Err, expected)
	}
}

func TestUnknownWriteIsResolvedBeforeNextOperationOnItsKeys(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = serveNothing
	transaction := &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: &api.Transaction{
		Operations: []*api.TransactionOperation{
			{Operation: api.Operation_OPERATION_PUT, Key: []byte("{t}1")},
			{Operation: api.Operation_OPERATION_PUT, Key: []byte("{t}2")},
		},
	}}
	expectError(t, h.wait(h.start(transaction, 50*time.Millisecond)).Err, ErrUnknown)
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_RESOLVE {
			return nil
		}
		return &api.Response{}
	}
	list := &api.Request{Operation: api.Operation_OPERATION_LIST, Key: []byte("{t}"), Limit: 1}
	blocked := []*future{h.start(newGet("{t}1"), 0), h.start(newGet("{t}2"), 0), h.start(list, 0)}
	expectError(t, h.do(newGet("{t}3")).Err, nil)
	for index, read := range blocked {
		expectEqual(t, fmt.Sprintf("end of read %d before RESOLVE", index), read.isDone, false)
	}
	resolve := h.GetSent(api.Operation_OPERATION_RESOLVE)[0]
	expectEqual(t, "RESOLVE's ID", [3]uint64{resolve.ClientId, resolve.Sequence, resolve.SeenVersion},
		[3]uint64{h.Sent[0].ClientId, h.Sent[0].Sequence, h.Sent[0].SeenVersion})
	h.Reply(resolve, &api.Response{Status: api.Status_STATUS_NEVER_APPLIED})
	for _, read := range blocked {
		expectError(t, h.wait(read).Err, nil)
	}
	h.expectIdle()
}

func TestReplyToSupersededAttemptIsIgnored(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = serveNothing
	put := h.start(newPut("k"), 0)
	h.RunUntil("a retry", func() bool { return len(h.GetSent(api.Operation_OPERATION_PUT)) == 2 })
	// The first attempt's failure is not logged, so the second can still succeed.
	h.Reply(h.Sent[0], &api.Response{Status: api.Status_STATUS_CONDITION_FAILED})
	expectEqual(t, "end of the call", put.isDone, false)
}

func TestReadFromOldEpochIsRepeated(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.SetRoute(1, 5, "a", "b", "c")
	epoch := uint64(3)
	h.Serve = func(attempt) *api.Response {
		epoch++
		return &api.Response{Epoch: epoch}
	}
	expectEqual(t, "epoch", h.do(newGet("k")).Response.Epoch, 5)
}

func TestSuccessorClusterEndsCallsAndLaterCallsUseNewCluster(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = serveNothing
	inFlight := h.start(newPut("k"), 0)
	h.Advance(10 * time.Millisecond)
	h.RestoreCluster()
	expectError(t, h.do(newPut("other")).Err, ErrWrongCluster)
	expectError(t, inFlight.Err, ErrUnknown)
	h.ServeStatuses()
	expectEqual(t, "cluster ID", h.do(newGet("k")).Response.ClusterId, h.ClusterID)
	pinned := newGet("k")
	pinned.ClusterId = testClusterID
	expectError(t, h.do(pinned).Err, ErrWrongCluster)
	h.expectIdle()
}

func TestCloseEndsEveryCall(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = serveNothing
	h.wait(h.start(newPut("unresolved"), 10*time.Millisecond))
	put, get, blocked := h.start(newPut("k"), 0), h.start(newGet("k"), 0), h.start(newPut("unresolved"), 0)
	h.core.Close()
	expectError(t, put.Err, ErrUnknown)
	expectError(t, get.Err, ErrClosed)
	expectError(t, blocked.Err, ErrClosed)
	expectError(t, h.start(newGet("k"), 0).Err, ErrClosed)
	h.expectIdle()
}

func TestOversizedKeyIsRejectedWithoutSending(t *testing.T) {
	h := newHarness(t, 1, Config{})
	expectError(t, h.do(newPut(string(make([]byte, api.MaxKeyBytes+1)))).Err, ErrTooLarge)
	expectEqual(t, "request count", len(h.Sent), 0)
}
