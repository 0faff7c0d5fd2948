package kv

import (
	"slices"
	"time"
)

// HistoryLimiter bounds the events that the stores of a node keep for their age. The longest logs lose events first,
// so a busy partition does not shorten the history of a quiet one. The zero value has no store.
type HistoryLimiter struct {
	stores []agedStore
	sizes  []int
}

// agedStore is a store with the time on its lease clock.
type agedStore struct {
	*Store
	now time.Duration
}

// AddStore includes store in the next Trim.
func (l *HistoryLimiter) AddStore(store *Store, now time.Duration) {
	l.stores = append(l.stores, agedStore{store, now})
}

// Trim lets the added stores keep recentBytes of events together, and forgets the stores.
// Each store keeps its own limit in any case.
func (l *HistoryLimiter) Trim(recentBytes int) {
	renewalBytes := recentBytes / 16 * recentRenewalSixteenths
	maxChangeBytes := l.findLevel(recentBytes-renewalBytes, func(h *history) int { return h.changes.totalBytes })
	maxRenewalBytes := l.findLevel(renewalBytes, func(h *history) int { return h.renewals.totalBytes })
	for _, store := range l.stores {
		store.history.maxChangeBytes, store.history.maxRenewalBytes = maxChangeBytes, maxRenewalBytes
		store.history.trim(store.now)
	}
	clear(l.stores)
	l.stores = l.stores[:0]
}

// findLevel returns the size to which the longest logs can grow, or must shrink, for all to have totalBytes.
func (l *HistoryLimiter) findLevel(totalBytes int, getSize func(*history) int) int {
	l.sizes = l.sizes[:0]
	for _, store := range l.stores {
		l.sizes = append(l.sizes, getSize(&store.history))
	}
	slices.Sort(l.sizes)
	for index, size := range l.sizes {
		if level := totalBytes / (len(l.sizes) - index); size > level || index == len(l.sizes)-1 {
			return level
		}
		totalBytes -= size
	}
	return totalBytes
}
