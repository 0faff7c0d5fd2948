package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// cutEndpointsFromOwner makes each node but reachingNode hold a request and then redirect it, as a relay does.
func (h *harness) cutEndpointsFromOwner(reachingNode string) {
	h.Serve = func(sent attempt) *api.Response {
		if sent.Link.Node == reachingNode {
			return &api.Response{}
		}
		h.Schedule(maxHoldTime, func() { h.Reply(sent, &api.Response{Status: api.Status_STATUS_REDIRECT}) })
		return nil
	}
}

func TestSingleConnectionFindsTheOnlyEndpointThatReachesTheOwner(t *testing.T) {
	endpoints := listRackedEndpoints()[:8]
	for _, callTimeout := range []time.Duration{0, 200 * time.Millisecond} {
		for _, reachingNode := range endpoints {
			h := newSingleConnectionHost(t, endpoints...)
			h.cutEndpointsFromOwner(reachingNode)
			startedAt := h.Time
			for h.wait(h.start(newGet("k"), callTimeout)).Err != nil {
				if h.Time-startedAt > time.Minute {
					t.Fatalf("callTimeout=%v: no read succeeded through %s within a minute", callTimeout, reachingNode)
				}
			}
			if wait := h.Time - startedAt; wait > 10*time.Second {
				t.Errorf("callTimeout=%v: a read succeeded through %s after %v, expected at most 10s", callTimeout, reachingNode, wait)
			}
		}
	}
}
