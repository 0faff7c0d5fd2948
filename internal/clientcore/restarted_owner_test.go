package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestRestartOfIdleOwnerCostsOneQueryAndOneDial(t *testing.T) {
	issue := xfail.Mark(t)
	for _, isMoved := range []bool{true, false} {
		h, owners := newWorkerHarness(t)
		h.core.HandleLinkFailure(owners[0], true, errors.New("closed by the node"))
		if isMoved {
			h.moveKey(0)
		}
		h.Advance(4 * time.Second)
		startedAt := h.Time
		expectError(t, h.do(newGet("0")).Err, nil)
		wait := h.Time - startedAt
		if h.expectIdle(); wait > 4*roundTrip || len(h.Sent) != 2 {
			issue.Errorf("isMoved=%t: %v and %d requests, expected at most %v and 2", isMoved, wait, len(h.Sent), 4*roundTrip)
		}
	}
}
