package mvcc

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/epochkv/epochkv/internal/wire"
)

// IsLifecycleWrite reports whether the encoded wire.NamespaceWrite creates, deletes, restores or updates its namespace.
// A write has one field, so this decodes only that field's number.
func IsLifecycleWrite(call []byte) bool {
	const creationNumber, updateNumber = 5, 8
	number, _, _ := protowire.ConsumeTag(call)
	return creationNumber <= number && number <= updateNumber
}

func checkSettings(settings *wire.NamespaceSettings) *failure {
	if settings.GetQuotaBytes() <= 0 || settings.RetainedRevisionCount < 0 {
		return newInvalidFailure("the quota is %d bytes and the retention %d revisions, expected at least 1 and 0",
			settings.GetQuotaBytes(), settings.GetRetainedRevisionCount())
	}
	return nil
}

func (n *namespace) create(settings *wire.NamespaceSettings) *failure {
	switch failed := checkSettings(settings); {
	case failed != nil:
		return failed
	case n.head.Id != 0:
		return failureNamespaceExists
	case !n.MayGrow:
		return failureNoSpace
	}
	n.head.Id, n.head.Settings = uint64(n.Version), settings
	n.head.Revision, n.head.CompactRevision, n.head.FloorSequence = 1, -1, 1
	if _, markVersion := n.Get(n.getKey(kindDeletionMark, nil, 0)); markVersion != 0 || n.JumpVersion != 0 {
		n.continueAt(n.Version) // Clients can remember the revisions of a deleted or lost namespace with this name.
	}
	return nil
}

func (n *namespace) updateSettings(settings *wire.NamespaceSettings) *failure {
	failed := checkSettings(settings)
	if failed == nil {
		n.head.Settings = settings
	}
	return failed
}

// restore adds the leases and keys of part that are absent. The keys keep their revisions. The namespace continues at the
// partition's version, which a restore has raised above every revision of the backup's cluster.
func (n *namespace) restore(part *wire.NamespaceRestore) *failure {
	if failed := n.checkRestore(part); failed != nil {
		return failed
	}
	if n.head.Id == 0 {
		n.continueAt(n.Version)
		n.head.Id, n.head.Settings = uint64(n.Version), part.Settings
		n.head.Sequence, n.head.FloorSequence = part.KeyCount, part.KeyCount+1
	}
	for _, lease := range part.Leases {
		if n.getLeaseTTL(lease.Id) == 0 {
			n.addLease(lease.Id, lease.TtlSeconds, restoredMark)
		}
	}
	for _, key := range part.Keys {
		if n.getLastChange(key.Key) == nil && n.getChange(key.Sequence) == nil {
			key.Depth, key.EarlierSequences = 0, nil
			n.storeChange(key, nil)
		}
	}
	return nil
}

func (n *namespace) checkRestore(part *wire.NamespaceRestore) *failure {
	if n.head.IsDeleted {
		return failureNoNamespace
	}
	if !n.MayGrow {
		return failureNoSpace
	}
	leaseIDs := map[int64]bool{0: true}
	for _, lease := range part.Leases {
		if leaseIDs[lease.Id] = true; lease.Id == 0 || lease.TtlSeconds < MinTTLSeconds || lease.TtlSeconds > MaxTTLSeconds {
			return newInvalidFailure("restored lease %x has a TTL of %d s", lease.Id, lease.TtlSeconds)
		}
	}
	var leaseSizes plannedLeaseSizes
	for _, key := range part.Keys {
		if len(key.Key) == 0 || len(key.Key) > MaxKeyBytes || key.Version <= 0 || key.ModRevision >= int64(n.Version) ||
			key.Sequence == 0 || key.Sequence > part.KeyCount || n.head.Id != 0 && key.Sequence >= n.head.FloorSequence ||
			!leaseIDs[key.Lease] {
			return newInvalidFailure("restored key %.100q with revision %d, sequence %d and lease %x does not fit the namespace",
				key.Key, key.ModRevision, key.Sequence, key.Lease)
		}
		if key.Lease != 0 && n.getLastChange(key.Key) == nil {
			if failed := leaseSizes.addKey(n, key.Lease, key.Key); failed != nil {
				return failed
			}
		}
	}
	return checkSettings(part.Settings)
}
