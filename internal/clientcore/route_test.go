package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

func TestLookupNamesAnOutdatedParentSoThatTheNodeRefreshesIt(t *testing.T) {
	h := newHarness(t, 1, Config{SingleConnection: true})
	h.warmUp()
	sibling := h.Layout.Locate(routing.HashKey([]byte("k")), 1) ^ 1
	h.core.router.LearnRoutes(&api.Response{
		ClusterId: h.ClusterID, Routes: []*api.Route{{Partition: uint64(sibling), Epoch: 2, Members: []*api.Endpoint{{Address: "a"}}}},
	})
	get := h.start(newGet("k"), 10*time.Second)
	h.RunUntil("a lookup that names the parent", func() bool {
		last := h.Sent[len(h.Sent)-1]
		return last.Operation == api.Operation_OPERATION_ROUTES && last.Partition == 1 && last.Epoch == 1
	})
	h.Split(1)
	expectError(t, h.wait(get).Err, nil)
}

func TestLookupStaysWithANodeThatIsFetchingTheRoute(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.Unregistered = h.getFirstEndpoint()
	h.SetRoute(1, 1, "d")
	expectError(t, h.do(newGet("k")).Err, nil)
	for index, lookup := range h.GetSent(api.Operation_OPERATION_ROUTES) {
		expectEqual(t, fmt.Sprintf("lookup %d went to the first node", index), lookup.Address == h.Unregistered, index < 3)
	}
}

func TestRouteFromRedirectReleasesCallsThatWaitForLookup(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Split(1)
	h.start(newGet("k"), 0) // Its redirect brings both children before the answer to the lookup does.
	expectError(t, h.do(&api.Request{Operation: api.Operation_OPERATION_PROBE, Partition: 2}).Err, nil)
	h.expectIdle()
}
