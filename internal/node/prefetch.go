package node

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// maxPrefetchCount keeps the records that Flush loads ahead within the processor's own cache.
	maxPrefetchCount = 256
	// The numbers of two fields of api.Request.
	partitionField, keyField = 4, 6
)

// PrefetchRequests implements host.Prefetcher.
func (n *Node) PrefetchRequests(payloads [][]byte) {
	if !n.isRegistered() {
		return
	}
	for _, payload := range payloads {
		id, key := peekRequest(payload)
		if p, _ := n.partitions.Get(id); p != nil && key != nil {
			n.prefetcher.AddKey(p.store, key)
		}
	}
	n.prefetcher.Run()
}

// peekRequest returns the partition and key of an encoded request whose fields are in order, or else a nil key.
func peekRequest(payload []byte) (id routing.Partition, key []byte) {
	for len(payload) > 0 {
		number, kind := protowire.DecodeTag(uint64(payload[0]))
		switch payload = payload[1:]; number {
		case partitionField:
			value, _ := protowire.ConsumeVarint(payload)
			id = routing.Partition(value)
		case keyField:
			key, _ = protowire.ConsumeBytes(payload)
			return id, key
		}
		length := protowire.ConsumeFieldValue(number, kind, payload)
		if length < 0 || number > keyField {
			break
		}
		payload = payload[length:]
	}
	return 0, nil
}

// prefetchCommitted loads the records that the dirty partitions are about to apply entries to.
func (n *Node) prefetchCommitted(now time.Duration) {
	for _, p := range n.dirty {
		if !p.isRetired && p.isApplyDue(now) {
			p.addPrefetches()
		}
	}
	n.prefetcher.Run()
}

// addPrefetches schedules the records of the next committed entries, as far as there is room.
func (p *partition) addPrefetches() {
	prefetcher, log := &p.node.prefetcher, p.copy.Log()
	first := max(p.store.AppliedIndex(), p.prefetchedIndex) + 1
	for index := first; index <= p.copy.CommitIndex() && index < first+maxPrefetchCount && prefetcher.Len() < maxPrefetchCount; index++ {
		prefetcher.AddEntry(p.store, log.GetPayload(index))
		p.prefetchedIndex = index
	}
}
