package session

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyFormerOwnersAndContactsAreUnused(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.setRoute(1, 1, "d", "e", "f")
	h.warmUp()
	contact := h.session.chooseContact().address
	h.setRoute(1, 2, "e", "d", "f")
	h.warmUp()
	expectEqual(t, "unused addresses at once", len(h.session.TakeUnusedAddresses()), 0)
	h.advance(time.Minute)
	expectEqual(t, "unused addresses", fmt.Sprint(h.session.TakeUnusedAddresses()), fmt.Sprint([]string{contact, "d"}))
	h.advance(time.Minute)
	expectEqual(t, "unused addresses after their closing", len(h.session.TakeUnusedAddresses()), 0)
}
