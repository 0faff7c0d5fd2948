package clientcore

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func pinTo(clusterID uint64) func() (uint64, error) {
	return func() (uint64, error) { return clusterID, nil }
}

// resetLink fails the connection to address, so that the next request dials it again.
func (h *harness) resetLink(address string) {
	h.Disconnect(address)
	h.core.HandleLinkFailure(address, true, errors.New("reset"))
}

func TestForeignNodeIsOnlyABadAddress(t *testing.T) {
	for _, forwardsAll := range []bool{false, true} {
		h := newHarness(t, 1, Config{SingleConnection: forwardsAll})
		h.setFirstEndpoint(h.getLowestEndpoint())
		h.warmUp()
		h.Foreign["a"] = true
		put := h.start(newPut("k"), 0)
		h.Advance(100 * time.Millisecond)
		h.SetRoute(1, 2, "b", "a", "c")
		expectError(t, h.wait(put).Err, nil)
		expectEqual(t, "cluster ID", put.Response.ClusterId, testClusterID)
		expectEqual(t, "first disconnected address", h.Disconnected[0], "a")
		h.expectIdle()
	}
}

func TestSessionWaitsForItsClusterWhileAllAddressesAreForeign(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Foreign = map[string]bool{"a": true, "b": true, "c": true}
	err := h.do(newPut("k")).Err
	expectError(t, err, ErrUnavailable)
	expectEqual(t, fmt.Sprintf("mention of the other cluster in %q", err), strings.Contains(err.Error(), "00000000000000f0"), true)
	expectAtMost(t, "request count in 10 s", len(h.Sent), 150)
	clear(h.Foreign)
	expectEqual(t, "cluster ID", h.do(newPut("k")).Response.GetClusterId(), testClusterID)
}

func TestPinnedSessionSkipsForeignEndpoints(t *testing.T) {
	for _, own := range []string{"a", "b", "c"} {
		h := newHarness(t, 1, Config{GetClusterID: pinTo(testClusterID), FailsFast: true})
		h.SetRoute(1, 1, own)
		h.Foreign = map[string]bool{"a": true, "b": true, "c": true}
		expectError(t, h.do(newPut("k")).Err, ErrWrongCluster)

		h = newHarness(t, 1, Config{GetClusterID: pinTo(testClusterID), FailsFast: true})
		h.SetRoute(1, 1, own)
		h.Foreign = map[string]bool{"a": own != "a", "b": own != "b", "c": own != "c"}
		expectEqual(t, "cluster ID", h.do(newPut("k")).Response.GetClusterId(), testClusterID)
	}
}

func TestSessionSendsNothingUntilItsClusterIDIsKnown(t *testing.T) {
	pinErr := errors.New("not registered")
	h := newHarness(t, 1, Config{GetClusterID: func() (uint64, error) { return testClusterID, pinErr }})
	get := h.start(newGet("k"), 0)
	h.Advance(5 * time.Second)
	expectEqual(t, "request count", len(h.Sent), 0)
	pinErr = nil
	expectError(t, h.wait(get).Err, nil)
	expectEqual(t, "cluster ID of the first request", h.Sent[0].ClusterId, testClusterID)
}

func TestSessionPinnedToAPredecessorStartsInTheSuccessor(t *testing.T) {
	h := newHarness(t, 1, Config{GetClusterID: pinTo(testClusterID)})
	h.RestoreCluster()
	h.RestoreCluster()
	expectEqual(t, "cluster ID", h.do(newPut("k")).Response.GetClusterId(), h.ClusterID)
}

func TestSessionKeepsTheSuccessorThatItFollows(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.SetRoute(1, 1, "d")
	h.warmUp()
	h.RestoreCluster()
	h.Foreign = map[string]bool{"a": true, "b": true, "c": true}
	expectError(t, h.do(newGet("k")).Err, ErrWrongCluster)
	expectEqual(t, "cluster ID", h.do(newGet("k")).Response.GetClusterId(), h.ClusterID)
}

func TestConnectionToTheWrongMemberIsReplaced(t *testing.T) {
	// A node redirects, one that is not registered is overloaded, and a controller member rejects the operation.
	for _, status := range []api.Status{api.Status_STATUS_REDIRECT, api.Status_STATUS_OVERLOADED, api.Status_STATUS_INVALID} {
		h := newHarness(t, 1, Config{})
		h.warmUp()
		h.Serve = func(sent attempt) *api.Response {
			if sent.Link.Node != "a" {
				return &api.Response{Status: status}
			}
			return &api.Response{}
		}
		h.Resolved["a"] = []string{"b"}
		h.resetLink("a")
		put := h.start(newPut("k"), 0)
		h.Advance(700 * time.Millisecond)
		clear(h.Resolved)
		resolvedAt := h.Time
		expectError(t, h.wait(put).Err, nil)
		expectAtMost(t, "wait after the name resolves correctly", h.Time-resolvedAt, maxBackoff+roundTrip)
		h.expectIdle()
	}
}
