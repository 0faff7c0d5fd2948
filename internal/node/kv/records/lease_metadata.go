package records

import (
	"iter"
	"math"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// StartTime is the Unix time in seconds at which a lease was granted, or 0 if that is unknown.
type StartTime uint32

// holderHash is 0 for a record without a holder.
type holderHash uint8

func hashHolder(holder []byte) holderHash {
	if len(holder) == 0 {
		return 0
	}
	return holderHash(xxh3.Hash(holder)%math.MaxUint8 + 1)
}

type metadataGroup struct {
	holderHashes [slotsPerGroup]holderHash
	startTimes   [slotsPerGroup]StartTime
}

// metadataTable holds, by slot, what is constant throughout a lease. Renewals and plain reads never touch it.
type metadataTable struct {
	// A group is nil until one of its slots has metadata.
	groups     []*metadataGroup
	totalBytes int
}

func (t *metadataTable) get(slot Slot) (StartTime, holderHash) {
	groupIndex, index := int(slot/slotsPerGroup), slot%slotsPerGroup
	if groupIndex >= len(t.groups) || t.groups[groupIndex] == nil {
		return 0, 0
	}
	group := t.groups[groupIndex]
	return group.startTimes[index], group.holderHashes[index]
}

func (t *metadataTable) set(slot Slot, startTime StartTime, hash holderHash) {
	if oldStartTime, oldHash := t.get(slot); oldStartTime == startTime && oldHash == hash {
		return
	}
	groupIndex, index := int(slot/slotsPerGroup), slot%slotsPerGroup
	for len(t.groups) <= groupIndex {
		t.groups = append(t.groups, nil)
	}
	if t.groups[groupIndex] == nil {
		t.groups[groupIndex] = new(metadataGroup)
		t.totalBytes += int(unsafe.Sizeof(metadataGroup{}))
	}
	group := t.groups[groupIndex]
	group.startTimes[index], group.holderHashes[index] = startTime, hash
}

// truncate drops the groups from groupCount on.
func (t *metadataTable) truncate(groupCount int) {
	for _, group := range t.groups[min(groupCount, len(t.groups)):] {
		if group != nil {
			t.totalBytes -= int(unsafe.Sizeof(metadataGroup{}))
		}
	}
	t.groups = truncate(t.groups, groupCount)
}

// SetLeaseMetadata describes the lease in slot, until its removal.
func (t *Table) SetLeaseMetadata(slot Slot, startTime StartTime, holder []byte) {
	t.metadata.set(slot, startTime, hashHolder(holder))
}

// GetStartTime returns the start time that SetLeaseMetadata has set for slot, or 0.
func (t *Table) GetStartTime(slot Slot) StartTime {
	startTime, _ := t.metadata.get(slot)
	return startTime
}

// AscendHolder is Ascend without most of the slots that are not leases of holder. It reads no record, and skips fewer
// than maxLeafLength slots in a row, so that the caller can end the scan.
func (t *Table) AscendHolder(first Key, holder []byte) iter.Seq[Slot] {
	expectedHash := hashHolder(holder)
	return func(yield func(Slot) bool) {
		leafIndex, index := t.seek(t.order, first)
		for _, leaf := range t.order[leafIndex:] {
			for ; index < len(leaf); index++ {
				_, hash := t.metadata.get(leaf[index])
				if (hash == expectedHash || index == len(leaf)-1) && !yield(leaf[index]) {
					return
				}
			}
			index = 0
		}
	}
}
