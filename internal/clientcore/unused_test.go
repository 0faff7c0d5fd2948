package clientcore

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// closeUnused returns the addresses whose connections the client closes as unused.
func (h *harness) closeUnused() []string {
	h.Disconnected = nil
	h.core.CloseUnusedConnections()
	return h.Disconnected
}

func TestConnectionsAreKeptForLongerThanARenewalPeriod(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.SetRoute(1, 1, "d", "e", "f")
	h.warmUp()
	contact := h.getFirstEndpoint()
	h.SetRoute(1, 2, "e", "d", "f")
	h.warmUp()
	h.Advance(6 * time.Second)
	expectEqual(t, "unused addresses after a renewal period", len(h.closeUnused()), 0)
	h.warmUp()
	h.Advance(5 * time.Second)
	expectEqual(t, "unused addresses", fmt.Sprint(h.closeUnused()), fmt.Sprint([]string{contact, "d"}))
	h.Advance(4 * time.Second)
	expectEqual(t, "unused addresses after their closing", len(h.closeUnused()), 0)
}

func TestIdleOwnerIsClosedUntilItsTimeoutCoversTheClientsPeriod(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.SetRoute(1, 1, "d", "e", "f")
	closeCount := 0
	for range 10 {
		h.warmUp()
		h.Advance(time.Minute)
		if slices.Contains(h.closeUnused(), "d") {
			closeCount++
		}
	}
	expectEqual(t, "count of closed connections to the owner", closeCount, 3)
}

func TestNodeThatOwesAResponseIsNotUnused(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.SetRoute(1, 1, "d", "e", "f")
	h.warmUp()
	for _, peer := range h.core.pool.Peers {
		h.Silent[peer.Address] = true
	}
	h.start(newGet("k"), 0)
	h.Advance(time.Minute)
	expectEqual(t, "owner is unused", slices.Contains(h.closeUnused(), "d"), false)
}
