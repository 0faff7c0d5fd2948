package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// slowHandshakeHost is a singleConnectionHost whose new connections deliver nothing for handshakeDuration.
type slowHandshakeHost struct {
	*singleConnectionHost
	handshakeDuration, handshakeEndsAt time.Duration
}

func (h *slowHandshakeHost) Send(address string, request *api.Request) {
	if h.Links[address] == nil {
		h.handshakeEndsAt = h.Time + h.handshakeDuration
		h.Schedule(roundTrip, func() { h.core.HandleDialProgress(address) })
	}
	// A node that is silent at the dial greets only with its first response.
	h.Silent[address] = true
	h.singleConnectionHost.Send(address, request)
	h.Silent[address] = false
}

func TestSingleConnectionKeepsAnEndpointWhoseHandshakeIsSlow(t *testing.T) {
	testSingleConnectionHandshake(t, 1500*time.Millisecond, t.Errorf)
}

func TestSingleConnectionKeepsAnEndpointWhoseHandshakeTakesASecond(t *testing.T) {
	testSingleConnectionHandshake(t, time.Second, t.Errorf)
}

func testSingleConnectionHandshake(t *testing.T, handshakeDuration time.Duration, reportRedial func(string, ...any)) {
	h := &slowHandshakeHost{singleConnectionHost: newSingleConnectionHost(t, "x", "y", "z"), handshakeDuration: handshakeDuration}
	h.host = h
	h.GetLatency = func() time.Duration { return max(h.handshakeEndsAt-h.Time, 0) + roundTrip }
	contact := h.getFirstEndpoint()
	h.Disconnect(contact)
	h.core.HandleLinkFailure(contact, true, errors.New("connection reset"))
	err := h.do(newGet("k")).Err
	if h.dialCount > 1 {
		reportRedial("%d dials with handshakes of %v, expected 1; the call's error: %v", h.dialCount, handshakeDuration, err)
		return
	}
	expectError(t, err, nil)
}
