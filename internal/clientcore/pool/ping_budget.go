package pool

import (
	"slices"
	"time"
)

// A client has one budget for the pings of all its silent nodes, and responses refill it. So a fleet whose packets are
// lost sends fewer of them, instead of one stream of pings for each of its owners. See journal/reconnection.md.
const (
	// pingBudgetSize is the number of such pings that can leave at once.
	pingBudgetSize = 8
	// pingBudgetInterval is the time in which the budget gains one ping without any response.
	pingBudgetInterval = MinTimeout
)

// pingBudget is a token bucket, kept as the time at which it is full again.
type pingBudget struct {
	fullAt time.Duration
	// waiting lists the silent nodes whose pings are due, oldest first.
	waiting []*Peer
}

func (b *pingBudget) getNextPingTime() time.Duration {
	return b.fullAt - (pingBudgetSize-1)*pingBudgetInterval
}

// pingSilentNode pings peer once the budget allows that. It returns the time of the next call that is needed.
func (p *Pool) pingSilentNode(peer *Peer, now time.Duration) (nextAt time.Duration) {
	b := &p.pingBudget
	if !slices.Contains(b.waiting, peer) {
		b.waiting = append(b.waiting, peer)
	}
	for len(b.waiting) > 0 && now >= b.getNextPingTime() {
		next := b.waiting[0]
		b.waiting = b.waiting[1:]
		if next.health == healthSilent && now >= next.RetryAt {
			b.fullAt = max(b.fullAt, now) + pingBudgetInterval
			p.Ping(next)
		}
	}
	if now < peer.RetryAt {
		return peer.RetryAt
	}
	return max(b.getNextPingTime(), now)
}

// RefillPingBudget follows each response. It reports whether a ping has waited for that, so that Monitor must run.
func (p *Pool) RefillPingBudget(now time.Duration) (isPingWaiting bool) {
	b := &p.pingBudget
	if b.fullAt <= now {
		return false
	}
	b.fullAt -= pingBudgetInterval
	return len(b.waiting) > 0
}
