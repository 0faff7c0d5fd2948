package clientcore

import (
	"context"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// queueingHost reports the requests of the present instant as unsent.
type queueingHost struct{ *harness }

func (h queueingHost) IsUnsent(_ string, callID uint64) bool {
	for _, sent := range h.Sent {
		if sent.CallId == callID {
			return sent.SentAt == h.Time
		}
	}
	return false
}

func newQueueingHarness(t *testing.T) *harness {
	h := newHarness(t, 1, Config{})
	h.host = queueingHost{h}
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response { return &api.Response{Version: sent.CallId, Value: []byte("v")} }
	return h
}

func TestReadsShareOnlyAnUnsentRequest(t *testing.T) {
	h := newQueueingHarness(t)
	leader, follower := h.start(newGet("k"), 0), h.start(newGet("k"), 0)
	h.Advance(roundTrip / 2)
	late := h.start(newGet("k"), 0)
	h.wait(late)
	expectEqual(t, "the request count", len(h.GetSent(api.Operation_OPERATION_GET)), 2)
	expectEqual(t, "the follower's version", follower.Response.Version, leader.Response.Version)
	expectEqual(t, "the follower's partition", follower.Partition, leader.Partition)
	expectEqual(t, "the late read's version", late.Response.Version, leader.Response.Version+1)
	leader.Response.Value[0] = 'x'
	expectEqual(t, "the follower's value", string(follower.Response.Value), "v")
	h.expectIdle()
}

func TestReadsThatWaitForARouteShareARequest(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.start(newGet("k"), 0)
	expectError(t, h.do(newGet("k")).Err, nil)
	expectEqual(t, "the request count", len(h.GetSent(api.Operation_OPERATION_GET)), 1)
}

func TestDifferentReadsShareNoRequest(t *testing.T) {
	for name, change := range map[string]func(*api.Request){
		"key":              func(request *api.Request) { request.Key = []byte("{tag}b") },
		"keys_only":        func(request *api.Request) { request.KeysOnly = true },
		"with_lease_times": func(request *api.Request) { request.WithLeaseTimes = true },
		"scope":            func(request *api.Request) { request.Scope = 7 },
	} {
		h, other := newQueueingHarness(t), newGet("{tag}a")
		change(other)
		h.start(newGet("{tag}a"), 0)
		h.do(other)
		expectEqual(t, "the request count with another "+name, len(h.GetSent(api.Operation_OPERATION_GET)), 2)
	}
}

func TestFollowersOutliveACancelledLeader(t *testing.T) {
	h := newQueueingHarness(t)
	reads := []*future{h.start(newGet("k"), 0), h.start(newGet("k"), 0), h.start(newGet("k"), 0), h.start(newGet("k"), 0)}
	h.core.Cancel(reads[2].call, context.Canceled)
	h.core.Cancel(reads[0].call, context.Canceled)
	for index, expected := range []error{context.Canceled, nil, context.Canceled, nil} {
		expectError(t, h.wait(reads[index]).Err, expected)
	}
	expectEqual(t, "the request count", len(h.GetSent(api.Operation_OPERATION_GET)), 2)
	h.expectIdle()
}

func TestFollowerEndsByItsOwnTimeoutAndByClose(t *testing.T) {
	h := newQueueingHarness(t)
	h.Serve = serveNothing
	leader, bounded, unbounded := h.start(newGet("k"), 0), h.start(newGet("k"), time.Millisecond), h.start(newGet("k"), 0)
	expectError(t, h.wait(bounded).Err, context.DeadlineExceeded)
	h.core.Close()
	expectError(t, leader.Err, ErrClosed)
	expectError(t, unbounded.Err, ErrClosed)
}

func TestReadAfterAnUnknownWriteFollowsNoEarlierRead(t *testing.T) {
	h := newQueueingHarness(t)
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_GET {
			return &api.Response{}
		}
		return nil
	}
	earlier := h.start(newGet("k"), 0)
	h.core.Cancel(h.start(newPut("k"), 0).call, context.Canceled)
	later := h.start(newGet("k"), 0)
	h.wait(earlier)
	expectEqual(t, "isDone of the read behind the unresolved write", later.isDone, false)
}

func TestReadsOfAProxyShareALargeValue(t *testing.T) {
	for valueBytes, isShared := range map[int]bool{MinSharedValueBytes: false, MinSharedValueBytes + 1: true} {
		h := newHarness(t, 1, Config{SharesValues: true})
		h.Serve = func(attempt) *api.Response { return &api.Response{Value: make([]byte, valueBytes)} }
		leader, follower := h.start(newGet("k"), 0), h.start(newGet("k"), 0)
		h.wait(leader)
		expectEqual(t, "the follower's length", len(follower.Response.Value), valueBytes)
		expectEqual(t, "whether the value is shared", &leader.Response.Value[0] == &follower.Response.Value[0], isShared)
	}
}
