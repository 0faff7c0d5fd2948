// Package routing maps keys to hashes, and hashes to partitions.
package routing

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Partition identifies a range of hashes. A cluster that starts with n partitions numbers them n to 2n-1.
// A split replaces partition p by 2p and 2p+1, so an ID and the Layout determine the range and the ancestors.
type Partition uint64

// MaxDepth bounds the number of splits between a root partition and its descendants.
const MaxDepth = 32

// Children returns the partitions that a split of p creates.
func (p Partition) Children() [2]Partition { return [2]Partition{2 * p, 2*p + 1} }

// Parent returns the partition whose split creates p. The parent of a root is not valid in its Layout.
func (p Partition) Parent() Partition { return p / 2 }

// Covers reports whether p is other or an ancestor of other.
func (p Partition) Covers(other Partition) bool {
	for other > p {
		other = other.Parent()
	}
	return other == p
}

// Range is an interval of hashes that includes both bounds.
type Range struct{ First, Last uint64 }

// Contains reports whether hash is in the range.
func (r Range) Contains(hash uint64) bool { return r.First <= hash && hash <= r.Last }

// Layout is the number of partitions with which a cluster started.
type Layout uint32

// Roots returns the initial partitions in hash order.
func (l Layout) Roots() []Partition {
	roots := make([]Partition, l)
	for index := range roots {
		roots[index] = Partition(l) + Partition(index)
	}
	return roots
}

// IsValid reports whether p is a root, or within MaxDepth splits of one.
func (l Layout) IsValid(p Partition) bool {
	return l > 0 && p >= Partition(l) && p>>MaxDepth < 2*Partition(l)
}

// Depth returns the number of splits between the valid partition p and its root.
func (l Layout) Depth(p Partition) int {
	depth := 0
	for p>>depth >= 2*Partition(l) {
		depth++
	}
	return depth
}

// Locate returns the partition at depth that contains hash.
func (l Layout) Locate(hash uint64, depth int) Partition {
	count := uint64(l) << depth
	index, _ := bits.Mul64(hash, count)
	return Partition(count + index)
}

// Range returns the hashes of the valid partition p.
func (l Layout) Range(p Partition) Range {
	count := uint64(l) << l.Depth(p)
	index := uint64(p) - count
	result := Range{First: getFirstHash(index, count), Last: math.MaxUint64}
	if index+1 < count {
		result.Last = getFirstHash(index+1, count) - 1
	}
	return result
}

// getFirstHash returns ceil(index * 2^64 / count).
func getFirstHash(index, count uint64) uint64 {
	quotient, remainder := bits.Div64(index, 0, count)
	if remainder > 0 {
		quotient++
	}
	return quotient
}

// FindTag returns the bytes between the first '{' of key and the next '}'. It returns nil if there are none.
func FindTag(key []byte) []byte {
	_, rest, hasOpening := bytes.Cut(key, []byte{'{'})
	if !hasOpening {
		return nil
	}
	if length := bytes.IndexByte(rest, '}'); length > 0 {
		return rest[:length]
	}
	return nil
}

// GetRoutingKey returns the tag of key, or key itself if it has no tag.
func GetRoutingKey(key []byte) []byte {
	if tag := FindTag(key); tag != nil {
		return tag
	}
	return key
}

// HashKey returns the hash that places key in a partition.
func HashKey(key []byte) uint64 { return xxh3.Hash(GetRoutingKey(key)) }
