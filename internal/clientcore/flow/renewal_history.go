package flow

import (
	"cmp"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	// leaseMemoryDuration is the time after an overload for which renewals are remembered, up to maxLeaseMemoryCount.
	leaseMemoryDuration = 30 * time.Second
	maxLeaseMemoryCount = 1 << 20
)

// renewalHistory tells which renewals can wait during an overload. Their requests name neither a TTL nor a deadline.
type renewalHistory struct {
	// leases is nil without a recent overload.
	leases map[leaseID]lastRenewal
	// shortestTTL is the shortest that the client has been granted. It stands for each unknown one.
	shortestTTL time.Duration
}

type leaseID struct{ hash, token, ticket uint64 }

// lastRenewal describes the last renewal of a lease that has been sent and has not failed. ttl may be 0.
type lastRenewal struct{ startedAt, ttl time.Duration }

func (e *Entry) getLeaseID() leaseID {
	return leaseID{e.call.GetRoutingHash(), e.request.Token, e.request.Ticket}
}

// getUrgency returns the time from which the renewal call joins every batch, and the time by which it leaves without one.
// The first lies after the next of three or four renewals for each TTL, and before the one that follows it.
func (h *renewalHistory) getUrgency(call *Entry) (urgentAt, holdLimit time.Duration) {
	last, isKnown := h.leases[call.getLeaseID()]
	urgentAt, ttl := call.startedAt, cmp.Or(last.ttl, h.shortestTTL)
	if isKnown && !call.call.HasAttempts() {
		urgentAt = max(urgentAt, last.startedAt+ttl*3/8)
	}
	return urgentAt, urgentAt + ttl/8
}

// isNeeded reports whether call is a renewal that its holder cannot skip.
func (h *renewalHistory) isNeeded(call *Entry) bool {
	if call.class != classRenewal {
		return false
	}
	urgentAt, _ := h.getUrgency(call)
	return urgentAt == call.startedAt
}

// recordAttempt takes a renewal that is being sent.
func (h *renewalHistory) recordAttempt(call *Entry, isOverloadRecent bool) {
	if !isOverloadRecent || len(h.leases) >= maxLeaseMemoryCount {
		h.leases = nil
		return
	}
	if h.leases == nil {
		h.leases = map[leaseID]lastRenewal{}
	}
	h.leases[call.getLeaseID()] = lastRenewal{call.startedAt, h.leases[call.getLeaseID()].ttl}
}

// recordEnd takes the final response to the write call, which is nil if there is none.
func (h *renewalHistory) recordEnd(call *Entry, response *api.Response) {
	ttl := time.Duration(response.GetTtlMs()) * time.Millisecond
	if ttl != 0 {
		h.shortestTTL = min(cmp.Or(h.shortestTTL, ttl), ttl)
	}
	if len(h.leases) == 0 {
		return
	}
	switch last, isKnown := h.leases[call.getLeaseID()]; {
	case !isKnown:
	case ttl == 0:
		delete(h.leases, call.getLeaseID()) // The renewal after a failed one is urgent.
	default:
		h.leases[call.getLeaseID()] = lastRenewal{last.startedAt, ttl}
	}
}
