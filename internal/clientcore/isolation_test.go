package clientcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// silenceAllNodes starts a read of each of a worker's keys, and lets 4 s pass in which every packet is lost.
func (h *harness) silenceAllNodes() []*future {
	for _, peer := range h.core.pool.Peers {
		h.Silent[peer.Address] = true
	}
	calls := h.startWorkerReads()
	h.Advance(4 * time.Second)
	h.Sent = nil
	return calls
}

func TestPingRateOfAnIsolatedWorkerDoesNotDependOnItsOwners(t *testing.T) {
	h, _ := newWorkerHarness(t)
	calls := h.silenceAllNodes()
	h.Advance(2 * time.Second)
	expectAtMost(t, "PING count in 2 s", len(h.GetSent(api.Operation_OPERATION_PING)), 12)
	clear(h.Silent)
	returnedAt := h.Time
	for _, call := range calls {
		h.measureWait(call)
		expectError(t, call.Err, nil)
	}
	expectAtMost(t, "wait after the outage", h.Time-returnedAt, pool.MaxRetryInterval+workerKeyCount*roundTrip)
}

func TestSilentNodesTakeTurnsToBePinged(t *testing.T) {
	h, owners := newWorkerHarness(t)
	h.silenceAllNodes()
	h.Advance(workerKeyCount * pool.MinTimeout)
	pings := h.GetSent(api.Operation_OPERATION_PING)
	for _, owner := range owners {
		isPinged := slices.ContainsFunc(pings, func(ping attempt) bool { return ping.Address == owner })
		expectEqual(t, fmt.Sprintf("node %s is pinged", owner), isPinged, true)
	}
}

func TestWorkerRenewsAtItsOwnersAfterAnOutageOfAnyLength(t *testing.T) {
	for outage := 1500 * time.Millisecond; outage <= 6*time.Second; outage += 250 * time.Millisecond {
		h, _ := newWorkerHarness(t)
		h.Serve = serveToken
		for index := range workerKeyCount {
			h.core.Acquire(LeaseOptions{Key: fmt.Append(nil, index), Holder: []byte("h"), TTL: api.DefaultTTL}, func(*Lease, Result) {})
		}
		h.Advance(api.DefaultTTL)
		for _, peer := range h.core.pool.Peers {
			h.Silent[peer.Address] = true
		}
		h.Advance(outage)
		clear(h.Silent)
		h.Sent = nil
		h.Advance(api.DefaultTTL / 4)
		renewals := h.GetSent(api.Operation_OPERATION_LEASE_RENEW)
		expectEqual(t, "every lease is renewed", len(renewals) >= workerKeyCount, true)
		relayed := slices.DeleteFunc(renewals, func(sent attempt) bool { return !sent.AllowForwarding })
		expectAtMost(t, fmt.Sprintf("relayed renewal count after %v", outage), len(relayed), 2)
	}
}

func TestRequestFromAnOutageIsResentAlthoughItsOwnerReportsADelay(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	for _, address := range []string{"a", "b", "c"} {
		h.Silent[address] = true
	}
	call := h.start(newPut("k"), 0)
	h.Advance(2 * time.Second)
	h.answerPing("a", &api.Response{RequestDelayMs: 2000})
	expectAtMost(t, "wait after the outage", h.measureWait(call), 10*roundTrip)
	expectError(t, call.Err, nil)
}

func TestRenewalsAreSpreadAgainAfterAnOutage(t *testing.T) {
	const period = api.DefaultTTL / 4
	h := newHarness(t, 1, Config{})
	holder := h.holdLease(api.DefaultTTL)
	shortestDelay := period
	for range 20 {
		deadline := holder.lease.Deadline()
		h.Silent["a"], h.Silent["b"], h.Silent["c"] = true, true, true
		h.start(newGet("k"), 0) // The owner is then suspected, so the renewal first leaves after the outage.
		h.Advance(period + 2*time.Second)
		clear(h.Silent)
		h.RunUntil("the delayed renewal", func() bool { return holder.lease.Deadline() > deadline })
		for range 2 {
			deadline = holder.lease.Deadline()
			h.RunUntil("a renewal", func() bool { return holder.lease.Deadline() > deadline })
			shortestDelay = min(shortestDelay, holder.lease.Deadline()-deadline)
		}
	}
	expectAtMost(t, "shortest time between two renewals", shortestDelay, period/4)
}
