package kv

import (
	"slices"

	"github.com/epochkv/epochkv/internal/routing"
)

// KeepOnly makes the store skip the effects outside ranges, which are disjoint, ascending and within its own. It retains ranges.
// Such a store is incomplete. It may only apply entries and split, until a descendant lies within one of ranges.
func (s *Store) KeepOnly(ranges []routing.Range) {
	if s.keptRanges = ranges; len(ranges) == 1 && ranges[0] == s.hashes {
		s.keptRanges = nil
	}
}

// KeepOnly makes the loader drop the items outside ranges, as Store.KeepOnly does for effects. It must precede Add.
func (l *Loader) KeepOnly(ranges []routing.Range) { l.store.KeepOnly(ranges) }

// keepsHash reports whether the store holds the keys with routingHash.
func (s *Store) keepsHash(routingHash uint64) bool {
	if s.keptRanges == nil {
		return s.hashes.Contains(routingHash)
	}
	_, isKept := slices.BinarySearchFunc(s.keptRanges, routingHash, func(kept routing.Range, hash uint64) int {
		if kept.Last < hash {
			return -1
		}
		return int(countTrue(kept.First > hash))
	})
	return isKept
}
