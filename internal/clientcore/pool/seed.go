package pool

import (
	"cmp"
	"slices"
	"time"
)

// GetSeed returns the current seed, and the time since which it has been that.
func (p *Pool) GetSeed() (seed *Peer, selectedAt time.Duration) {
	return p.Peers[p.seedIndex], p.seedSelectedAt
}

// ExtendIfSlow returns the time after which the connection to peer is replaced: timeout, unless it is the only one and load can
// explain its delay. Replacing it would discard the answers that are due, and repeat their requests at a node that is as slow.
func (p *Pool) ExtendIfSlow(peer *Peer, timeout time.Duration) time.Duration {
	const slowSeedTimeout = 6 * time.Second
	wasLastAnswerSlow := p.slowUntil != 0 && p.scheduler.Now() < p.slowUntil+slowSeedTimeout-LoadSignLifetime
	if p.config.SingleConnection && (wasLastAnswerSlow || peer.IsAwaitingFirstResponse()) {
		return slowSeedTimeout
	}
	return timeout
}

// orderEndpoints returns the distinct endpoints in the order in which they are tried. Neighbors by name often share a rack,
// whose loss would cost a timeout for each. Stepping by the golden ratio separates them, also if the racks alternate.
func orderEndpoints(endpoints []string) []string {
	const goldenRatioStep = 0x61c88647
	sorted := slices.Compact(slices.Sorted(slices.Values(endpoints)))
	ranks := make(map[string]uint32, len(sorted))
	for index, address := range sorted {
		ranks[address] = uint32(index) * goldenRatioStep
	}
	slices.SortFunc(sorted, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	return sorted
}

// SelectSeed returns a node to ask for any route. It keeps its choice while that node may work, to avoid opening connections.
func (p *Pool) SelectSeed() *Peer {
	now, current := p.scheduler.Now(), p.Peers[p.seedIndex]
	p.CheckConnection(current)
	hasFailed := current.IsDown() && !current.HasLink() && now < current.RetryAt
	if hasFailed || current.IsSuspected() && now-max(current.SuspectedAt, p.seedSelectedAt) >= p.ExtendIfSlow(current, UnreachableDelay) {
		p.AdvanceSeed()
	}
	return p.Peers[p.seedIndex]
}

// AdvanceSeed selects the next seed. After one that is suspected, it prefers one that is not.
func (p *Pool) AdvanceSeed() {
	seeds := p.Peers
	if p.config.SingleConnection {
		seeds = seeds[:len(p.config.Endpoints)]
	}
	next := seeds[(p.seedIndex+1)%len(seeds)]
	if seeds[p.seedIndex].IsSuspected() {
		next = cmp.Or(ChoosePeer(seeds, p.seedIndex, func(peer *Peer) bool { return !peer.IsSuspected() && peer != p.leftSeed }), next)
	}
	p.seedIndex, p.seedSelectedAt = slices.Index(seeds, next), p.scheduler.Now()
}

// RotateSeed moves on from a seed that does not serve: to the next address, and to the next node behind its own.
func (p *Pool) RotateSeed() {
	p.leftSeed = p.Peers[p.seedIndex]
	p.AdvanceSeed()
	if !p.leftSeed.IsMember {
		p.redial(p.leftSeed)
	}
}
