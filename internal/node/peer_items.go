package node

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// visitItemPartitions visits the partition of each item for handlePeerItems.
func visitItemPartitions(message *wire.PeerMessage, visit func(id uint64)) {
	visitMessagePartitions(message.Seals, visit)
	visitMessagePartitions(message.SealReplies, visit)
	visitMessagePartitions(message.Fetches, visit)
	visitMessagePartitions(message.FetchReplies, visit)
	visitMessagePartitions(message.AppendReplies, visit)
	visitMessagePartitions(message.Appends, visit)
	visitTuplePartitions(message.ConfirmRequests, 2, visit)
	visitTuplePartitions(message.Confirmations, 3, visit)
	visitTuplePartitions(message.ReadIndexRequests, 3, visit)
	visitTuplePartitions(message.ReadIndexes, 4, visit)
}

func visitMessagePartitions[Item interface{ GetPartition() uint64 }](items []Item, visit func(id uint64)) {
	for _, item := range items {
		visit(item.GetPartition())
	}
}

func visitTuplePartitions(tuples []uint64, tupleLength int, visit func(id uint64)) {
	for ; len(tuples) >= tupleLength; tuples = tuples[tupleLength:] {
		visit(tuples[0])
	}
}

// getPeerPartition returns nil for an item of another shard, and is otherwise that of partitionSet.
func (s *shard) getPeerPartition(id uint64) *partition {
	if !s.hasPartition(id) {
		return nil
	}
	return s.node.partitions.getPeerPartition(id)
}

// handlePeerItems handles the items of message that name one of the shard's partitions.
// handleHeader has checked both incarnations.
func (s *shard) handlePeerItems(from ids.Node, incarnation ids.Incarnation, message *wire.PeerMessage) error {
	if err := s.handleEpochChangeItems(from, incarnation, message); err != nil {
		return err
	}
	if err := s.handleReplicationItems(from, message); err != nil {
		return err
	}
	s.handleConfirmationItems(from, message)
	s.handleReadIndexItems(from, message)
	return nil
}

func (s *shard) handleEpochChangeItems(from ids.Node, incarnation ids.Incarnation, message *wire.PeerMessage) error {
	for _, seal := range message.Seals {
		if p := s.getPeerPartition(seal.Partition); p != nil {
			p.copy.HandleSeal(from, seal)
		}
	}
	for _, reply := range message.SealReplies {
		if p := s.getPeerPartition(reply.Partition); p != nil {
			p.copy.HandleSealReply(from, incarnation, reply)
		}
	}
	for _, fetch := range message.Fetches {
		if p := s.getPeerPartition(fetch.Partition); p != nil {
			p.copy.HandleFetch(from, fetch)
		}
	}
	for _, reply := range message.FetchReplies {
		if p := s.getPeerPartition(reply.Partition); p != nil {
			if err := p.copy.HandleFetchReply(from, reply); err != nil {
				return fmt.Errorf("fetch reply for partition %d from node %d: %w", p.id, from, err)
			}
		}
	}
	return nil
}

func (s *shard) handleReplicationItems(from ids.Node, message *wire.PeerMessage) error {
	for _, reply := range message.AppendReplies {
		if p := s.getPeerPartition(reply.Partition); p != nil {
			p.copy.HandleAppendReply(from, reply)
		}
	}
	for _, item := range message.Appends {
		if s.log.PendingBytes() > s.tuning.MaxPendingBytes || !s.acceptsEntries(len(item.Entries)) {
			// The disk is behind. The owner sends the entries again.
			return nil
		}
		p := s.getPeerPartition(item.Partition)
		if p == nil {
			continue
		}
		if err := p.copy.HandleAppend(from, item); err != nil {
			return fmt.Errorf("append for partition %d from node %d: %w", p.id, from, err)
		}
		p.trackCatchUp(item)
		if item.HashIndex != 0 && ids.Epoch(item.Epoch) == p.copy.Log().Last().Epoch {
			p.expectStateHash(ids.LogIndex(item.HashIndex), item.StateHash)
		}
	}
	return nil
}

func (s *shard) handleConfirmationItems(from ids.Node, message *wire.PeerMessage) {
	for pairs := message.ConfirmRequests; len(pairs) >= 2; pairs = pairs[2:] {
		if p := s.getPeerPartition(pairs[0]); p != nil && p.copy.CanConfirm(ids.Epoch(pairs[1])) {
			outbox := s.peers.GetOutbox(from)
			outbox.Confirmations = append(outbox.Confirmations, pairs[0], pairs[1], message.Round)
			p.grantReadLease()
		}
	}
	for triples := message.Confirmations; len(triples) >= 3; triples = triples[3:] {
		if p := s.getPeerPartition(triples[0]); p != nil {
			p.copy.HandleConfirmation(from, triples[1], triples[2])
			if message.GrantsReadLeases {
				p.handleReadLeaseGrant(from, ids.Epoch(triples[1]), triples[2])
			}
		}
	}
}
