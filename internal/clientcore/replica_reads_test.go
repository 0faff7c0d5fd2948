package clientcore

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

// newSpreadingHarness has the owner a, which asks for reads at the members in mask. The replicas answer with status.
func newSpreadingHarness(t *testing.T, config Config, mask uint32, status api.Status) *harness {
	h := newHarness(t, 1, config)
	h.Serve = func(sent attempt) *api.Response {
		if sent.AllowReplica {
			return &api.Response{Status: status}
		}
		return &api.Response{ReadReplicas: mask}
	}
	return h
}

// countReplicaAttempts runs 200 copies of request in turn, and counts the attempts with allow_replica by address.
func (h *harness) countReplicaAttempts(request *api.Request) map[string]int {
	h.Sent = nil
	for range 200 {
		expectError(h.t, h.do(request.CloneVT()).Err, nil)
	}
	counts := map[string]int{}
	for _, sent := range h.Sent {
		if sent.AllowReplica {
			counts[sent.Address]++
		}
	}
	return counts
}

func TestReadsGoOnlyToTheReplicasThatTheOwnerNames(t *testing.T) {
	h := newSpreadingHarness(t, Config{Endpoints: []string{"a"}}, 0b100, api.Status_STATUS_OK)
	if counts := h.countReplicaAttempts(newGet("k")); len(counts) != 1 || counts["c"] < 70 || counts["c"] > 120 {
		t.Fatalf("replica attempts %v, expected about 100 of 200 at c", counts)
	}
	withLeaseTimes := newGet("k")
	withLeaseTimes.WithLeaseTimes = true
	expectEqual(t, "the replica count for lease times", len(h.countReplicaAttempts(withLeaseTimes)), 0)
	expectEqual(t, "the replica count for writes", len(h.countReplicaAttempts(newPut("k"))), 0)
	h.expectIdle()
}

func TestRejectedReplicaReadGoesToTheOwner(t *testing.T) {
	for _, status := range []api.Status{api.Status_STATUS_REDIRECT, api.Status_STATUS_OVERLOADED} {
		h := newSpreadingHarness(t, Config{}, 0b110, status)
		if counts := h.countReplicaAttempts(newGet("k")); counts["b"] != 1 || counts["c"] != 1 {
			t.Errorf("replica attempts %v with %v, expected one each", counts, status)
		}
		h.expectIdle()
	}
}

func TestSingleConnectionUsesNoReplica(t *testing.T) {
	h := newSpreadingHarness(t, Config{Endpoints: []string{"a"}, SingleConnection: true}, 0b110, api.Status_STATUS_OK)
	expectEqual(t, "the replica count", len(h.countReplicaAttempts(newGet("k"))), 0)
	expectEqual(t, "the connection count", len(h.Links), 1)
}
