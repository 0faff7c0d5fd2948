package admission

import (
	"time"

	"github.com/epochkv/epochkv/api"
)

// journal/pauses.md has the reasons for these values.
const (
	// targetDelay is the queue delay that a pauseController aims for. A node with thousands of light clients needs a delay
	// this long to reach its capacity without pauses, because only then does a read of a socket carry several requests.
	targetDelay = 300 * time.Millisecond
	// rejectionDelay is the queue delay which shows that the callers do not obey their pauses.
	rejectionDelay = 2 * targetDelay
	// controlInterval is the period at which a Shedder and a WriteBudget adapt.
	controlInterval = 100 * time.Millisecond
)

// Shedder keeps the delay of one queue near targetDelay. It does so with the pause that each response asks of its client,
// because a rejection costs almost as much as an answer. Its zero value is ready for use.
type Shedder struct {
	// delay is that of the requests that are being admitted.
	delay, observedAt, advancedAt time.Duration
	renewals, others              pauseController
	tenants                       tenantRates
}

// ObserveDelay records how long the next requests have queued.
func (s *Shedder) ObserveDelay(now, delay time.Duration) {
	if delay <= targetDelay && now-s.advancedAt > api.MaxPause {
		*s = Shedder{} // The queue was idle.
	}
	s.Advance(now)
	s.delay, s.observedAt = delay, now
}

// Advance adapts the pauses once in each controlInterval.
func (s *Shedder) Advance(now time.Duration) {
	if now-s.advancedAt < controlInterval {
		return
	}
	s.others.addSample(s.delay) // They wait at least as long, even if none has been read.
	s.advancedAt, s.delay = now, 0
	s.renewals.endInterval()
	s.others.endInterval()
	s.others.level = max(s.others.level, s.renewals.level)
	s.tenants.decay()
}

// getRecentTime returns a time within controlInterval of the present. Relayed requests come without a call of ObserveDelay.
func (s *Shedder) getRecentTime() time.Duration { return max(s.observedAt, s.advancedAt) }

// IsOverloaded reports whether clients are asked to pause.
func (s *Shedder) IsOverloaded() bool { return s.others.isActive() }

// CheckDelay is the part of Controller.Admit that depends on the queue delay.
func (s *Shedder) CheckDelay(request *api.Request) Rejection {
	controller, delay := &s.others, s.delay
	switch {
	case request.IsRenewal():
		controller = &s.renewals
		controller.addSample(delay / 2) // With twice the target, they are paused only if pausing the others is not enough.
	case s.renewals.isActive():
		controller.addSample(delay)
		delay = max(delay, targetDelay) // The queue is short only because renewals wait in their clients.
	default:
		controller.addSample(delay)
	}
	if !s.IsOverloaded() {
		return Rejection{}
	}
	share := s.tenants.countRequest(request.Scope)
	result := Rejection{RetryAfter: controller.drawPause(delay, share)}
	result.BatchLimit = getBatchLimit(result.RetryAfter, minUsefulBatch)
	if s.renewals.isActive() {
		result.BatchLimit = getBatchLimit(result.RetryAfter, 1) // Leases are at risk, so every saving counts.
	}
	switch timeout := time.Duration(request.TimeoutMs) * time.Millisecond; {
	case s.delay <= targetDelay || isExempt(request):
	case timeout != 0 && timeout < s.delay:
		result.Reason = ReasonExpired
	case s.delay > rejectionDelay && s.tenants.isBusiest(request.Scope) && result.RetryAfter > 0 && !request.IsRenewal():
		result.Reason = ReasonQueueDelay
	}
	return result
}

// isExempt reports whether request frees a lease or a ticket, keeps a ticket, or is needed to send or resolve a write.
func isExempt(request *api.Request) bool {
	switch request.Operation {
	case api.Operation_OPERATION_LEASE_RELEASE, api.Operation_OPERATION_LOCK_CANCEL,
		api.Operation_OPERATION_LOCK_REFRESH, api.Operation_OPERATION_PROBE, api.Operation_OPERATION_RESOLVE:
		return true
	case api.Operation_OPERATION_TRAFFIC:
		return true // It finds the cause of an overload.
	default:
		return false
	}
}

// tenantRates holds exponentially decaying counts of the requests that arrived under overload, by scope.
type tenantRates struct {
	counts   map[uint64]int
	maxCount int
}

// isBusiest reports whether scope has at least half of the highest rate.
func (r *tenantRates) isBusiest(scope uint64) bool { return 2*r.counts[scope] >= r.maxCount }

// countRequest returns the rate of scope as a share of the highest one.
func (r *tenantRates) countRequest(scope uint64) float64 {
	if r.counts == nil {
		r.counts = map[uint64]int{}
	}
	count := r.counts[scope] + 1
	r.counts[scope], r.maxCount = count, max(r.maxCount, count)
	return float64(count) / float64(r.maxCount)
}

func (r *tenantRates) decay() {
	r.maxCount = r.maxCount * 7 / 8
	for scope, count := range r.counts {
		if count > 1 {
			r.counts[scope] = count * 7 / 8
		} else {
			delete(r.counts, scope)
		}
	}
}
