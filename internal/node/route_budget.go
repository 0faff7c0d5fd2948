package node

import "time"

// A tenant gets at most maxTenantRouteCount routes beyond the first of each ROUTES within a routeBudgetInterval.
// All shards are suspended while they are encoded.
const (
	routeBudgetInterval = 100 * time.Millisecond
	maxTenantRouteCount = 32 << 10
)

// routeBudget counts the routes that each scope has taken since startedAt.
type routeBudget struct {
	counts    map[uint64]int
	startedAt time.Duration
}

// take returns how many of count routes scope may have at now.
func (b *routeBudget) take(scope uint64, count int, now time.Duration) int {
	if b.counts == nil || now-b.startedAt >= routeBudgetInterval {
		b.counts, b.startedAt = map[uint64]int{}, now
	}
	count = min(count, maxTenantRouteCount-b.counts[scope])
	b.counts[scope] += count
	return count
}
