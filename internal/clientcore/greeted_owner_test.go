package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// countRequestsAfterGreeting lets the failed owner "a" of a waiting renewal and put send greeting, and then no response
// for 3 s. It returns the number of requests of each operation in that time. The client counts as overloaded.
func countRequestsAfterGreeting(t *testing.T, greeting *api.Greeting) map[api.Operation]int {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(attempt) *api.Response { return nil }
	h.Dead["a"] = true
	h.start(&api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte("k"), Token: 1}, 0)
	h.start(newPut("other"), 0)
	h.Advance(2 * time.Second)
	h.Dead["a"], h.Silent["a"] = false, true
	h.RunUntil("a dial of the owner", func() bool { return h.Links["a"] != nil })
	h.core.pool.OverloadEndsAt = h.Time + time.Minute
	h.core.HandleGreeting("a", greeting)
	h.Sent = nil
	h.Advance(3 * time.Second)
	counts := map[api.Operation]int{}
	for _, sent := range h.Sent {
		counts[sent.Operation]++
	}
	return counts
}

func TestRenewalLeavesOnceARedialedOwnerHasGreeted(t *testing.T) {
	counts := countRequestsAfterGreeting(t, &api.Greeting{MemberName: "a", ClusterId: testClusterID})
	expectEqual(t, "renewal count", counts[api.Operation_OPERATION_LEASE_RENEW], 1)
	expectEqual(t, "put count", counts[api.Operation_OPERATION_PUT], 0)
}

func TestGreetingOfARedialedOwnerEndsTheFailoverQueries(t *testing.T) {
	counts := countRequestsAfterGreeting(t, &api.Greeting{MemberName: "a", ClusterId: testClusterID})
	const budgetedQueryCount = (baseTokenCount + int(3*time.Second/tokenInterval)) / queryTokenCount
	expectAtMost(t, "query count", counts[api.Operation_OPERATION_ROUTES], budgetedQueryCount)
}

func TestGreetingOfAnotherServerReleasesNoRenewal(t *testing.T) {
	for _, greeting := range []*api.Greeting{{MemberName: "d", ClusterId: testClusterID}, {MemberName: "a", ClusterId: foreignClusterID}} {
		expectEqual(t, "renewal count", countRequestsAfterGreeting(t, greeting)[api.Operation_OPERATION_LEASE_RENEW], 0)
	}
}
