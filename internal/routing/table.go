package routing

import "maps"

// Table holds one value for each of a set of disjoint partitions, which need not cover every hash.
type Table[V any] struct {
	layout   Layout
	values   map[Partition]V
	isSplit  map[Partition]bool
	maxDepth int
}

// NewTable returns an empty table.
func NewTable[V any](layout Layout) *Table[V] {
	return &Table[V]{layout: layout, values: map[Partition]V{}, isSplit: map[Partition]bool{}}
}

// Get returns the value of exactly partition.
func (t *Table[V]) Get(partition Partition) (V, bool) {
	value, exists := t.values[partition]
	return value, exists
}

// Find returns the stored partition that contains hash.
func (t *Table[V]) Find(hash uint64) (Partition, V, bool) {
	return t.FindCovering(t.layout.Locate(hash, t.maxDepth))
}

// FindCovering returns partition or its ancestor, whichever is stored.
func (t *Table[V]) FindCovering(partition Partition) (Partition, V, bool) {
	for ; partition >= Partition(t.layout); partition = partition.Parent() {
		if value, exists := t.values[partition]; exists {
			return partition, value, true
		}
	}
	var zero V
	return 0, zero, false
}

// IsSplit reports whether a descendant of partition has been stored.
func (t *Table[V]) IsSplit(partition Partition) bool { return t.isSplit[partition] }

// Set stores value and removes the ancestors of partition. It returns false, and stores nothing,
// if partition is invalid or known to be split.
func (t *Table[V]) Set(partition Partition, value V) bool {
	if !t.layout.IsValid(partition) || t.isSplit[partition] {
		return false
	}
	for ancestor := partition.Parent(); ancestor >= Partition(t.layout); ancestor = ancestor.Parent() {
		delete(t.values, ancestor)
		t.isSplit[ancestor] = true
	}
	t.values[partition] = value
	t.maxDepth = max(t.maxDepth, t.layout.Depth(partition))
	return true
}

// RemoveRoot removes the root of partition with all its descendants, and forgets their splits. It returns their values.
func (t *Table[V]) RemoveRoot(partition Partition) (removed []V) {
	root := partition >> t.layout.Depth(partition)
	removed = t.AppendDescendants(nil, root)
	maps.DeleteFunc(t.values, func(other Partition, _ V) bool { return root.Covers(other) })
	maps.DeleteFunc(t.isSplit, func(other Partition, _ bool) bool { return root.Covers(other) })
	return removed
}

// Len returns the number of stored partitions.
func (t *Table[V]) Len() int { return len(t.values) }

// AppendDescendants appends the values of partition or its stored descendants, in hash order.
func (t *Table[V]) AppendDescendants(values []V, partition Partition) []V {
	if value, exists := t.values[partition]; exists {
		return append(values, value)
	}
	if t.isSplit[partition] {
		for _, child := range partition.Children() {
			values = t.AppendDescendants(values, child)
		}
	}
	return values
}

// List returns all values in hash order.
func (t *Table[V]) List() []V {
	values := make([]V, 0, len(t.values))
	for _, root := range t.layout.Roots() {
		values = t.AppendDescendants(values, root)
	}
	return values
}
