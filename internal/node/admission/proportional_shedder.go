package admission

import (
	"time"

	"github.com/epochkv/epochkv/api"
)

// journal/gateway-connections.md has the measurements behind these values.
const (
	// MinSheddingDelay is the queue delay up to which a ProportionalShedder rejects nothing.
	MinSheddingDelay = 500 * time.Millisecond
	// sheddingBand is the further delay over which the rejected share rises from none to all. The busiest tenants have
	// the first such band, and other tenants the second.
	sheddingBand = time.Second
	// A rejection asks for a pause of pauseDelayFactor times the delay, up to maxSheddingPause.
	pauseDelayFactor = 3
	maxSheddingPause = 2 * time.Second
)

// ProportionalShedder rejects a share of the requests that grows with the queue delay. It is for callers that slow down
// only after a rejection. If all late requests were rejected, they would pause together and leave the node idle.
// Its zero value is ready for use.
type ProportionalShedder struct {
	tenants                  tenantRates
	decayedAt                time.Duration
	limitJitter, pauseJitter jitter
}

// CheckDelay never rejects a renewal: the key's owner, which knows its deadline, admits it again.
func (s *ProportionalShedder) CheckDelay(request *api.Request, now, delay time.Duration) Rejection {
	if request.IsRenewal() || isExempt(request) {
		return Rejection{}
	}
	if now-s.decayedAt >= controlInterval {
		s.decayedAt = now
		s.tenants.decay()
	}
	limit := MinSheddingDelay + s.limitJitter.drawFraction(sheddingBand)
	if !s.tenants.isBusiest(request.Scope) {
		limit += sheddingBand
	}
	if delay <= limit {
		s.tenants.countRequest(request.Scope)
		return Rejection{}
	}
	pause := min(pauseDelayFactor*delay, maxSheddingPause)
	return Rejection{Reason: ReasonQueueDelay, RetryAfter: pause - s.pauseJitter.drawFraction(pause/4)}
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

// jitter is a deterministic sequence of evenly distributed fractions.
type jitter uint32

func (j *jitter) drawFraction(whole time.Duration) time.Duration {
	const goldenRatioStep = 0x9e3779b9
	*j += goldenRatioStep
	return whole * time.Duration(*j>>16) >> 16
}
