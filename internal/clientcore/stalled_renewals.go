package clientcore

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// maxWaitingRenewalCount is half the unfinished renewals that a gateway permits one tenant.
	maxWaitingRenewalCount = 8192
	// stalledRenewalInterval is the time without a renewal's outcome after which a route counts as stalled.
	// Such a route admits one renewal in each further interval, whose outcome would end the stall.
	stalledRenewalInterval = time.Second
)

var errStalledRenewal = fmt.Errorf("%w: the key's partition does not answer, and over %d renewals are unfinished",
	ErrTooManyRequests, maxWaitingRenewalCount)

// renewalStall has the times of the first and the last renewal that a route has admitted beyond maxWaitingRenewalCount.
// The outcome of any renewal on the route resets it.
type renewalStall struct{ firstAdmittedAt, lastAdmittedAt time.Duration }

// admitRenewal returns errStalledRenewal if call is a proxy's new renewal that must not wait for its stalled route.
// A proxy bounds its unfinished renewals, so those of a stalled route would displace those of all other routes.
func (s *Session) admitRenewal(call *Call, now time.Duration) error {
	if call.class != classRenewal || !call.ReturnsOverload || s.renewalCount <= maxWaitingRenewalCount {
		return nil
	}
	route, _ := s.findRoute(call) // dispatch reports the error.
	if route == nil {
		return nil
	}
	stall := &route.renewalStall
	stall.firstAdmittedAt = cmp.Or(stall.firstAdmittedAt, now)
	if now >= stall.firstAdmittedAt+stalledRenewalInterval && now < stall.lastAdmittedAt+stalledRenewalInterval {
		return errStalledRenewal
	}
	stall.lastAdmittedAt = now
	return nil
}
