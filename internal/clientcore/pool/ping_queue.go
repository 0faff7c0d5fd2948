package pool

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/budget"
)

// pingSilentNode pings peer once it has its turn in the budget. So a client whose packets are lost sends one stream of
// pings, instead of one for each of its owners. It returns the time of the next call that is needed.
func (p *Pool) pingSilentNode(peer *Peer, now time.Duration) (nextAt time.Duration) {
	if !slices.Contains(p.pingQueue, peer) {
		p.pingQueue = append(p.pingQueue, peer)
	}
	for len(p.pingQueue) > 0 && now >= p.Budget.GetQueryTime(budget.QuerySilentNode) {
		next := p.pingQueue[0]
		p.pingQueue = p.pingQueue[1:]
		if next.health == healthSilent && now >= next.RetryAt {
			p.Ping(next)
		}
	}
	if now < peer.RetryAt {
		return peer.RetryAt
	}
	return max(p.Budget.GetQueryTime(budget.QuerySilentNode), now)
}
