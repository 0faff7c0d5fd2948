package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestHandlesOfOneOwnerRenewTogether(t *testing.T) {
	const period, periodCount, maxGroupSize = testTTL / 4, 20, 32
	for _, leaseCount := range []int{30, 400} {
		h := newHarness(t, 2, Config{})
		h.SetRoute(h.Layout.Roots()[1], 1, "b", "a", "c")
		h.Serve = serveToken
		for index := range leaseCount {
			options := LeaseOptions{Key: fmt.Append(nil, index), Holder: []byte("h"), TTL: testTTL}
			h.core.Acquire(options, func(_ *Lease, result Result) { expectError(t, result.Err, nil) })
			h.Advance(period / time.Duration(leaseCount))
		}
		h.Sent = nil
		h.Advance(periodCount * period)

		renewals := h.GetSent(api.Operation_OPERATION_LEASE_RENEW)
		groupSizes, renewedAt := map[string]int{}, map[string]time.Duration{}
		for _, sent := range renewals {
			group := fmt.Sprint(sent.Address, sent.SentAt)
			groupSizes[group]++
			expectAtMost(t, "size of group "+group, groupSizes[group], maxGroupSize)
			if previous, isRenewed := renewedAt[string(sent.Key)]; isRenewed {
				expectAtMost(t, "time between renewals", sent.SentAt-previous, period)
				expectAtMost(t, "advance of a renewal", previous+period-sent.SentAt, period/2)
			}
			renewedAt[string(sent.Key)] = sent.SentAt
		}
		expectEqual(t, "count of renewed leases", len(renewedAt), leaseCount)
		expectAtMost(t, "renewal count", len(renewals), leaseCount*periodCount*5/4)
		expectAtMost(t, "group count", len(groupSizes), len(renewals)/8)
	}
}

func TestHandlesThatStartTogetherRenewEvenly(t *testing.T) {
	const period, leaseCount, slotCount = testTTL / 4, 6400, 4
	h := newHarness(t, 1, Config{})
	h.Serve = serveToken
	for index := range leaseCount {
		options := LeaseOptions{Key: fmt.Append(nil, index), Holder: []byte("h"), TTL: testTTL}
		h.core.Acquire(options, func(_ *Lease, result Result) { expectError(t, result.Err, nil) })
	}
	for range 3 * slotCount {
		h.Sent = nil
		h.Advance(period / slotCount)
		expectAtMost(t, "renewals in a quarter of a period", len(h.GetSent(api.Operation_OPERATION_LEASE_RENEW)), leaseCount/2)
	}
}

func TestOverdueHandlesRenewOverSeveralTicks(t *testing.T) {
	const leaseCount = 3000
	h := newHarness(t, 1, Config{})
	h.Serve = serveToken
	for index := range leaseCount {
		h.core.Acquire(LeaseOptions{Key: fmt.Append(nil, index), Holder: []byte("h"), TTL: testTTL}, func(*Lease, Result) {})
		h.Advance(roundTrip)
	}
	h.Advance(roundTrip)
	h.Sent, h.Time = nil, h.Time+testTTL/4
	h.core.Tick()
	expectAtMost(t, "renewals in one Tick", len(h.GetSent(api.Operation_OPERATION_LEASE_RENEW)), leaseCount/2)
	h.Advance(roundTrip / 2)
	expectEqual(t, "renewal count", len(h.GetSent(api.Operation_OPERATION_LEASE_RENEW)), leaseCount)
}
