package transfer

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
	// maxChunkInterval is the time between two chunks of a transfer that yields to other work.
	// It is below receiptTimeout.
	maxChunkInterval = time.Second
	// replyTimeout is the time without a reply to any chunk in flight after which a transfer ends.
	replyTimeout = 5 * time.Second
)

// Sender holds the snapshots that are on their way to peers.
type Sender struct {
	node Node
	// chunkBytes is the size of a chunk, and learnerBytesPerSecond the rate limit of all transfers to learners.
	chunkBytes, learnerBytesPerSecond int

	sends []*snapshotSend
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

// NewSender returns a Sender without transfers.
func NewSender(node Node, chunkBytes, learnerBytesPerSecond int) *Sender {
	return &Sender{node: node, chunkBytes: chunkBytes, learnerBytesPerSecond: learnerBytesPerSecond}
}

// NoteProgress records that the catch-up of node has advanced.
func (s *Sender) NoteProgress(node ids.Node) {
	if !slices.Contains(s.advancedPeers, node) {
		s.advancedPeers = append(s.advancedPeers, node)
	}
}

// snapshotSend streams a snapshot from memory to a follower.
type snapshotSend struct {
	sender    *Sender
	partition Partition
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

// EndStaleSends ends the transfers that have timed out, are no longer needed, or whose receivers are unreachable.
func (s *Sender) EndStaleSends(now time.Duration) {
	s.endSends(func(send *snapshotSend) bool {
		hasTimedOut := len(send.inFlight) > 0 && now-send.awaitedSince >= replyTimeout
		if hasTimedOut && !s.isSilent(send.receiver) {
			s.silentPeers = append(s.silentPeers, send.receiver)
			s.node.GetLogger().Warn("a peer answers no chunk of a snapshot",
				"peer", s.node.GetPeerName(send.receiver), "timeout", replyTimeout)
		}
		return hasTimedOut || !send.isNeeded() || !s.node.IsReachable(send.receiver)
	})
}

// Advance starts the transfers that the limits permit, and sends the chunks that are due. Call it in every tick.
func (s *Sender) Advance(now time.Duration) {
	s.startSends()
	for _, send := range s.sends {
		if count := len(send.inFlight); count > 0 && now-send.activeAt >= send.getChunkTimeout() {
			// The reply to the newest chunk reveals whether earlier ones were lost.
			send.transmitChunk(send.inFlight[count-1])
		}
		send.fillWindow()
	}
}

// getChunkTimeout doubles while no reply comes, because the chunks can still be queued on a slow link.
// That of an urgent transfer is fixed, since its receiver preempts others only while it keeps hearing it.
func (send *snapshotSend) getChunkTimeout() time.Duration {
	if send.isUrgent() {
		return chunkTimeout
	}
	return max(chunkTimeout, send.activeAt-send.awaitedSince)
}

// ReportProgress tells every copy which peers have advanced since the last call.
func (s *Sender) ReportProgress() {
	for _, peer := range s.advancedPeers {
		for index := range s.node.CountPartitions() {
			s.node.GetPartition(index).GetCopy().CountQueueProgress(peer)
		}
	}
	s.advancedPeers = s.advancedPeers[:0]
}

// SumStoreBytes returns the record memory of the store of each transfer.
func (s *Sender) SumStoreBytes() (byteCount int64) {
	for _, send := range s.sends {
		byteCount += send.partition.GetStore().RecordMemoryBytes()
	}
	return byteCount
}

// EndSends ends the transfers of p.
func (s *Sender) EndSends(p Partition) {
	s.endSends(func(send *snapshotSend) bool { return send.partition == p })
}

func (s *Sender) isSilent(node ids.Node) bool { return slices.Contains(s.silentPeers, node) }

// countUrgentSends ignores the transfers to silent peers.
func (s *Sender) countUrgentSends() int { return s.countSends((*snapshotSend).isUrgent) }

func (s *Sender) countSends(isCounted func(*snapshotSend) bool) (count int) {
	for _, send := range s.sends {
		if !s.isSilent(send.receiver) && isCounted(send) {
			count++
		}
	}
	return count
}

// startSends starts as many transfers as the limits permit.
func (s *Sender) startSends() {
	urgentCount, firstIndex := s.countUrgentSends(), s.nextIndex
	isEligible := func(node ids.Node) bool {
		return !s.isSilent(node) || !slices.ContainsFunc(s.sends, func(send *snapshotSend) bool { return send.receiver == node })
	}
	for step := range s.node.CountPartitions() {
		index := (firstIndex + step) % s.node.CountPartitions()
		p := s.node.GetPartition(index)
		receiver, isMember := p.GetCopy().FindSnapshotReceiver(isEligible)
		if receiver == 0 || p.GetStore().IsSplitting() {
			continue
		}
		sendCount := s.countSends(func(*snapshotSend) bool { return true })
		hasSlot := urgentCount == 0 && (sendCount < maxLearnerSendCount || isMember && sendCount < 2*maxLearnerSendCount) &&
			(sendCount == 0 || s.node.HasMemory(p.GetStore().RecordMemoryBytes()))
		if isMember && p.GetCopy().IsAwaitingQuorum() {
			hasSlot = urgentCount < maxUrgentCount
		}
		if hasSlot || s.isSilent(receiver) {
			s.startSend(p, receiver, isMember)
			urgentCount, s.nextIndex = s.countUrgentSends(), index+1
		}
	}
}

func (s *Sender) startSend(p Partition, receiver ids.Node, isMember bool) {
	p.GetCopy().StartSnapshot(receiver, p.GetStore().AppliedIndex())
	send := &snapshotSend{sender: s, partition: p, receiver: receiver, isMember: isMember, windowCount: 1}
	send.cursor, send.header = p.OpenSnapshot()
	s.sendCount++
	send.header.TransferId = s.sendCount
	if isMember {
		// A commit or a failover can come to wait for this transfer at any time.
		send.cursor.SkipHistory()
	}
	s.sends = append(s.sends, send)
	send.fillWindow()
}

func (send *snapshotSend) isNeeded() bool {
	return send.partition.GetCopy().IsSendingSnapshot(send.receiver, ids.Epoch(send.header.Epoch))
}

func (send *snapshotSend) isUrgent() bool {
	return send.isMember && send.partition.GetCopy().IsAwaitingQuorum()
}

// admitChunk is false while the window is full, urgent transfers preempt send, or background work has to wait.
// The caller sends a chunk if it is true.
func (send *snapshotSend) admitChunk(now time.Duration) bool {
	s, background := send.sender, send.sender.node.GetBackground()
	switch {
	case len(send.inFlight) >= send.windowCount || send.cursor.IsClosed() || !send.isMember && now < s.learnerReadyAt:
		return false
	case send.isUrgent() || now-send.activeAt >= maxChunkInterval:
		return true
	case s.countUrgentSends() > 0:
		return false
	case send.partition.GetCopy().TakeAllowance(send.receiver, s.chunkBytes):
		return true
	case background.MayRun():
		background.Charge(s.chunkBytes, 0)
		return true
	default:
		return false
	}
}

func (send *snapshotSend) fillWindow() {
	p, s := send.partition, send.sender
	for now := s.node.Now(); send.admitChunk(now); send.header.ChunkIndex++ {
		chunk := send.header.CloneVT()
		chunk.Data, chunk.IsLast = send.cursor.Next(send.spareBuffers.popBuffer(), s.chunkBytes, p.ReadLeaseClock(now))
		if !p.CheckCursor(send.cursor) {
			return
		}
		chunk.Checksum = crc32.Checksum(chunk.Data, checksumTable)
		if !send.isMember {
			cost := time.Duration(len(chunk.Data)) * time.Second / time.Duration(s.learnerBytesPerSecond)
			s.learnerReadyAt = max(s.learnerReadyAt, now-host.TickInterval) + cost
		}
		s.node.CountSentBytes(len(chunk.Data))
		if len(send.inFlight) == 0 {
			send.awaitedSince = now
		}
		send.inFlight = append(send.inFlight, chunk)
		send.transmitChunk(chunk)
	}
}

func (send *snapshotSend) transmitChunk(chunk *wire.SnapshotChunk) {
	s := send.sender
	chunk.IsUrgent, send.activeAt = send.isUrgent(), s.node.Now()
	s.node.SendChunk(send.receiver, chunk)
}

// HandleReply takes the reply of the receiver from.
func (s *Sender) HandleReply(from ids.Node, reply *wire.SnapshotReply) {
	index := slices.IndexFunc(s.sends, func(send *snapshotSend) bool {
		return send.header.TransferId == reply.TransferId && send.receiver == from
	})
	if index < 0 {
		return
	}
	send := s.sends[index]
	send.awaitedSince = s.node.Now()
	s.silentPeers = slices.DeleteFunc(s.silentPeers, func(node ids.Node) bool { return node == from })
	if !reply.IsClosed && send.isNeeded() {
		send.handleReply(reply)
		return
	}
	s.endSends(func(other *snapshotSend) bool { return other == send })
	if reply.ChunkCount > 0 {
		s.NoteProgress(from)
		s.startSends()
	}
}

func (send *snapshotSend) handleReply(reply *wire.SnapshotReply) {
	s := send.sender
	now := s.node.Now()
	for len(send.inFlight) > 0 && send.inFlight[0].ChunkIndex < reply.ChunkCount && !send.inFlight[0].IsLast {
		data := send.inFlight[0].Data
		send.inFlight, send.spareBuffers, send.activeAt = send.inFlight[1:], append(send.spareBuffers, data), now
		send.partition.GetCopy().CountStoredChunk(send.receiver, len(data))
		s.NoteProgress(send.receiver)
	}
	// One write of the receiver can outlast the controller's ChangeTimeout, and a new epoch would restart the transfer.
	// The receiver answers repeated chunks only until snapshotStallTimeout.
	if reply.IsQueued || send.isUrgent() && len(reply.MissingIndexes) == 0 {
		s.NoteProgress(send.receiver)
	}
	if len(reply.MissingIndexes) > 0 && now-send.repairedAt >= chunkTimeout {
		send.repairedAt = now
		for _, chunk := range send.inFlight {
			if slices.Contains(reply.MissingIndexes, chunk.ChunkIndex) {
				send.transmitChunk(chunk)
			}
		}
	}
	send.windowCount = int(min(max(reply.WindowCount, 1), chunkWindowCount))
	send.fillWindow()
}

// endSends ends the transfers for which isEnded holds, and lets their owners probe the receivers.
func (s *Sender) endSends(isEnded func(*snapshotSend) bool) {
	s.sends = slices.DeleteFunc(s.sends, func(send *snapshotSend) bool {
		if !isEnded(send) {
			return false
		}
		send.cursor.Close()
		send.partition.GetCopy().EndSnapshot(send.receiver, ids.Epoch(send.header.Epoch))
		send.partition.MarkDirty()
		return true
	})
}
