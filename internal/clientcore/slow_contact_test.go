package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// singleConnectionHost counts the dials. A node greets at once.
type singleConnectionHost struct {
	*harness
	dialCount int
}

func (h *singleConnectionHost) Send(address string, request *api.Request) {
	if h.Links[address] == nil {
		h.dialCount++
		if link := h.GetLink(address); !h.Silent[link.Node] {
			h.Schedule(roundTrip, func() {
				h.core.HandleGreeting(address, &api.Greeting{ProtocolVersion: api.MaxProtocolVersion, MemberName: link.Node})
			})
		}
	}
	h.harness.Send(address, request)
}

func newSingleConnectionHost(t *testing.T, endpoints ...string) *singleConnectionHost {
	h := &singleConnectionHost{harness: newHarness(t, 1, Config{SingleConnection: true, Endpoints: endpoints})}
	h.host = h
	h.warmUp()
	h.dialCount = 0
	return h
}

func TestSingleConnectionIsServedByNodesThatAreAllSlow(t *testing.T) {
	const latency = 3 * time.Second
	for _, endpoints := range [][]string{{"a", "b", "c"}, {"x", "y", "z"}} {
		t.Run(fmt.Sprint(endpoints), func(t *testing.T) {
			h := newSingleConnectionHost(t, endpoints...)
			h.Serve = func(sent attempt) *api.Response {
				h.Schedule(latency, func() { h.Reply(sent, &api.Response{}) })
				return nil
			}
			for range 5 {
				expectError(t, h.do(newPut("k")).Err, nil)
			}
			expectAtMost(t, "dial count", h.dialCount, 1)
		})
	}
}

func TestSingleConnectionKeepsItsEndpointOnAPathThatBecomesSlow(t *testing.T) {
	issue := xfail.Mark(t)
	for _, endpoints := range [][]string{{"a", "b", "c"}, {"x", "y", "z"}} {
		h := newSingleConnectionHost(t, endpoints...)
		h.GetLatency = func() time.Duration { return 3 * time.Second }
		for range 5 {
			expectError(t, h.do(newPut("k")).Err, nil)
		}
		if h.dialCount > 1 {
			issue.Errorf("endpoints %v: %d dials, expected at most 1", endpoints, h.dialCount)
		}
	}
}

func TestSingleConnectionKeepsAnEndpointWhoseWritesCommitSlowly(t *testing.T) {
	h := newSingleConnectionHost(t, "a", "b", "c")
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_PROBE {
			return &api.Response{}
		}
		h.Schedule(4*time.Second, func() { h.Reply(sent, h.commitWrite(sent)) })
		return nil
	}
	first := h.start(newPut("k"), 5*time.Second)
	for index := 0; !first.isDone; index++ {
		h.start(newPut(fmt.Sprint(index)), 0)
		h.Advance(100 * time.Millisecond)
	}
	expectError(t, first.Err, nil)
	expectEqual(t, "dial count", h.dialCount, 0)
}

func TestSingleConnectionLeavesFailedEndpointsOfASlowCluster(t *testing.T) {
	h := newSingleConnectionHost(t, "a", "b", "c")
	h.Serve = func(attempt) *api.Response { return &api.Response{RetryAfterMs: 500} }
	expectError(t, h.do(newGet("k")).Err, nil)
	for offset := range 2 {
		h.Silent[h.core.pool.Peers[offset].Address] = true
	}
	expectAtMost(t, "wait", h.measureWait(h.start(newGet("k"), 0)), 9*time.Second)
}
