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

func TestOnlyFormerOwnersAndContactsAreUnused(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.SetRoute(1, 1, "d", "e", "f")
	h.warmUp()
	contact := h.core.pool.SelectSeed().Address
	h.SetRoute(1, 2, "e", "d", "f")
	h.warmUp()
	expectEqual(t, "unused addresses at once", len(h.closeUnused()), 0)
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
	h.Silent["d"], h.Silent["e"], h.Silent["f"] = true, true, true
	h.start(newGet("k"), 0)
	h.Advance(time.Minute)
	expectEqual(t, "owner is unused", slices.Contains(h.closeUnused(), "d"), false)
}
