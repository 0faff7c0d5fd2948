package clientcore

import (
	"testing"
	"time"
)

func TestSurvivorAmongManyDepartedNodesIsFoundInTime(t *testing.T) {
	h := newLightClient(t, "t", "u", "v", "w", "x", "y", "z", "survivor")
	for _, contact := range h.core.pool.Peers {
		h.Silent[contact.Address] = contact.Address != "survivor"
	}
	h.SetRoute(1, 2, "survivor")
	if wait := h.measureWait(h.start(newGet("k"), 0)); wait > 10*time.Second {
		t.Errorf("the call waited %v, expected at most 10s", wait)
	}
}
