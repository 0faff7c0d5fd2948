package clientcore

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

// startUnansweredRenewals makes the owner leave renewals unanswered, and report a delay that grows as fast as the clock.
func (h *harness) startUnansweredRenewals() (listRenewalIndexes func() []int) {
	startedAt, sentCount := h.Time, len(h.Sent)
	h.Silent["a"] = true
	answeredCount := sentCount
	var answerPings func()
	answerPings = func() {
		for ; answeredCount < len(h.Sent); answeredCount++ {
			if sent := h.Sent[answeredCount]; sent.Operation == api.Operation_OPERATION_PING && sent.Address == "a" {
				h.Reply(sent, &api.Response{RequestDelayMs: uint32((h.Time - startedAt).Milliseconds())})
			}
		}
		h.Schedule(roundTrip, answerPings)
	}
	answerPings()
	return func() (indexes []int) {
		for index := sentCount; index < len(h.Sent); index++ {
			if h.Sent[index].Operation == api.Operation_OPERATION_LEASE_RENEW {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
}

func TestRenewalIsResentByItsDeadlineWhateverTheNodeReports(t *testing.T) {
	h := newHarness(t, 1, Config{})
	holder := h.holdLease(testTTL)
	deadline, listRenewalIndexes := holder.lease.Deadline(), h.startUnansweredRenewals()
	h.Advance(deadline - h.Time - testTTL/4)
	indexes := listRenewalIndexes()
	if len(indexes) != 3 {
		t.Fatalf("%d attempts of the renewal with a quarter of the TTL left, expected 3", len(indexes))
	}
	// The second attempt was only slow.
	h.Reply(h.Sent[indexes[1]], serveToken(h.Sent[indexes[1]]))
	if h.Advance(2 * roundTrip); holder.lease.Deadline() == deadline {
		t.Error("the success of the second attempt has not extended the deadline")
	}
}
