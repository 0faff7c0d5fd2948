package kv

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/fifo"
)

// detailClassLimits holds the largest detail of each size class but the last. It is part of the log's format.
var detailClassLimits = [...]int{256, maxSmallResultBytes, 64 << 10}

const detailClassCount = len(detailClassLimits) + 1

// evictedDetail is the detail of an outcome whose response was evicted. Its attempts apply nothing, and are unknown.
var evictedDetail = marshalResponse(&api.Response{Status: api.Status_STATUS_OUTCOME_EXPIRED})

// outcomeDetail is the marshaled response of an outcome with outcomeHasDetail.
type outcomeDetail struct {
	version ids.Version
	data    []byte
}

// detailTable holds details by size class, in version order, so that large ones can be evicted before small ones.
// It does not store evictedDetail.
type detailTable struct {
	classes [detailClassCount]fifo.Queue[outcomeDetail]
	sizes   DetailSizes
}

// add copies data, whose version is above all others.
func (t *detailTable) add(version ids.Version, data []byte) {
	if !bytes.Equal(data, evictedDetail) {
		class, _ := slices.BinarySearch(detailClassLimits[:], len(data))
		t.classes[class].Push(outcomeDetail{version: version, data: bytes.Clone(data)})
		t.sizes[class] += len(data)
	}
}

func (t *detailTable) find(version ids.Version) []byte {
	for class := range t.classes {
		queue := &t.classes[class]
		index := queue.Search(func(detail *outcomeDetail) bool { return detail.version >= version })
		if index < queue.Len() && queue.At(index).version == version {
			return queue.At(index).data
		}
	}
	return evictedDetail
}

// popThrough removes the oldest detail of class, unless its version is above version.
func (t *detailTable) popThrough(class int, version ids.Version) (oldest outcomeDetail, isRemoved bool) {
	if t.classes[class].Len() == 0 || t.classes[class].At(0).version > version {
		return outcomeDetail{}, false
	}
	oldest = t.classes[class].Pop()
	t.sizes[class] -= len(oldest.data)
	return oldest, true
}

// popOldest removes and returns the detail of the oldest outcome, which has version.
func (t *detailTable) popOldest(version ids.Version) []byte {
	for class := range t.classes {
		if oldest, isRemoved := t.popThrough(class, version); isRemoved {
			return oldest.data
		}
	}
	return evictedDetail
}

// chooseEviction returns the largest class, and the version up to which to evict it for limit. That is 0 within limit.
func (t *detailTable) chooseEviction(limit DetailLimit) (class int, version ids.Version) {
	if !limit.isExceededBy(t.sizes) {
		return 0, 0
	}
	class = detailClassCount - 1
	for t.classes[class].Len() == 0 {
		class--
	}
	// The margin spares an entry for each further detail.
	excessBytes := t.sizes.sumFrom(limit.firstClass) - limit.maxBytes*15/16
	details := t.classes[class].Items()
	for index := 0; index < min(len(details), maxEvictionCount) && excessBytes > 0; index++ {
		version, excessBytes = details[index].version, excessBytes-len(details[index].data)
	}
	return class, version
}

func (t *detailTable) getMemoryBytes() int {
	memoryBytes := t.sizes.sumFrom(0)
	for class := range t.classes {
		memoryBytes += t.classes[class].Len() * int(unsafe.Sizeof(outcomeDetail{}))
	}
	return memoryBytes
}
