package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

func TestStalledPartitionLeavesAProxyRoomForOtherRenewals(t *testing.T) {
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
		t.Errorf("%d renewals of one stalled partition are unfinished, expected fewer than %d", h.core.calls.CountRenewals(), poolSize)
	}
}

func TestOnlyAProxysRenewalsOfAStalledPartitionAreRejected(t *testing.T) {
	const maxWaitingCount = 8192
	h := newHarness(t, 2, Config{})
	stalledPartition, otherKey, isStalled := h.do(newGet("k")).Partition, "0", true
	for h.do(newGet(otherKey)).Partition == stalledPartition {
		otherKey += "0"
	}
	h.Serve = func(sent attempt) *api.Response {
		if isStalled && sent.Partition == uint64(stalledPartition) {
			return nil
		}
		return &api.Response{}
	}
	// startRenewals returns the error of the last renewal, if that has ended at once.
	startRenewals := func(key string, count int, isProxied bool) (err error) {
		for range count {
			err = nil
			handler := HandlerFunc(func(result Result) { err = result.Err })
			h.core.Start(&Call{Request: newRenewal(key), Timeout: time.Minute, ReturnsOverload: isProxied, Handler: handler})
		}
		return err
	}
	expectError(t, startRenewals("k", maxWaitingCount-2, true), nil)
	h.Advance(2 * time.Second)
	expectError(t, startRenewals("k", 4, true), nil)
	h.Advance(time.Second)
	expectError(t, startRenewals("k", 1, true), nil)
	if err := startRenewals("k", 1, true); !errors.Is(err, failure.ErrUnavailable) || errors.Is(err, failure.ErrUnknown) {
		t.Errorf("a further renewal has error %v, expected ErrUnavailable without ErrUnknown", err)
	}
	expectError(t, startRenewals("k", 2, false), nil)
	for range 3 {
		expectError(t, startRenewals(otherKey, 2, true), nil)
		h.Advance(time.Second)
	}
	isStalled = false
	h.Advance(10 * time.Second)
	expectError(t, startRenewals("k", 2*maxWaitingCount, true), nil)
}
