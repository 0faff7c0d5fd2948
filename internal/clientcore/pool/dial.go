package pool

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// A client dials a node that no call addresses only in search of routes or a relay. As in RFC 8305, it starts those dials
// one after another, and keeps the earlier ones. Their interval doubles from MinTimeout to UnreachableDelay.
const (
	// handshakeIntervalFactor lengthens the interval while any handshake is making progress: a slow one shows load, which
	// another would add to.
	handshakeIntervalFactor = 4
	// endedIntervalDivisor shortens it once the last dial has failed or succeeded.
	endedIntervalDivisor = 16
	// searchIdleTimeout is the time without such a dial after which the interval starts again.
	searchIdleTimeout = 5 * time.Second
)

// dialSchedule staggers the dials of a search.
type dialSchedule struct {
	last     *Peer
	lastAt   time.Duration
	interval time.Duration
}

// SelectDial returns the one of candidates that the caller must now send a query, or nil and the time at which to ask
// again. It selects the first of those that do not respond and were queried longest ago, or not since startedAt.
func (p *Pool) SelectDial(candidates []*Peer, startedAt time.Duration) (selected *Peer, nextAt time.Duration) {
	now, schedule := p.scheduler.Now(), &p.dials
	nextAt = scheduler.NoDeadline
	for _, candidate := range candidates {
		retryAt := candidate.RetryAt
		if candidate.HasLink() && !candidate.IsSuspected() {
			retryAt = candidate.QueriedAt + p.GetTimeout(candidate) // Its dial is in progress.
		}
		switch {
		case candidate.IsResponsive():
		case now < retryAt:
			nextAt = min(nextAt, retryAt)
		case selected == nil || max(candidate.QueriedAt, startedAt-1) < max(selected.QueriedAt, startedAt-1):
			selected = candidate
		}
	}
	if selected == nil {
		return nil, nextAt
	}
	if nextAt = p.getNextDialTime(); now < nextAt {
		return nil, nextAt
	}
	if now-schedule.lastAt >= searchIdleTimeout {
		schedule.interval = 0
	}
	*schedule = dialSchedule{selected, now, min(max(2*schedule.interval, MinTimeout), UnreachableDelay)}
	return selected, p.getNextDialTime()
}

func (p *Pool) getNextDialTime() time.Duration {
	switch schedule := p.dials; {
	case schedule.last == nil:
		return 0
	case slices.ContainsFunc(p.Peers, (*Peer).IsHandshaking):
		return schedule.lastAt + schedule.interval*handshakeIntervalFactor
	case !schedule.last.HasLink() || schedule.last.IsResponsive():
		return schedule.lastAt + schedule.interval/endedIntervalDivisor
	default:
		return schedule.lastAt + schedule.interval
	}
}

// ListEndpoints returns the peers of Config.Endpoints, in the order in which they are tried.
func (p *Pool) ListEndpoints() []*Peer { return p.Peers[:len(p.config.Endpoints)] }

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
