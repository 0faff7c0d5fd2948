package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// countRequestsAfterRedial lets the failed owner "a" of a waiting renewal and put send greeting and answer the ping
// of that dial. It returns the number of requests of each operation that follow.
func countRequestsAfterRedial(t *testing.T, greeting *api.Greeting) map[api.Operation]int {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = serveNothing
	h.Dead["a"] = true
	h.start(&api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte("k"), Token: 1}, 0)
	h.start(newPut("other"), 0)
	h.Advance(500 * time.Millisecond)
	h.Dead["a"], h.Silent["a"] = false, true
	h.RunUntil("a dial of the owner", func() bool { return h.Links["a"] != nil })
	pings := h.GetSent(api.Operation_OPERATION_PING)
	h.Sent = nil
	h.core.HandleGreeting("a", greeting)
	h.Reply(pings[len(pings)-1], &api.Response{})
	h.Advance(roundTrip)
	counts := map[api.Operation]int{}
	for _, sent := range h.Sent {
		counts[sent.Operation]++
	}
	return counts
}

func TestCallsLeaveOnceARedialedOwnerHasAnsweredItsPing(t *testing.T) {
	counts := countRequestsAfterRedial(t, &api.Greeting{MemberName: "a", ClusterId: testClusterID})
	expectEqual(t, "renewal count", counts[api.Operation_OPERATION_LEASE_RENEW], 1)
	expectEqual(t, "put count", counts[api.Operation_OPERATION_PUT], 1)
	expectEqual(t, "query count", counts[api.Operation_OPERATION_ROUTES], 0)
}

func TestGreetingOfAnotherServerReleasesNoRenewal(t *testing.T) {
	for _, greeting := range []*api.Greeting{{MemberName: "d", ClusterId: testClusterID}, {MemberName: "a", ClusterId: foreignClusterID}} {
		expectEqual(t, "renewal count", countRequestsAfterRedial(t, greeting)[api.Operation_OPERATION_LEASE_RENEW], 0)
	}
}
