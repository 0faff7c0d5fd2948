package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// cutEndpointsFromOwner makes each node but reachingNode hold a request and then redirect it, as a relay does.
func (h *harness) cutEndpointsFromOwner(reachingNode string) {
	h.serve = func(sent attempt) *api.Response {
		if sent.link.node == reachingNode {
			return &api.Response{}
		}
		h.schedule(maxHoldTime, func() { h.reply(sent, &api.Response{Status: api.Status_STATUS_REDIRECT}) })
		return nil
	}
}

func TestSingleConnectionFindsTheOnlyEndpointThatReachesTheOwner(t *testing.T) {
	issue := xfail.Mark(t)
	endpoints := listRackedEndpoints()[:8]
	for _, callTimeout := range []time.Duration{0, 200 * time.Millisecond} {
		for _, reachingNode := range endpoints {
			h := newSingleConnectionHost(t, endpoints...)
			h.cutEndpointsFromOwner(reachingNode)
			startedAt := h.now
			for h.wait(h.start(newGet("k"), callTimeout)).Err != nil {
				if h.now-startedAt > time.Minute {
					t.Fatalf("callTimeout=%v: no read succeeded through %s within a minute", callTimeout, reachingNode)
				}
			}
			if wait := h.now - startedAt; wait > 10*time.Second {
				issue.Errorf("callTimeout=%v: a read succeeded through %s after %v, expected at most 10s", callTimeout, reachingNode, wait)
			}
		}
	}
}
