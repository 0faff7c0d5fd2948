package mvcc

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/wire"
)

// Bounds on the TTL of a lease.
const (
	// MinTTLSeconds is that of etcd with its default timeouts. A grant raises a lower TTL to it.
	MinTTLSeconds = 2
	// MaxTTLSeconds is 49 days, which a record's TTL can hold.
	MaxTTLSeconds = 49 * 24 * 60 * 60
)

// getLeaseTTL returns the TTL in seconds of the lease with id, or 0 if it is absent.
func (n *namespace) getLeaseTTL(id int64) int64 {
	encoded, _ := n.Get(n.getKey(kindLease, nil, uint64(id)))
	return decodeTTL(encoded)
}

func decodeTTL(encoded []byte) int64 {
	ttlSeconds, _ := binary.Uvarint(encoded)
	return int64(ttlSeconds)
}

// restoredMark follows the TTL in the record of a restored lease. Release 0.4.0 ignores it.
const restoredMark = 1

// getLiveLeaseTTL is getLeaseTTL, but also returns 0 for a lease from before a restore or an accepted loss. That one can have
// ended, or have had other keys, in the missing writes. It only keeps its keys until it expires.
func (n *namespace) getLiveLeaseTTL(id int64) int64 {
	encoded, version := n.Get(n.getKey(kindLease, nil, uint64(id)))
	ttlSeconds, size := binary.Uvarint(encoded)
	if version < n.LossVersion || size < len(encoded) {
		return 0
	}
	return int64(ttlSeconds)
}

func (n *namespace) startTTL(id, ttlSeconds int64, marks ...byte) {
	encoded := append(binary.AppendUvarint(nil, uint64(ttlSeconds)), marks...)
	n.Put(n.getKey(kindLease, nil, uint64(id)), encoded, time.Duration(ttlSeconds)*time.Second)
}

// countLease adds a lease to the head's totals if sign is 1, and subtracts it if sign is -1.
func (n *namespace) countLease(sign int) {
	n.head.LeaseCount += int64(sign)
	n.chargeRecord(recordOverheadBytes, sign) // It covers the record of kindLeaseSize.
}

func (n *namespace) addLease(id, ttlSeconds int64, marks ...byte) {
	n.startTTL(id, ttlSeconds, marks...)
	n.countLease(1)
}

func (n *namespace) grantLease(lease *wire.NamespaceLease) ([]*wire.NamespaceLease, *failure) {
	switch {
	case lease.Id == 0:
		return nil, failureNoLease
	case lease.TtlSeconds > MaxTTLSeconds:
		return nil, failureTTLTooLarge
	case n.getLeaseTTL(lease.Id) != 0:
		return nil, failureLeaseExists
	case !n.hasSpace(recordOverheadBytes):
		return nil, failureNoSpace
	}
	ttlSeconds := max(lease.TtlSeconds, MinTTLSeconds)
	n.addLease(lease.Id, ttlSeconds)
	return []*wire.NamespaceLease{{Id: lease.Id, TtlSeconds: ttlSeconds}}, nil
}

func (n *namespace) renewLease(id int64) ([]*wire.NamespaceLease, *failure) {
	ttlSeconds := n.getLiveLeaseTTL(id)
	if ttlSeconds == 0 {
		return nil, failureNoLease
	}
	n.startTTL(id, ttlSeconds)
	return []*wire.NamespaceLease{{Id: id, TtlSeconds: ttlSeconds}}, nil
}

// revokeLease removes the lease with id, and deletes its keys in one revision.
func (n *namespace) revokeLease(id int64) *failure {
	if n.getLeaseTTL(id) == 0 {
		return failureNoLease
	}
	for _, key := range n.listLeaseKeys(id) {
		n.deleteKey(key)
	}
	n.Delete(n.getKey(kindLease, nil, uint64(id)))
	n.countLease(-1)
	return nil
}

func (n *namespace) describeLease(id int64, withKeys bool) ([]*wire.NamespaceLease, *failure) {
	lease := &wire.NamespaceLease{Id: id, TtlSeconds: n.getLeaseTTL(id)}
	if lease.TtlSeconds == 0 {
		return nil, failureNoLease
	}
	lease.RemainingSeconds = int64(max(n.GetRemainingTime(n.getKey(kindLease, nil, uint64(id))), 0) / time.Second)
	if withKeys {
		lease.Keys = n.listLeaseKeys(id)
	}
	return []*wire.NamespaceLease{lease}, nil
}

func (n *namespace) listLeases(firstID int64) (leases []*wire.NamespaceLease, hasMore bool) {
	for key, encoded := range n.ascend(n.getKey(kindLease, nil, uint64(firstID)), nil) {
		if len(leases) == maxVisitCount {
			return leases, true
		}
		leases = append(leases, &wire.NamespaceLease{Id: int64(key.Number), TtlSeconds: decodeTTL(encoded)})
	}
	return leases, false
}

func encodeLeaseID(id int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(id)) }

func (n *namespace) getAttachmentKey(id int64, key []byte) records.Key {
	return n.getKey(kindAttachment, append(encodeLeaseID(id), key...), 0)
}

// listLeaseKeys returns the keys of the lease with id, in order.
func (n *namespace) listLeaseKeys(id int64) (keys [][]byte) {
	prefix := encodeLeaseID(id)
	for attachment := range n.ascend(n.getAttachmentKey(id, nil), nil) {
		key, hasPrefix := bytes.CutPrefix(attachment.Name, prefix)
		if !hasPrefix {
			break
		}
		keys = append(keys, key)
	}
	return keys
}

func (n *namespace) getLeaseSize(id int64) keySetSize {
	encoded, _ := n.Get(n.getKey(kindLeaseSize, nil, uint64(id)))
	reader := codec.NewReader(encoded)
	return keySetSize{count: int(reader.ReadUvarint()), byteCount: int(reader.ReadUvarint())}
}

// attachKey adds key to the lease with id if sign is 1, and removes it if sign is -1. An id of 0 is no lease.
func (n *namespace) attachKey(id int64, key []byte, sign int) {
	if id == 0 {
		return
	}
	if n.chargeRecord(len(key), sign); sign > 0 {
		n.Insert(n.getAttachmentKey(id, key), nil)
	} else {
		n.Delete(n.getAttachmentKey(id, key))
	}
	size, sizeKey := n.getLeaseSize(id), n.getKey(kindLeaseSize, nil, uint64(id))
	if size.add(key, sign); size.count == 0 {
		n.Delete(sizeKey)
	} else {
		n.Put(sizeKey, binary.AppendUvarint(binary.AppendUvarint(nil, uint64(size.count)), uint64(size.byteCount)), 0)
	}
}
