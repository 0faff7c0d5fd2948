package mvcc

import (
	"fmt"
	"sort"

	"github.com/epochkv/epochkv/internal/wire"
)

// The changes of a key form a skip list, so that a read at an earlier revision visits few of them.
const (
	skipLevelCount = 5
	skipLevelBits  = 5
)

func isLive(change *wire.KeyVersion) bool { return change.GetVersion() != 0 }

func (n *namespace) getVersionRecord(recordKind kind, key []byte, sequence uint64) *wire.KeyVersion {
	encoded, version := n.Get(n.getKey(recordKind, key, sequence))
	if version == 0 {
		return nil
	}
	if recordKind == kindChange {
		n.readBytes += len(encoded)
		n.budget.visitCount -= len(encoded) / bytesPerVisit
	}
	change := n.newKeyVersion()
	mustDecode(change, encoded)
	return change
}

// getChange returns nil if the change with sequence has been swept.
func (n *namespace) getChange(sequence uint64) *wire.KeyVersion {
	return n.getVersionRecord(kindChange, nil, sequence)
}

func (n *namespace) mustGetChange(sequence uint64) *wire.KeyVersion {
	change := n.getChange(sequence)
	if change == nil {
		panic(fmt.Sprintf("namespace %s with head {%v} lacks change %d", n.tag, &n.head, sequence))
	}
	return change
}

// getPredecessor returns the key's change before change, or nil if it had none or that has been swept.
func (n *namespace) getPredecessor(change *wire.KeyVersion) *wire.KeyVersion {
	if len(change.EarlierSequences) == 0 {
		return nil
	}
	return n.getChange(change.EarlierSequences[0])
}

// getLiveKey returns the last change of key without its key and value, or nil unless key exists.
func (n *namespace) getLiveKey(key []byte) *wire.KeyVersion {
	if len(key) > MaxKeyBytes {
		return nil
	}
	return n.getVersionRecord(kindKey, key, 0)
}

// getLastChange is getLiveKey, but also returns a deletion.
func (n *namespace) getLastChange(key []byte) *wire.KeyVersion {
	if last := n.getLiveKey(key); last != nil || len(key) > MaxKeyBytes {
		return last
	}
	return n.getVersionRecord(kindTombstone, key, 0)
}

// rewind returns the last change up to sequence of the key that has change, or nil.
func (n *namespace) rewind(change *wire.KeyVersion, sequence uint64) *wire.KeyVersion {
	for change != nil && change.Sequence > sequence {
		n.budget.visitCount--
		level := len(change.EarlierSequences) - 1
		for level > 0 && change.EarlierSequences[level] <= sequence {
			level--
		}
		if level < 0 {
			return nil
		}
		change = n.getChange(change.EarlierSequences[level])
	}
	return change
}

// findSequence returns the sequence of the first change from revision on, which must not be below the floor.
func (n *namespace) findSequence(revision int64) uint64 {
	first, end := n.head.FloorSequence, n.head.Sequence+1
	if revision > n.head.Revision {
		return end
	}
	isReached := func(sequence uint64) bool { return n.mustGetChange(sequence).ModRevision >= revision }
	// Each revision has a change, so the result is exactly this one if no later revision has several.
	if laterCount := uint64(n.head.Revision - revision + 1); laterCount < end-first && isReached(end-laterCount) {
		if end -= laterCount; !isReached(end - 1) {
			return end
		}
	}
	return first + uint64(sort.Search(int(end-first), func(index int) bool { return isReached(first + uint64(index)) }))
}

// putKey sets key, whose last change is last, to value.
func (n *namespace) putKey(key, value []byte, lease int64, last *wire.KeyVersion) {
	change := n.newChange(key, last)
	change.Value, change.Lease, change.Version, change.CreateRevision = value, lease, 1, change.ModRevision
	if isLive(last) {
		change.Version, change.CreateRevision = last.Version+1, last.CreateRevision
	}
	n.storeChange(change, last)
}

// deleteKey removes key, which must exist.
func (n *namespace) deleteKey(key []byte) {
	last := n.getLiveKey(key)
	n.storeChange(n.newChange(key, last), last)
	n.head.DeletionSequence = n.head.Sequence
}

// newChange returns a deletion of key with the next sequence. All changes of a call share one revision.
func (n *namespace) newChange(key []byte, last *wire.KeyVersion) *wire.KeyVersion {
	if !n.hasChanges {
		n.hasChanges = true
		n.head.Revision++
	}
	n.head.Sequence++
	change := n.newKeyVersion()
	change.Key, change.ModRevision, change.Sequence = key, n.head.Revision, n.head.Sequence
	if last == nil {
		return change
	}
	change.Depth, change.EarlierSequences = last.Depth+1, append(change.EarlierSequences, last.EarlierSequences...)
	for level := 0; level < skipLevelCount && last.Depth%(1<<(level*skipLevelBits)) == 0; level++ {
		if level < len(change.EarlierSequences) {
			change.EarlierSequences[level] = last.Sequence
		} else if change.EarlierSequences = append(change.EarlierSequences, last.Sequence); last.Depth == 0 {
			break
		}
	}
	return change
}

// storeChange makes change the last one of its key, in place of last. It clears the key and value of change.
func (n *namespace) storeChange(change, last *wire.KeyVersion) {
	key := change.Key
	n.Put(n.getKey(kindChange, nil, change.Sequence), n.encode(change), 0)
	n.chargeRecord(len(key)+len(change.Value), 1)
	change.Key, change.Value = nil, nil
	switch indexKey := n.getKey(getIndexKind(change), key, 0); {
	case last == nil:
		n.Insert(indexKey, n.encode(change))
		n.chargeRecord(len(key), 1)
	case isLive(last) == isLive(change):
		n.Put(indexKey, n.encode(change), 0)
	default:
		n.Delete(n.getKey(getIndexKind(last), key, 0))
		n.Insert(indexKey, n.encode(change))
	}
	if !isLive(change) {
		n.head.KeyCount--
	} else if !isLive(last) {
		n.head.KeyCount++
	}
	if last.GetLease() != change.Lease {
		n.attachKey(last.GetLease(), key, -1)
		n.attachKey(change.Lease, key, 1)
	}
}

func getIndexKind(change *wire.KeyVersion) kind {
	if isLive(change) {
		return kindKey
	}
	return kindTombstone
}

// stripLinks removes the fields that only stored records have from change, and returns it.
func stripLinks(change *wire.KeyVersion) *wire.KeyVersion {
	change.Sequence, change.Depth, change.EarlierSequences = 0, 0, change.EarlierSequences[:0]
	return change
}
