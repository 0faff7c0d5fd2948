package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// expectCheapRestart passes a violation to report. With hasOtherCall, another owner responds after the restart.
func expectCheapRestart(t *testing.T, hasOtherCall bool, report func(format string, arguments ...any)) {
	for _, isMoved := range []bool{true, false} {
		h, owners := newWorkerHarness(t)
		h.core.HandleLinkFailure(owners[0], true, errors.New("closed by the node"))
		if isMoved {
			h.moveKey(0)
		}
		if hasOtherCall {
			h.do(newGet("1"))
			h.Sent = nil
		}
		h.Advance(4 * time.Second)
		startedAt := h.Time
		expectError(t, h.do(newGet("0")).Err, nil)
		wait := h.Time - startedAt
		if h.expectIdle(); wait > 4*roundTrip || len(h.Sent) != 2 {
			report("isMoved=%t: %v and %d requests, expected at most %v and 2", isMoved, wait, len(h.Sent), 4*roundTrip)
		}
	}
}

func TestRestartOfIdleOwnerCostsAnIdleClientOneQueryAndOneDial(t *testing.T) {
	expectCheapRestart(t, false, t.Errorf)
}

func TestRestartOfIdleOwnerCostsOneQueryAndOneDial(t *testing.T) {
	expectCheapRestart(t, true, xfail.Mark(t).Errorf)
}
