// Package records stores one partition's records in memory that holds no pointers per record.
// journal/record-layout.md gives the measurements behind the layout.
package records

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
)

// Space separates the users' records from the hidden records that share their names.
type Space uint8

// The spaces, in key order.
const (
	// SpaceUser holds plain records and leases.
	SpaceUser Space = iota
	// SpaceLink holds the links of lock queues, the fences, and each lease's recent renewals and renewal key set.
	SpaceLink
	// SpaceWaiter holds the waiters of lock queues.
	SpaceWaiter
	// SpaceIdempotency holds the outcomes of requests with an idempotency key.
	SpaceIdempotency
	// SpaceNamespace holds the records of etcd namespaces. It needs ids.ClusterVersion4.
	SpaceNamespace Space = 0x40
)

// Key identifies a record. Name alone determines the partition.
type Key struct {
	Name []byte
	// Number distinguishes the hidden records of one name. It is 0 in SpaceUser.
	Number uint64
	Space  Space
}

// Compare orders keys by space, name and number.
func (k Key) Compare(other Key) int {
	if k.Space != other.Space {
		return cmp.Compare(k.Space, other.Space)
	}
	if order := bytes.Compare(k.Name, other.Name); order != 0 {
		return order
	}
	return cmp.Compare(k.Number, other.Number)
}

// Hash uses the low bits of the name's hash, because the high bits are equal throughout a partition.
func (k *Key) Hash() uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return uint32(xxh3.Hash(k.Name)) ^ uint32((k.Number<<2+uint64(k.Space))*goldenRatio>>32)
}

// Record is the decoded form of a record. Log entries, snapshots, the watch history and the Table share its encoding.
type Record struct {
	Key     Key
	Value   []byte
	Version ids.Version
	// TTLMs is 0 for a record that never expires. Holder, Token and Ticket are encoded only if it is not.
	TTLMs  uint32
	Holder []byte
	Token  uint64
	// Ticket is the lock queue ticket to which a lease was granted, or 0.
	Ticket uint64
	// IsRemoved marks the removal of the key at Version.
	IsRemoved bool
	Extension
}

// An encoded record is: flags, name length (2 bytes), name, number (8 bytes, hidden spaces only),
// version, then with flagHasTTL the TTL, token, ticket and holder, with flagHasExtension the Extension, and last the value.
const (
	spaceMask     = 0b0100_0011
	flagHasTTL    = 0b0100
	flagIsRemoved = 0b1000
	// flagHasExtension needs ids.ClusterVersion4.
	flagHasExtension = 0b10000
	nameOffset       = 3
	numberBytes      = 8
	// maxFieldBytes bounds an encoded record without its name, holder and value.
	maxFieldBytes = nameOffset + numberBytes + 5*binary.MaxVarintLen64
)

// GetMaxEncodedBytes returns an upper bound on the size of the record's encoding.
func (r *Record) GetMaxEncodedBytes() int {
	return maxFieldBytes + maxExtensionBytes + len(r.Key.Name) + len(r.Holder) + len(r.SessionKey) + len(r.Actor) + len(r.Value)
}

// Encode appends the record's encoding to buffer.
func (r *Record) Encode(buffer []byte) []byte {
	flags := byte(r.Key.Space)
	if r.TTLMs != 0 {
		flags |= flagHasTTL
	}
	if r.IsRemoved {
		flags |= flagIsRemoved
	}
	if r.HasExtension() {
		flags |= flagHasExtension
	}
	buffer = binary.LittleEndian.AppendUint16(append(buffer, flags), uint16(len(r.Key.Name)))
	buffer = append(buffer, r.Key.Name...)
	if r.Key.Space != SpaceUser {
		buffer = binary.LittleEndian.AppendUint64(buffer, r.Key.Number)
	}
	buffer = binary.AppendUvarint(buffer, uint64(r.Version))
	if r.TTLMs != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(r.TTLMs))
		buffer = binary.AppendUvarint(buffer, r.Token)
		buffer = binary.AppendUvarint(buffer, r.Ticket)
		buffer = codec.AppendBytes(buffer, r.Holder)
	}
	if flags&flagHasExtension != 0 {
		buffer = r.encodeExtension(buffer)
	}
	return append(buffer, r.Value...)
}

// Decode replaces the record by one whose slices alias encoded.
func (r *Record) Decode(encoded []byte) error {
	if len(encoded) < nameOffset || encoded[0]&^(spaceMask|flagHasTTL|flagIsRemoved|flagHasExtension) != 0 || GetSpace(encoded) > SpaceNamespace {
		return fmt.Errorf("record of %d bytes has no valid header", len(encoded))
	}
	flags := encoded[0]
	reader := codec.NewReader(encoded[nameOffset:])
	r.Key.Space, r.Key.Number, r.IsRemoved = GetSpace(encoded), 0, flags&flagIsRemoved != 0
	r.Key.Name = reader.ReadFixed(uint64(getNameEnd(encoded) - nameOffset))
	if r.Key.Space != SpaceUser {
		r.Key.Number = reader.ReadUint64()
	}
	r.Version = ids.Version(reader.ReadUvarint())
	r.TTLMs, r.Token, r.Ticket, r.Holder = 0, 0, 0, nil
	if flags&flagHasTTL != 0 {
		ttlMs := reader.ReadUvarint()
		if ttlMs == 0 || ttlMs > math.MaxUint32 {
			return fmt.Errorf("record %q has a TTL of %d ms", r.Key.Name, ttlMs)
		}
		r.TTLMs = uint32(ttlMs)
		r.Token = reader.ReadUvarint()
		r.Ticket = reader.ReadUvarint()
		r.Holder = reader.ReadBytes()
	}
	if r.Extension = (Extension{}); flags&flagHasExtension != 0 {
		r.decodeExtension(&reader)
	}
	r.Value = reader.ReadRest()
	if reader.HasFailed() {
		return fmt.Errorf("record of %d bytes is truncated", len(encoded))
	}
	return nil
}

// MustDecode is Decode for bytes that Encode wrote or Decode accepted.
func (r *Record) MustDecode(encoded []byte) {
	if err := r.Decode(encoded); err != nil {
		panic(fmt.Sprintf("stored record is invalid: %v", err))
	}
}

func getNameEnd(encoded []byte) int { return nameOffset + int(binary.LittleEndian.Uint16(encoded[1:])) }

// GetSpace returns the space of a valid encoded record.
func GetSpace(encoded []byte) Space { return Space(encoded[0] & spaceMask) }

// isLease reports whether a valid encoded record is a lease.
func isLease(encoded []byte) bool {
	return GetSpace(encoded) == SpaceUser && encoded[0]&flagHasTTL != 0
}

// GetVersion returns the version of a valid encoded record.
func GetVersion(encoded []byte) ids.Version {
	offset := getNameEnd(encoded)
	if GetSpace(encoded) != SpaceUser {
		offset += numberBytes
	}
	version, _ := binary.Uvarint(encoded[offset:])
	return ids.Version(version)
}

// DecodeKey returns the key of a valid encoded record.
func DecodeKey(encoded []byte) (key Key) {
	end := getNameEnd(encoded)
	key.Space, key.Name = GetSpace(encoded), encoded[nameOffset:end:end]
	if key.Space != SpaceUser {
		key.Number = binary.LittleEndian.Uint64(encoded[end:])
	}
	return key
}

// Matches reports whether k is the key of a valid encoded record.
func (k *Key) Matches(encoded []byte) bool {
	end := getNameEnd(encoded)
	return GetSpace(encoded) == k.Space && bytes.Equal(encoded[nameOffset:end], k.Name) &&
		(k.Space == SpaceUser || binary.LittleEndian.Uint64(encoded[end:]) == k.Number)
}

// PeekName returns the key name of bytes that need not be a valid record, or nil.
func PeekName(encoded []byte) []byte {
	if len(encoded) < nameOffset {
		return nil
	}
	return encoded[nameOffset:min(len(encoded), getNameEnd(encoded))]
}
