package node

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/kv"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxLearnerSendCount bounds concurrent transfers to learners. Members may use as many again.
	maxLearnerSendCount = 2
	// chunkTimeout is the time after which an unanswered chunk is sent again.
	chunkTimeout = 250 * time.Millisecond
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// transferSet holds the snapshots that are on their way to and from peers.
type transferSet struct {
	sends    []*snapshotSend
	receipts []*snapshotReceipt
	// sendCount numbers the transfers, and nextIndex rotates the partitions that get to start one.
	sendCount uint64
	nextIndex int
	// learnerReadyAt is the time at which the rate limit allows the next chunk for a learner.
	learnerReadyAt time.Duration
}

// snapshotSend streams a snapshot from memory to a follower, with one chunk in flight.
type snapshotSend struct {
	partition *partition
	receiver  *peer
	isMember  bool
	cursor    *kv.Cursor
	chunk     *wire.SnapshotChunk
	// isInFlight is set from the first transmission of chunk, last repeated at sentAt, until it is acknowledged.
	isInFlight bool
	sentAt     time.Duration
}

func (n *Node) tickTransfers(now time.Duration) {
	t := &n.transfers
	t.endSends(func(send *snapshotSend) bool { return !send.isNeeded() || !send.receiver.isReachable })
	t.abortReceipts(func(receipt *snapshotReceipt) bool { return now-receipt.heardAt >= receiptTimeout })
	for range n.partitionList {
		if len(t.sends) >= 2*maxLearnerSendCount {
			break
		}
		t.nextIndex = (t.nextIndex + 1) % len(n.partitionList)
		p := n.partitionList[t.nextIndex]
		if receiver, isMember := p.copy.FindSnapshotReceiver(); receiver != 0 && (isMember || len(t.sends) < maxLearnerSendCount) {
			p.startSend(receiver, isMember)
		}
	}
	for _, send := range t.sends {
		if !send.isInFlight {
			send.sendNextChunk(now)
		} else if now-send.sentAt >= chunkTimeout {
			send.transmit(now)
		}
	}
}

func (p *partition) startSend(receiver ids.Node, isMember bool) {
	t, index := &p.node.transfers, p.getStore().AppliedIndex()
	p.copy.StartSnapshot(receiver, index)
	t.sendCount++
	t.sends = append(t.sends, &snapshotSend{
		partition: p, receiver: p.node.peers.get(receiver), isMember: isMember, cursor: p.getStore().NewCursor(),
		chunk: &wire.SnapshotChunk{
			Partition: uint64(p.id), Epoch: uint64(p.copy.GetState().Promised), TransferId: t.sendCount,
			Position: p.copy.Log().GetPosition(index).Encode(), ResetEpoch: p.info.GetResetEpoch(),
		},
	})
}

func (s *snapshotSend) isNeeded() bool {
	return s.partition.copy.IsSendingSnapshot(s.receiver.node, ids.Epoch(s.chunk.Epoch))
}

// sendNextChunk does nothing while the rate limit holds a learner back. A member's catch-up has no limit.
func (s *snapshotSend) sendNextChunk(now time.Duration) {
	p, n := s.partition, s.partition.node
	t := &n.transfers
	if !s.isMember && now < t.learnerReadyAt {
		return
	}
	s.chunk.Data, s.chunk.IsLast = s.cursor.Next(s.chunk.Data[:0], n.tuning.ChunkBytes, p.clock.read(now))
	s.chunk.Checksum = crc32.Checksum(s.chunk.Data, checksumTable)
	if !s.isMember {
		cost := time.Duration(len(s.chunk.Data)) * time.Second / time.Duration(n.tuning.LearnerBytesPerSecond)
		t.learnerReadyAt = max(t.learnerReadyAt, now-host.TickInterval) + cost
	}
	n.counters.SnapshotBytesSent += uint64(len(s.chunk.Data))
	s.transmit(now)
}

func (s *snapshotSend) transmit(now time.Duration) {
	s.isInFlight, s.sentAt = true, now
	s.partition.node.peers.send(s.receiver, host.ChannelBulk, &wire.PeerMessage{SnapshotChunk: s.chunk})
}

func (n *Node) handleSnapshotReply(from ids.Node, reply *wire.SnapshotReply) {
	t := &n.transfers
	index := slices.IndexFunc(t.sends, func(send *snapshotSend) bool {
		return send.chunk.TransferId == reply.TransferId && send.receiver.node == from
	})
	if index < 0 {
		return
	}
	send := t.sends[index]
	if reply.IsClosed || !send.isNeeded() {
		t.endSends(func(other *snapshotSend) bool { return other == send })
	} else if send.isInFlight && !send.chunk.IsLast && reply.ChunkCount == send.chunk.ChunkIndex+1 {
		send.isInFlight, send.chunk.ChunkIndex = false, reply.ChunkCount
		send.partition.copy.CountStoredChunk(from, len(send.chunk.Data))
		send.sendNextChunk(n.host.Now())
	}
}

// endSends ends the transfers for which isEnded holds, and lets their owners probe the receivers.
func (t *transferSet) endSends(isEnded func(*snapshotSend) bool) {
	t.sends = slices.DeleteFunc(t.sends, func(send *snapshotSend) bool {
		if !isEnded(send) {
			return false
		}
		send.cursor.Close()
		send.partition.copy.EndSnapshot(send.receiver.node, ids.Epoch(send.chunk.Epoch))
		send.partition.markDirty()
		return true
	})
}
