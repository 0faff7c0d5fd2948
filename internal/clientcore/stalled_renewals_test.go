package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestStalledPartitionLeavesAProxyRoomForOtherRenewals(t *testing.T) {
	issue := xfail.Mark(t)
	// poolSize is the number of unfinished renewals that a gateway permits one tenant.
	const poolSize, renewalsPerSecond = 16_384, 4000
	h := newHarness(t, 2, Config{})
	stalledPartition := h.do(newGet("k")).Partition
	h.Serve = func(sent attempt) *api.Response {
		if sent.Partition == uint64(stalledPartition) {
			return nil
		}
		return &api.Response{}
	}
	for range 5 {
		for range renewalsPerSecond {
			h.core.Start(&Call{Request: newRenewal("k"), Timeout: time.Minute, ReturnsOverload: true, Handler: HandlerFunc(func(Result) {})})
		}
		h.Advance(time.Second)
	}
	if h.core.calls.CountRenewals() >= poolSize {
		issue.Errorf("%d renewals of one stalled partition are unfinished, expected fewer than %d", h.core.calls.CountRenewals(), poolSize)
	}
}
