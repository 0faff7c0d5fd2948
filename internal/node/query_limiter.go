package node

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// routeQueryGap is the time within which the node does not repeat a query.
	routeQueryGap = 100 * time.Millisecond
	// maxRouteQueryCount bounds the queries within routeQueryGap.
	maxRouteQueryCount = 16
)

// queryLimiter keeps clients from flooding the controller, or other nodes, with the route queries that they cause.
type queryLimiter struct {
	// queried holds the partitions asked for since startedAt.
	queried       []routing.Partition
	startedAt     time.Duration
	intervalCount int
}

func (l *queryLimiter) admit(id routing.Partition, now time.Duration) bool {
	if now-l.startedAt >= routeQueryGap {
		l.queried, l.startedAt, l.intervalCount = l.queried[:0], now, l.intervalCount+1
	}
	if len(l.queried) >= maxRouteQueryCount || slices.Contains(l.queried, id) {
		return false
	}
	l.queried = append(l.queried, id)
	return true
}
