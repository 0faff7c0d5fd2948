package watches

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	cursorFormat = 1
	// maxCursorPositionCount is twice the number of partitions at which splits stop.
	maxCursorPositionCount = 1 << 17
)

// scope is a key or a prefix.
type scope struct {
	key      []byte
	isPrefix bool
}

// isSingle reports whether all keys of the scope share a routing key.
func (c scope) isSingle() bool { return !c.isPrefix || routing.FindTag(c.key) != nil }

func (c scope) getChecksum() uint64 {
	if c.isPrefix {
		return ^xxh3.Hash(c.key)
	}
	return xxh3.Hash(c.key)
}

// newRequest addresses partition, or the partition of the scope's routing key if partition is 0.
func (c scope) newRequest(operation api.Operation, clusterID uint64, partition routing.Partition) *api.Request {
	request := &api.Request{Operation: operation, ClusterId: clusterID, Partition: uint64(partition), RouteHash: routing.HashKey(c.key)}
	if operation == api.Operation_OPERATION_LIST || operation == api.Operation_OPERATION_WATCH {
		request.Key = c.key
	}
	return request
}

// getPartitions returns the partitions from which to start reading the scope.
func (c scope) getPartitions(layout routing.Layout) []routing.Partition {
	if c.isSingle() {
		return []routing.Partition{0}
	}
	return layout.Roots()
}

// position is the version up to which a partition's events have been delivered.
// Its partition is 0 in a scope with one routing key.
type position struct {
	partition routing.Partition
	version   uint64
}

// Cursor is a position in the history of a key or a prefix. The zero Cursor means the time at which a watch starts.
type Cursor struct {
	clusterID     uint64
	scopeChecksum uint64
	// positions covers the scope. It is in hash order if layout is 0.
	positions []position
	layout    routing.Layout
}

// getSortedPositions returns the positions in hash order. A watch has a cursor for each batch, and few are ever used.
func (c Cursor) getSortedPositions() []position {
	if c.layout == 0 {
		return c.positions
	}
	return slices.SortedFunc(slices.Values(c.positions), func(a, b position) int {
		// The partitions of one depth are numbered in hash order.
		aDepth, bDepth := c.layout.Depth(a.partition), c.layout.Depth(b.partition)
		return cmp.Compare(a.partition>>max(aDepth-bDepth, 0), b.partition>>max(bDepth-aDepth, 0))
	})
}

// RewindCursor returns cursor, which is from Watch.Cursor, with the partitions of keys at version. The keys of one batch
// can have several partitions, because a split can follow it.
func RewindCursor(cursor Cursor, keys []string, version uint64) Cursor {
	cursor.positions = slices.Clone(cursor.positions)
	for index, p := range cursor.positions {
		isInPartition := func(key string) bool { return cursor.layout.Range(p.partition).Contains(routing.HashKey([]byte(key))) }
		if len(cursor.positions) == 1 || slices.ContainsFunc(keys, isInPartition) {
			cursor.positions[index].version = version
		}
	}
	return cursor
}

// IsZero reports whether c is the zero Cursor.
func (c Cursor) IsZero() bool { return len(c.positions) == 0 }

// MarshalText encodes c in URL-safe characters. The zero Cursor is empty.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// String returns the encoding that UnmarshalText accepts.
func (c Cursor) String() string {
	if c.IsZero() {
		return ""
	}
	data := binary.AppendUvarint(binary.AppendUvarint([]byte{cursorFormat}, c.clusterID), c.scopeChecksum)
	for _, position := range c.getSortedPositions() {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(position.partition)), position.version)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, uint32(xxh3.Hash(data))))
}

// UnmarshalText decodes the result of MarshalText.
func (c *Cursor) UnmarshalText(text []byte) error {
	*c = Cursor{}
	if len(text) == 0 {
		return nil
	}
	numbers := decodeCursorNumbers(text)
	if len(numbers) < 5 || len(numbers)%2 == 0 || numbers[0] != cursorFormat {
		return fmt.Errorf("%w: %.64q is not a watch cursor", failure.ErrInvalid, text)
	}
	c.clusterID, c.scopeChecksum = numbers[1], numbers[2]
	for index := 3; index < len(numbers); index += 2 {
		c.positions = append(c.positions, position{routing.Partition(numbers[index]), numbers[index+1]})
	}
	return nil
}

// decodeCursorNumbers returns nil if text is damaged, or has over maxCursorPositionCount positions.
func decodeCursorNumbers(text []byte) (numbers []uint64) {
	data, err := base64.RawURLEncoding.AppendDecode(nil, text)
	end := len(data) - 4
	if err != nil || end < 0 || binary.BigEndian.Uint32(data[end:]) != uint32(xxh3.Hash(data[:end])) {
		return nil
	}
	for data = data[:end]; len(data) > 0; {
		number, size := binary.Uvarint(data)
		if size <= 0 || len(numbers) > 2*(1+maxCursorPositionCount) {
			return nil
		}
		numbers, data = append(numbers, number), data[size:]
	}
	return numbers
}

// covers reports whether c belongs to target, and has one position for each of its hashes.
func (c Cursor) covers(target scope, layout routing.Layout) bool {
	if c.scopeChecksum != target.getChecksum() {
		return false
	}
	if target.isSingle() {
		return len(c.positions) == 1 && c.positions[0].partition == 0
	}
	lastHash := uint64(math.MaxUint64)
	for index, position := range c.getSortedPositions() {
		if !layout.IsValid(position.partition) {
			return false
		}
		hashes := layout.Range(position.partition)
		if hashes.First != lastHash+1 || index > 0 && hashes.First == 0 {
			return false
		}
		lastHash = hashes.Last
	}
	return lastHash == math.MaxUint64
}
