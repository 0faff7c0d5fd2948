package node

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxLearnerSendCount bounds concurrent transfers to learners. Members may use as many again.
	maxLearnerSendCount = 2
	// maxUrgentCount bounds the urgent transfers that a node sends, and those that it receives, in addition to the others.
	// A transfer is urgent if its partition cannot commit without it.
	maxUrgentCount = host.TransferQueueCount
	// chunkTimeout is the time without an acknowledgement after which a chunk is sent again.
	chunkTimeout = 250 * time.Millisecond
	// preemptedChunkInterval is the time between two chunks of a transfer that yields to urgent ones.
	// It is below receiptTimeout.
	preemptedChunkInterval = time.Second
	// replyTimeout is the time without a reply to any chunk in flight after which a transfer ends.
	replyTimeout = 5 * time.Second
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
	// advancedPeers are those whose catch-up has advanced, in any partition, since the last tick.
	advancedPeers []ids.Node
	// silentPeers are those that have sent no reply since a transfer to them timed out. Each gets one transfer at a time,
	// which takes no slot and preempts no other.
	silentPeers []ids.Node
}

func (t *transferSet) noteProgress(node ids.Node) {
	if !slices.Contains(t.advancedPeers, node) {
		t.advancedPeers = append(t.advancedPeers, node)
	}
}

// snapshotSend streams a snapshot from memory to a follower.
type snapshotSend struct {
	partition *partition
	receiver  ids.Node
	isMember  bool
	cursor    *kv.Cursor
	// header holds the fields that all chunks share, and the index of the next one.
	header *wire.SnapshotChunk
	// inFlight holds the unacknowledged chunks, of which the receiver permits windowCount.
	inFlight    []*wire.SnapshotChunk
	windowCount int
	// activeAt is the time of the last transmission or acknowledgement, and repairedAt that of the last reaction to a gap.
	activeAt, repairedAt time.Duration
	// awaitedSince is the time of the last reply, or at which inFlight got its first chunk.
	awaitedSince time.Duration
	// spareBuffers held the data of acknowledged chunks.
	spareBuffers bufferStack
}

// bufferStack keeps the buffers of a transfer's chunks for reuse.
type bufferStack [][]byte

// popBuffer returns an empty buffer, which is nil if the stack has none.
func (s *bufferStack) popBuffer() (buffer []byte) {
	if last := len(*s) - 1; last >= 0 {
		buffer, *s = (*s)[last][:0], (*s)[:last]
	}
	return buffer
}

func (s *partitionSet) tickTransfers(now time.Duration) {
	t := &s.transfers
	t.endSends(func(send *snapshotSend) bool {
		hasTimedOut := len(send.inFlight) > 0 && now-send.awaitedSince >= replyTimeout
		if hasTimedOut && !t.isSilent(send.receiver) {
			t.silentPeers = append(t.silentPeers, send.receiver)
			s.logger.Warn("a peer answers no chunk of a snapshot", "peer", s.peers.get(send.receiver).info.GetName(), "timeout", replyTimeout)
		}
		return hasTimedOut || !send.isNeeded() || !s.peers.IsReachable(send.receiver)
	})
	t.abortReceipts(func(receipt *snapshotReceipt) bool { return now-receipt.heardAt >= receiptTimeout })
	s.startSends()
	for _, send := range t.sends {
		if count := len(send.inFlight); count > 0 && now-send.activeAt >= chunkTimeout {
			// The reply to the newest chunk reveals whether earlier ones were lost.
			send.transmitChunk(send.inFlight[count-1])
		}
		send.fillWindow()
	}
	s.scanArchive()
	s.countFetchProgress()
	for _, node := range t.advancedPeers {
		for _, p := range s.partitionList {
			p.copy.CountQueueProgress(node)
		}
	}
	t.advancedPeers = t.advancedPeers[:0]
}

func (t *transferSet) isSilent(node ids.Node) bool { return slices.Contains(t.silentPeers, node) }

// countUrgentSends ignores the transfers to silent peers.
func (t *transferSet) countUrgentSends() int { return t.countSends((*snapshotSend).isUrgent) }

func (t *transferSet) countSends(isCounted func(*snapshotSend) bool) (count int) {
	for _, send := range t.sends {
		if !t.isSilent(send.receiver) && isCounted(send) {
			count++
		}
	}
	return count
}

// startSends starts as many transfers as the limits permit.
func (s *partitionSet) startSends() {
	t := &s.transfers
	urgentCount, firstIndex := t.countUrgentSends(), t.nextIndex
	isEligible := func(node ids.Node) bool {
		return !t.isSilent(node) || !slices.ContainsFunc(t.sends, func(send *snapshotSend) bool { return send.receiver == node })
	}
	for step := range s.partitionList {
		index := (firstIndex + step) % len(s.partitionList)
		p := s.partitionList[index]
		receiver, isMember := p.copy.FindSnapshotReceiver(isEligible)
		if receiver == 0 || p.store.IsSplitting() {
			continue
		}
		sendCount := t.countSends(func(*snapshotSend) bool { return true })
		hasSlot := urgentCount == 0 && (sendCount < maxLearnerSendCount || isMember && sendCount < 2*maxLearnerSendCount) &&
			(sendCount == 0 || s.hasCatchUpMemory(p.store.RecordMemoryBytes()))
		if isMember && p.copy.IsAwaitingQuorum() {
			hasSlot = urgentCount < maxUrgentCount
		}
		if hasSlot || t.isSilent(receiver) {
			p.startSend(receiver, isMember)
			urgentCount, t.nextIndex = t.countUrgentSends(), index+1
		}
	}
}

func (p *partition) startSend(receiver ids.Node, isMember bool) {
	t, index := &p.set.transfers, p.store.AppliedIndex()
	p.copy.StartSnapshot(receiver, index)
	t.sendCount++
	send := &snapshotSend{
		partition: p, receiver: receiver, isMember: isMember, cursor: p.store.NewCursor(p.shard.clusterVersion),
		header: &wire.SnapshotChunk{
			Partition: uint64(p.id), Epoch: uint64(p.copy.GetState().Promised), TransferId: t.sendCount,
			Position: p.copy.Log().GetPosition(index).Encode(), ResetEpoch: p.info.GetResetEpoch(),
		},
		windowCount: 1,
	}
	if isMember {
		// A commit or a failover can come to wait for this transfer at any time.
		send.cursor.SkipHistory()
	}
	t.sends = append(t.sends, send)
	send.fillWindow()
}

func (send *snapshotSend) isNeeded() bool {
	return send.partition.copy.IsSendingSnapshot(send.receiver, ids.Epoch(send.header.Epoch))
}

func (send *snapshotSend) isUrgent() bool {
	return send.isMember && send.partition.copy.IsAwaitingQuorum()
}

// isChunkDue is false while the window is full, urgent transfers preempt send, or the rate limit holds a learner back.
func (send *snapshotSend) isChunkDue(now time.Duration) bool {
	t := &send.partition.set.transfers
	if len(send.inFlight) >= send.windowCount || send.cursor.IsClosed() || !send.isMember && now < t.learnerReadyAt {
		return false
	}
	return send.isUrgent() || t.countUrgentSends() == 0 || now-send.activeAt >= preemptedChunkInterval
}

func (send *snapshotSend) fillWindow() {
	p, s := send.partition, send.partition.set
	for t, now := &s.transfers, s.host.Now(); send.isChunkDue(now); send.header.ChunkIndex++ {
		chunk := send.header.CloneVT()
		chunk.Data, chunk.IsLast = send.cursor.Next(send.spareBuffers.popBuffer(), s.tuning.ChunkBytes, p.clock.read(now))
		if !p.checkCursor(s.environment, send.cursor) {
			return
		}
		chunk.Checksum = crc32.Checksum(chunk.Data, checksumTable)
		if !send.isMember {
			cost := time.Duration(len(chunk.Data)) * time.Second / time.Duration(s.tuning.LearnerBytesPerSecond)
			t.learnerReadyAt = max(t.learnerReadyAt, now-host.TickInterval) + cost
		}
		s.counters.SnapshotBytesSent += uint64(len(chunk.Data))
		if len(send.inFlight) == 0 {
			send.awaitedSince = now
		}
		send.inFlight = append(send.inFlight, chunk)
		send.transmitChunk(chunk)
	}
}

func (send *snapshotSend) transmitChunk(chunk *wire.SnapshotChunk) {
	s := send.partition.set
	chunk.IsUrgent, send.activeAt = send.isUrgent(), s.host.Now()
	s.peers.sendChunk(send.receiver, chunk)
}

func (s *partitionSet) handleSnapshotReply(from ids.Node, reply *wire.SnapshotReply) {
	t := &s.transfers
	index := slices.IndexFunc(t.sends, func(send *snapshotSend) bool {
		return send.header.TransferId == reply.TransferId && send.receiver == from
	})
	if index < 0 {
		return
	}
	send := t.sends[index]
	send.awaitedSince = s.host.Now()
	t.silentPeers = slices.DeleteFunc(t.silentPeers, func(node ids.Node) bool { return node == from })
	if !reply.IsClosed && send.isNeeded() {
		send.handleReply(reply)
		return
	}
	t.endSends(func(other *snapshotSend) bool { return other == send })
	if reply.ChunkCount > 0 {
		t.noteProgress(from)
		s.startSends()
	}
}

func (send *snapshotSend) handleReply(reply *wire.SnapshotReply) {
	s := send.partition.set
	now := s.host.Now()
	for len(send.inFlight) > 0 && send.inFlight[0].ChunkIndex < reply.ChunkCount && !send.inFlight[0].IsLast {
		data := send.inFlight[0].Data
		send.inFlight, send.spareBuffers, send.activeAt = send.inFlight[1:], append(send.spareBuffers, data), now
		send.partition.copy.CountStoredChunk(send.receiver, len(data))
		s.transfers.noteProgress(send.receiver)
	}
	// One write of the receiver can outlast the controller's ChangeTimeout, and a new epoch would restart the transfer.
	// The receiver answers repeated chunks only until snapshotStallTimeout.
	if reply.IsQueued || send.isUrgent() && len(reply.MissingIndexes) == 0 {
		s.transfers.noteProgress(send.receiver)
	}
	if len(reply.MissingIndexes) > 0 && now-send.repairedAt >= chunkTimeout {
		send.repairedAt = now
		for _, chunk := range send.inFlight {
			if slices.Contains(reply.MissingIndexes, chunk.ChunkIndex) {
				send.transmitChunk(chunk)
			}
		}
	}
	send.windowCount = max(send.windowCount, int(min(reply.WindowCount, chunkWindowCount)))
	send.fillWindow()
}

// endSends ends the transfers for which isEnded holds, and lets their owners probe the receivers.
func (t *transferSet) endSends(isEnded func(*snapshotSend) bool) {
	t.sends = slices.DeleteFunc(t.sends, func(send *snapshotSend) bool {
		if !isEnded(send) {
			return false
		}
		send.cursor.Close()
		send.partition.copy.EndSnapshot(send.receiver, ids.Epoch(send.header.Epoch))
		send.partition.markDirty()
		return true
	})
}
