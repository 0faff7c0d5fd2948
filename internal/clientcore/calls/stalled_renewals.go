package calls

import (
	"cmp"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

const (
	// maxWaitingRenewalCount is half the unfinished renewals that a gateway permits one tenant.
	maxWaitingRenewalCount = 8192
	// stalledRenewalInterval is the time without a renewal's outcome after which a partition counts as stalled.
	// It then admits one renewal in each further interval, whose outcome would end the stall.
	stalledRenewalInterval = time.Second
)

// errStalledRenewal is no overload: the proxy may be isolated, and its caller should then try another.
var errStalledRenewal = fmt.Errorf("%w: the key's partition has answered no renewal for %v, and over %d renewals are unfinished",
	failure.ErrUnavailable, stalledRenewalInterval, maxWaitingRenewalCount)

// renewalStall has the times of the first and the last renewal that a partition has admitted beyond
// maxWaitingRenewalCount. The outcome of any renewal there resets it.
type renewalStall struct{ firstAdmittedAt, lastAdmittedAt time.Duration }

// admitRenewal returns errStalledRenewal if call is a proxy's new renewal that must not wait for its stalled partition.
// A proxy bounds its unfinished renewals, so those of a stalled partition would displace those of all others.
func (e *Engine) admitRenewal(call *Call, now time.Duration) error {
	if e.renewalCount <= maxWaitingRenewalCount || !call.ReturnsOverload || call.Request.Operation != api.Operation_OPERATION_LEASE_RENEW {
		return nil
	}
	route := getPartition(e.router.Find(call.hash))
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
