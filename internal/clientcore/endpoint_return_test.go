package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// After an outage of thousands of clients, the nodes are slow, and each further connection makes them slower.
func TestSingleConnectionStaysWithTheFirstEndpointThatReturns(t *testing.T) {
	const latency = 700 * time.Millisecond
	endpoints := listRackedEndpoints()[:6]
	h := newSingleConnectionHost(t, endpoints...)
	for _, address := range endpoints {
		h.Silent[address] = true
	}
	read := h.start(newGet("k"), 0)
	maxLinkCount := 0
	h.advanceWithDialTimeouts(5*time.Second, func() bool {
		maxLinkCount = max(maxLinkCount, len(h.Links))
		return false
	})
	expectAtMost(t, "count of connections and pending dials in the outage", maxLinkCount, 3)
	clear(h.Silent)
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(latency, func() { h.Reply(sent, &api.Response{}) })
		return nil
	}
	h.Sent = nil
	h.RunUntil("the next attempt", func() bool { return len(h.GetSent(api.Operation_OPERATION_GET)) > 0 })
	h.dialCount = 0
	h.Advance(10 * roundTrip)
	expectAtMost(t, "connection count after the first answer", len(h.Links), 1)
	expectAtMost(t, "wait", h.measureWait(read), latency)
	expectAtMost(t, "count of later dials", h.dialCount, 0)
}

func TestFirstAcceptedDialOfASingleConnectionEndsTheOthers(t *testing.T) {
	for _, isEndpointAccepted := range []bool{true, false} {
		endpoints := listRackedEndpoints()[:6]
		h := newSingleConnectionHost(t, endpoints...)
		for _, address := range endpoints {
			h.Silent[address] = true
		}
		endpoint := h.getFirstEndpoint()
		h.Disconnect(endpoint)
		h.core.HandleLinkFailure(endpoint, true, errors.New("connection reset"))
		h.start(newGet("k"), 0)
		h.Advance(2 * time.Second)
		expectEqual(t, "count of pending dials", len(h.Links), 2)
		for address := range h.Links {
			if (address == endpoint) == isEndpointAccepted {
				h.core.HandleDialProgress(address)
			}
		}
		h.dialCount = 0
		h.Advance(time.Second)
		expectEqual(t, "count of connections and pending dials in a slow handshake", len(h.Links), 1)
		expectEqual(t, "count of later dials", h.dialCount, 0)
	}
}
