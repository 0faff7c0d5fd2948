package node

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/replication"
)

// A replica applies committed entries without waiting for a tick once they have this number or size.
const (
	maxUnappliedCount = 64
	maxUnappliedBytes = 1 << 20
)

// applier applies log entries to stores. It loads their records ahead, so that the cache misses overlap.
type applier struct{ kv.Prefetcher }

// addPrefetches schedules the records of the entries in (after, last], as far as there is room. It returns the last one.
func (a *applier) addPrefetches(store *kv.Store, log *replication.Log, after, last ids.LogIndex) ids.LogIndex {
	for last = min(last, after+maxPrefetchCount); after < last && a.Len() < maxPrefetchCount; after++ {
		a.AddEntry(store, log.GetPayload(after+1))
	}
	return after
}

// applyEntries applies the entries up to last. Those up to prefetchedIndex need no prefetch.
func (a *applier) applyEntries(store *kv.Store, log *replication.Log, prefetchedIndex, last ids.LogIndex, leaseTime time.Duration) error {
	for index := store.AppliedIndex() + 1; index <= last; index++ {
		if index > prefetchedIndex {
			prefetchedIndex = a.addPrefetches(store, log, index-1, last)
			a.Run()
		}
		if err := store.Apply(index, log.GetPayload(index), leaseTime); err != nil {
			return fmt.Errorf("apply entry %d: %w", index, err)
		}
	}
	return nil
}

// isApplyDue reports whether the next Flush must apply committed entries. Nobody waits for a replica's, so it
// collects a batch, whose cache misses overlap.
func (p *partition) isApplyDue() bool {
	applied, committed := p.store.AppliedIndex(), p.copy.CommitIndex()
	return committed > applied && !p.store.IsSplitting() && (p.serving != nil || p.needsApply || committed-applied >= maxUnappliedCount ||
		p.isHashDue() || p.copy.Log().CountBytes(applied, committed) >= maxUnappliedBytes)
}

// prefetchCommitted loads the records that the dirty partitions are about to apply entries to.
func (s *shard) prefetchCommitted() {
	for _, p := range s.dirty {
		if !p.isRetired && p.isApplyDue() {
			p.addPrefetches()
		}
	}
	s.applier.Run()
}

func (p *partition) addPrefetches() {
	store := p.store
	p.prefetchedIndex = p.shard.applier.addPrefetches(store, p.copy.Log(), store.AppliedIndex(), p.copy.CommitIndex())
}

// applyCommitted brings the store up to the commit index, and stops the node if an entry is invalid.
func (p *partition) applyCommitted(now time.Duration) {
	log, leaseTime := p.copy.Log(), p.clock.read(now)
	applyThrough := func(last ids.LogIndex) bool {
		return p.checkApplied(p.shard.applier.applyEntries(p.store, log, p.prefetchedIndex, last, leaseTime))
	}
	if p.isHashDue() {
		if !applyThrough(p.expectedHashIndex) {
			return
		}
		// An entry of a later epoch replaces a committed one only if an operator has accepted its loss.
		if log.GetPosition(p.expectedHashIndex).Epoch <= p.expectedHashEpoch {
			p.compareStateHash()
		}
	}
	applyThrough(p.copy.CommitIndex())
}

// checkApplied stops the node if err is not nil.
func (p *partition) checkApplied(err error) bool {
	if err != nil {
		p.shard.stop(fmt.Errorf("partition %d: %w", p.id, err))
	}
	return err == nil
}

// isHashDue reports whether the owner's state hash belongs to a committed entry that is not yet applied.
func (p *partition) isHashDue() bool {
	return p.expectedHashIndex > p.store.AppliedIndex() && p.expectedHashIndex <= p.copy.CommitIndex()
}

// expectStateHash compares the owner's hash with this copy's, once it has applied index.
func (p *partition) expectStateHash(index ids.LogIndex, hash uint64) {
	p.expectedHashEpoch, p.expectedHashIndex, p.expectedHash = p.copy.Log().Last().Epoch, index, hash
	if index == p.store.AppliedIndex() && !p.store.IsSplitting() {
		p.compareStateHash()
	}
}

func (p *partition) compareStateHash() {
	actual := p.store.StateHash()
	if actual != p.expectedHash && !p.hasHashMismatch {
		p.shard.counters.HashMismatches++
		p.shard.logger.Error("state hash differs from the owner's",
			"partition", p.id, "index", p.expectedHashIndex, "hash", actual, "expected_hash", p.expectedHash)
	}
	if actual == p.expectedHash {
		p.matchedHashAt = replication.Position{Epoch: p.expectedHashEpoch, Index: p.expectedHashIndex}
	}
	p.copy.AcknowledgeStateHash(p.expectedHashEpoch, actual == p.expectedHash)
	p.shard.counters.HashComparisons++
	p.awaitsHashComparison = false
	previousEpoch := p.getHashMismatchEpoch()
	p.hasHashMismatch, p.comparedHashEpoch, p.expectedHashIndex = actual != p.expectedHash, p.expectedHashEpoch, 0
	// The result must outlast a restart, because a rollback of the controller erases the record there.
	if p.getHashMismatchEpoch() != previousEpoch {
		p.copy.SaveState()
	}
}

// getHashMismatchEpoch returns the epoch from whose owner the copy differed in its last comparison, or 0.
func (p *partition) getHashMismatchEpoch() ids.Epoch {
	if !p.hasHashMismatch {
		return 0
	}
	return p.comparedHashEpoch
}
