package clientcore

import (
	"strconv"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func (h *harness) startProxiedRenewal(key string) *future {
	f := &future{}
	handler := HandlerFunc(func(result Result) { f.Result, f.isDone = result, true })
	h.session.Start(&Call{Request: newRenewal(key), Timeout: time.Minute, ReturnsOverload: true, Handler: handler})
	return f
}

// newStalledHarness has renewalCount proxied renewals of key "k", whose partition is silent. Another serves otherKey.
func newStalledHarness(t *testing.T, renewalCount int) (h *harness, otherKey string) {
	h = newHarness(t, 2, Config{})
	stalledPartition := h.do(newGet("k")).Partition
	for index := 0; otherKey == "" || h.do(newGet(otherKey)).Partition == stalledPartition; index++ {
		otherKey = strconv.Itoa(index)
	}
	h.serve = func(sent attempt) *api.Response {
		if sent.Partition == uint64(stalledPartition) {
			return nil
		}
		return &api.Response{}
	}
	for range renewalCount {
		h.startProxiedRenewal("k")
	}
	h.advance(2 * stalledRenewalInterval)
	expectEqual(t, "unfinished renewals", h.session.renewalCount, renewalCount)
	return h, otherKey
}

func TestStalledPartitionLeavesAProxyRoomForOtherRenewals(t *testing.T) {
	h, otherKey := newStalledHarness(t, maxWaitingRenewalCount+1)
	for range 2 {
		expectEqual(t, "the first renewal of an interval has ended", h.startProxiedRenewal("k").isDone, false)
		expectError(t, h.startProxiedRenewal("k").Err, ErrTooManyRequests)
		expectEqual(t, "a renewal without a proxy has ended", h.start(newRenewal("k"), time.Minute).isDone, false)
		for _, renewal := range []*future{h.startProxiedRenewal(otherKey), h.startProxiedRenewal(otherKey)} {
			expectError(t, h.wait(renewal).Err, nil)
		}
		h.advance(stalledRenewalInterval)
	}
}

func TestProxiedRenewalsWithinTheLimitWaitForAStalledPartition(t *testing.T) {
	h, _ := newStalledHarness(t, maxWaitingRenewalCount-2)
	h.startProxiedRenewal("k")
	h.startProxiedRenewal("k")
	expectEqual(t, "unfinished renewals", h.session.renewalCount, maxWaitingRenewalCount)
}

func TestBurstAtAStalledPartitionLeavesAProxyRoomForOtherRenewals(t *testing.T) {
	issue := xfail.Mark(t)
	const poolSize = 2 * maxWaitingRenewalCount
	h, _ := newStalledHarness(t, 0)
	for range poolSize {
		h.startProxiedRenewal("k")
	}
	if h.advance(2 * stalledRenewalInterval); h.session.renewalCount >= poolSize {
		issue.Errorf("%d renewals are unfinished, expected fewer than the pool's size", h.session.renewalCount)
	}
}
