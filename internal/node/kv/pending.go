package kv

import (
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

const (
	minPendingBucketCount = 64
	// maxPendingBucketCount bounds the work of growing the buckets. Only an overloaded partition has more pending writes.
	maxPendingBucketCount = 1 << 15
	// Every read visits a bucket, so after a peak they shrink until they fit in the processor's cache again.
	retainedBucketCount = 512
	maxBucketsPerWrite  = 32
)

// writeNumber counts an evaluator's writes from 1.
type writeNumber uint64

type pendingWrite struct {
	version ids.Version
	// previous is the write that preceded this one in its bucket.
	previous writeNumber
	hash     uint32
}

// pendingWrites holds the records that the pending entries write or remove, in log order. A bucket is a list from its
// newest write to older ones. It ends at the first write that has been dropped, so dropping changes no bucket.
type pendingWrites struct {
	writes fifo.Queue[pendingWrite]
	// encoded holds the record of each write.
	encoded      byteQueue
	encodedBytes int
	buckets      []writeNumber
	droppedCount writeNumber
}

// find returns the newest encoded record with key, whose Hash is hash, or nil.
func (p *pendingWrites) find(key *records.Key, hash uint32) []byte {
	if p.writes.Len() == 0 {
		return nil
	}
	for number := *p.getBucket(hash); number > p.droppedCount; {
		index := int(number - p.droppedCount - 1)
		write := p.writes.At(index)
		if encoded := *p.encoded.items.At(index); write.hash == hash && key.Matches(encoded) {
			return encoded
		}
		number = write.previous
	}
	return nil
}

func (p *pendingWrites) getBucket(hash uint32) *writeNumber {
	return &p.buckets[hash&uint32(len(p.buckets)-1)]
}

// add stores record and returns its encoding, which stays in place until dropThrough reaches version.
func (p *pendingWrites) add(record *records.Record, version ids.Version) []byte {
	encoded := record.Encode(p.encoded.reserve(record.GetMaxEncodedBytes()))
	p.encoded.push(encoded)
	p.encodedBytes += len(encoded)
	if p.writes.Len() >= len(p.buckets)/2 && len(p.buckets) < maxPendingBucketCount {
		p.resizeBuckets(max(2*len(p.buckets), minPendingBucketCount))
	} else if len(p.buckets) > max(retainedBucketCount, maxBucketsPerWrite*p.writes.Len()) {
		p.resizeBuckets(len(p.buckets) / 2)
	}
	write := &p.writes.Extend(1)[0]
	write.version, write.hash = version, record.Key.Hash()
	p.link(p.writes.Len() - 1)
	return encoded
}

func (p *pendingWrites) resizeBuckets(count int) {
	p.buckets = slices.Grow(p.buckets[:0], count)[:count]
	clear(p.buckets)
	for index := range p.writes.Len() {
		p.link(index)
	}
}

// link makes the write at index the newest of its bucket. It replaces the newest if that has the same key,
// so that a hot key does not lengthen the search for the bucket's other keys.
func (p *pendingWrites) link(index int) {
	write := p.writes.At(index)
	bucket := p.getBucket(write.hash)
	write.previous, *bucket = *bucket, p.droppedCount+writeNumber(index)+1
	if write.previous <= p.droppedCount {
		return
	}
	previousIndex := int(write.previous - p.droppedCount - 1)
	if previous := p.writes.At(previousIndex); previous.hash == write.hash {
		if key := records.DecodeKey(*p.encoded.items.At(index)); key.Matches(*p.encoded.items.At(previousIndex)) {
			write.previous = previous.previous
		}
	}
}

// truncate keeps the oldest count writes. It takes time in proportion to count.
func (p *pendingWrites) truncate(count int) {
	var kept pendingWrites
	var record records.Record
	for index := range count {
		record.MustDecode(*p.encoded.items.At(index))
		kept.add(&record, p.writes.At(index).version)
	}
	*p = kept
}

// dropThrough drops the writes up to version.
func (p *pendingWrites) dropThrough(version ids.Version) {
	for p.writes.Len() > 0 && p.writes.At(0).version <= version {
		p.writes.Drop(1)
		p.encodedBytes -= len(p.encoded.pop())
		p.droppedCount++
	}
}
