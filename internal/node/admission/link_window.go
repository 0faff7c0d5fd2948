package admission

import (
	"cmp"
	"time"

	"github.com/epochkv/epochkv/api"
)

// maxCongestedWindow bounds the window above targetDelay. A larger one limits no client of a fleet, and a link's queue
// overflows before the window has shrunk from maxWindow.
const maxCongestedWindow = 64

// linkWindow limits the clients' calls while packets queue on the node's link. Replication shares that link, and its
// connections yield to any loss, whereas the clients' datagrams do not. See journal/recovery-invariants.md.
type linkWindow struct {
	// size is 0 for no limit.
	size float64
	// delay is the shortest linkDelay of the shards since adjustedAt. The last one is from observedAt.
	delay                  time.Duration
	observedAt, adjustedAt time.Duration
}

func (l *linkWindow) observeDelay(delay, observedAt time.Duration) {
	if l.observedAt > l.adjustedAt {
		delay = min(delay, l.delay)
	}
	l.delay, l.observedAt = delay, observedAt
}

// advance scales size once in each controlInterval that has had a measurement.
func (l *linkWindow) advance(now time.Duration) {
	switch {
	case now-l.observedAt >= idleTimeout:
		l.size = 0
	case now-l.adjustedAt >= controlInterval && l.observedAt > l.adjustedAt:
		if l.delay > targetDelay {
			l.size = min(cmp.Or(l.size, maxCongestedWindow), maxCongestedWindow)
		}
		l.size, l.adjustedAt = scaleWindow(l.size, l.delay), now
	}
}

// limitWindow returns the window of class, if the node's own queue allows size. The window of renewals only tells their
// clients that delays are no failure. A smaller one would leave the link to the calls of other clients.
func (l *linkWindow) limitWindow(class api.RequestClass, size float64) uint32 {
	switch {
	case l.size == 0:
		return uint32(size)
	case class == api.RequestClass_REQUEST_CLASS_RENEWAL:
		return uint32(cmp.Or(size, maxWindow))
	default:
		return uint32(min(cmp.Or(size, l.size), l.size))
	}
}
