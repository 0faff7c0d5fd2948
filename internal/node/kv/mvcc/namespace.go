// Package mvcc evaluates the calls of an etcd namespace: revisions, ranges, transactions, leases and compaction.
//
// It has no durable state of its own. A namespace is a set of hidden records in its partition's store, so the store's log entries,
// snapshots, state hash and splits cover it. docs/internals/namespaces.md has the layout.
package mvcc

import (
	"bytes"
	"fmt"
	"iter"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/wire"
)

// Table is a view of a partition's records. Slices that it returns are valid throughout a call.
type Table interface {
	// Get returns the value of key and the version that wrote it, which is 0 if key is absent.
	Get(key records.Key) ([]byte, ids.Version)
	// Ascend yields the records of records.SpaceNamespace from first on whose names are below endName. No write may occur meanwhile.
	// Among the uncommitted creations, it has only those of Insert.
	Ascend(first records.Key, endName []byte) iter.Seq2[records.Key, []byte]
	// GetRemainingTime returns the time until the committed record of key expires.
	GetRemainingTime(key records.Key) time.Duration
	// Put stores a record. If ttl is not 0, its end leads to a call of Expire.
	Put(key records.Key, value []byte, ttl time.Duration)
	// Insert stores a record whose key is absent.
	Insert(key records.Key, value []byte)
	Delete(key records.Key)
}

// Partition is what a call knows of the partition that holds its namespace. BeginCall must precede each call.
type Partition struct {
	Table
	// Version is that of the call's writes. No revision may exceed it.
	Version ids.Version
	// CommitVersion is that of the last entry applied.
	CommitVersion ids.Version
	// JumpVersion is the version that the last restore or accepted loss has reached.
	JumpVersion ids.Version
	// LossVersion is that of the last accepted loss. No lease from before it is renewed.
	LossVersion ids.Version
	// MayGrow is false if a member of the partition exceeds its quota.
	MayGrow bool
	// watchedRevisions maps a tag to the lowest compacted revision that a watch has read since its sweep's timer started.
	watchedRevisions map[string]int64
	workspace
}

// kind is the first byte of a record's name. The namespace's tag follows it, and routes the record.
type kind byte

// The kinds, in key order. The head is first, so that the heads of all namespaces are adjacent.
const (
	// kindHead holds a wire.NamespaceHead.
	kindHead kind = 'a' + iota
	// kindKey is followed by an existing key, and holds its last wire.KeyVersion without the key and the value.
	kindKey
	// kindTombstone is kindKey for a key whose last change is a deletion that no sweep has removed.
	kindTombstone
	// kindLease is numbered by the lease's ID, holds its TTL in seconds and any restoredMark, and expires with it.
	kindLease
	// kindLeaseSize is numbered likewise, and holds the number and the length of a lease's keys, if it has any.
	kindLeaseSize
	// kindAttachment is followed by a lease's ID and one of its keys.
	kindAttachment
	// kindSweepTimer holds a sweepTimer, expires when a sweep is to start or continue, and exists until that ends.
	kindSweepTimer
	// kindDeletionMark outlasts a deleted namespace, so that the next one with its name repeats no revision.
	kindDeletionMark
	// kindChange is numbered by a sequence, and holds that wire.KeyVersion.
	kindChange
)

// recordOverheadBytes estimates the memory of a record without the user's key and value, and the namespace's tag.
const recordOverheadBytes = records.OverheadBytes + 48

// namespace is the state of one call.
type namespace struct {
	*Partition
	// tag is the name in braces.
	tag  []byte
	head wire.NamespaceHead
	// hasChanges is set once the call has taken a revision.
	hasChanges bool
	// hasJumped is set if the stored head precedes JumpVersion, which has compacted all its revisions.
	hasJumped bool
	budget    budget
	// removedBytes is the size of the removals for the change that a sweep examines.
	removedBytes int
}

// GetHeadName returns the name of the record that every change of the namespace with tag writes.
func GetHeadName(tag []byte) []byte { return append([]byte{byte(kindHead)}, tag...) }

// IsHead reports whether name is a result of GetHeadName.
func IsHead(name []byte) bool { return kind(name[0]) == kindHead }

// IsLease reports whether name is that of a lease's record.
func IsLease(name []byte) bool { return kind(name[0]) == kindLease }

// HasTag reports whether name is that of a record of the namespace with tag.
func HasTag(name, tag []byte) bool { return bytes.Equal(getTag(name), tag) }

// getTag returns the tag in the name of a record.
func getTag(name []byte) []byte { return name[1 : bytes.IndexByte(name, '}')+1] }

// openNamespace returns the namespace with tag. Its head's Id is 0 if it is absent.
func openNamespace(partition *Partition, tag []byte) *namespace {
	n := &namespace{Partition: partition, tag: tag}
	if encoded, version := n.Get(n.getKey(kindHead, nil, 0)); version != 0 {
		n.decodeHead(encoded, version)
	}
	return n
}

func (n *namespace) decodeHead(encoded []byte, version ids.Version) {
	mustDecode(&n.head, encoded)
	if version < n.JumpVersion {
		n.continueAt(n.JumpVersion) // Clients can have seen revisions that are lost.
		n.head.SweepSequence, n.hasJumped = n.head.FloorSequence, true
	}
}

// continueAt makes version the revision, and compacts all below it. No revision before that version has reached it.
func (n *namespace) continueAt(version ids.Version) {
	revision := int64(version)
	n.head.Revision, n.head.CompactRevision, n.head.FloorRevision = revision, revision, revision
}

func (n *namespace) exists() bool { return n.head.Id != 0 && !n.head.IsDeleted }

func (n *namespace) saveHead() {
	if n.hasJumped {
		n.scheduleSweep() // The timer lets a later owner continue it.
	}
	n.Put(n.getKey(kindHead, nil, 0), n.encode(&n.head), 0)
}

func (n *namespace) getKey(recordKind kind, suffix []byte, number uint64) records.Key {
	name := n.allocate(1 + len(n.tag) + len(suffix))[:0]
	name = append(append(append(name, byte(recordKind)), n.tag...), suffix...)
	return records.Key{Space: records.SpaceNamespace, Name: name, Number: number}
}

// ascend yields the records of one kind from first on, with keys whose names lack the kind and the tag.
// Unless end is nil, those names are below it.
func (n *namespace) ascend(first records.Key, end []byte) iter.Seq2[records.Key, []byte] {
	endName := n.getKey(kind(first.Name[0]), end, 0).Name
	if end == nil {
		endName[len(endName)-1]++ // A tag ends with '}'.
	}
	return func(yield func(records.Key, []byte) bool) {
		for key, value := range n.Ascend(first, endName) {
			if key.Name = key.Name[1+len(n.tag):]; !yield(key, value) {
				return
			}
		}
	}
}

// chargeRecord adds a record with userBytes to the namespace's usage if sign is 1, and subtracts it if sign is -1.
func (n *namespace) chargeRecord(userBytes, sign int) {
	n.head.UsedBytes += int64(sign * (recordOverheadBytes + len(n.tag) + userBytes))
}

func (n *namespace) hasSpace(addedBytes int) bool {
	return n.MayGrow && n.head.UsedBytes+int64(addedBytes) <= n.head.Settings.QuotaBytes
}

// ListHeads visits the name and head of each namespace whose name follows startAfter, until visit returns false.
func ListHeads(partition *Partition, startAfter []byte, visit func(name []byte, head *wire.NamespaceHead) bool) {
	first := records.Key{Space: records.SpaceNamespace, Name: []byte{byte(kindHead)}}
	if len(startAfter) > 0 {
		first.Name, first.Number = GetHeadName(fmt.Appendf(nil, "{%s}", startAfter)), 1
	}
	for n := range ascendNamespaces(partition, first) {
		if !visit(n.tag[1:len(n.tag)-1], &n.head) {
			return
		}
	}
}

// ListJumpedTags returns the tags of the namespaces that need a Sweep for a version jump, and have no timer for it.
func ListJumpedTags(partition *Partition) (tags [][]byte) {
	for n := range ascendNamespaces(partition, records.Key{Space: records.SpaceNamespace, Name: []byte{byte(kindHead)}}) {
		if n.hasJumped && n.exists() {
			tags = append(tags, bytes.Clone(n.tag))
		}
	}
	return tags
}

// ascendNamespaces yields the namespaces whose heads have the keys from first on.
func ascendNamespaces(partition *Partition, first records.Key) iter.Seq[*namespace] {
	return func(yield func(*namespace) bool) {
		for key := range partition.Ascend(first, []byte{byte(kindHead) + 1}) {
			if !yield(openNamespace(partition, getTag(key.Name))) {
				return
			}
		}
	}
}

// mustDecode makes message refer to encoded.
func mustDecode(message interface{ UnmarshalVTUnsafe([]byte) error }, encoded []byte) {
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		panic(fmt.Sprintf("stored %T of %d bytes is invalid: %v", message, len(encoded), err))
	}
}
