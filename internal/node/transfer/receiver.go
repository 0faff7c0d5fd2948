package transfer

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxReceiptCount bounds the transfers that a node receives, unless they are urgent.
	maxReceiptCount = 8
	// receiptTimeout is the time without a chunk after which a transfer is abandoned.
	receiptTimeout = 5 * time.Second
)

// snapshotReceipt builds a store and a file from a peer's chunks. The copy is untouched until both are complete.
type snapshotReceipt struct {
	receiver          *Receiver
	partition         Partition
	sender            ids.Node
	senderIncarnation ids.Incarnation
	// header is the first chunk, without its data.
	header *wire.SnapshotChunk
	// storedCount is the number of chunks that have been written. window holds the next ones, or nil for a missing one.
	storedCount         uint64
	window              [chunkWindowCount]*wire.SnapshotChunk
	spareBuffers        bufferStack
	heardAt             time.Duration
	isUrgent, isWriting bool
	// hasAdvanced is set if chunks have been stored since the last tick.
	hasAdvanced bool
	// loadedBytes is the memory of the loader's records after the last write.
	loadedBytes int64
	// loader belongs to queue while isWriting is set.
	loader *kv.Loader
	file   File
	queue  host.Queue
}

// Receiver holds the snapshots that are on their way from peers.
type Receiver struct {
	node     Node
	receipts []*snapshotReceipt
}

// NewReceiver returns a Receiver without transfers.
func NewReceiver(node Node) *Receiver { return &Receiver{node: node} }

// AbortStaleReceipts abandons the transfers whose senders have fallen silent.
func (s *Receiver) AbortStaleReceipts(now time.Duration) {
	s.abortReceipts(func(receipt *snapshotReceipt) bool { return now-receipt.heardAt >= receiptTimeout })
}

// AbortReceipts abandons the transfers of p.
func (s *Receiver) AbortReceipts(p Partition) {
	s.abortReceipts(func(receipt *snapshotReceipt) bool { return receipt.partition == p })
}

// SumStoreBytes returns the record memory that the transfers will need.
func (s *Receiver) SumStoreBytes() (byteCount int64) {
	for _, receipt := range s.receipts {
		byteCount += estimateMemory(receipt.partition, receipt.header)
	}
	return byteCount
}

// SumLoadedBytes returns the memory of the records that the transfers have received.
func (s *Receiver) SumLoadedBytes() (byteCount int64) {
	for _, receipt := range s.receipts {
		byteCount += receipt.loadedBytes
	}
	return byteCount
}

// HandleChunk takes a chunk of p from an incarnation of sender. It ignores one that is damaged.
func (s *Receiver) HandleChunk(p Partition, sender ids.Node, incarnation ids.Incarnation, chunk *wire.SnapshotChunk) {
	if crc32.Checksum(chunk.Data, checksumTable) != chunk.Checksum {
		return
	}
	var receipt *snapshotReceipt
	if index := slices.IndexFunc(s.receipts, func(r *snapshotReceipt) bool { return r.partition == p }); index >= 0 {
		receipt = s.receipts[index]
	}
	isSameSender := receipt != nil && receipt.sender == sender && receipt.senderIncarnation == incarnation
	switch {
	case isSameSender && receipt.header.TransferId > chunk.TransferId:
	case isSameSender && receipt.header.TransferId == chunk.TransferId:
		receipt.handleChunk(chunk)
	case chunk.ChunkIndex != 0 || !p.GetCopy().AcceptSnapshot(chunk):
		s.node.SendReply(sender, &wire.SnapshotReply{TransferId: chunk.TransferId, IsClosed: true})
	case receipt != nil || s.canStartReceipt(p, chunk):
		s.abortReceipts(func(other *snapshotReceipt) bool { return other == receipt })
		receipt = &snapshotReceipt{
			receiver: s, partition: p, sender: sender, senderIncarnation: incarnation, header: chunk.CloneVT(),
			queue: s.chooseQueue(chunk.IsUrgent),
		}
		receipt.loader, receipt.file = p.CreateSnapshot(replication.DecodePosition(chunk.Position), estimateMemory(p, chunk), receipt.queue)
		receipt.header.Data = nil
		s.receipts = append(s.receipts, receipt)
		receipt.handleChunk(chunk)
	default:
		s.node.SendReply(sender, &wire.SnapshotReply{TransferId: chunk.TransferId, IsQueued: true})
	}
}

// estimateMemory takes the larger of the two stores, since a sender of release 0.3.0 states no size.
func estimateMemory(p Partition, chunk *wire.SnapshotChunk) int64 {
	return max(p.GetStore().RecordMemoryBytes(), int64(chunk.MemoryBytes))
}

// canStartReceipt reports whether the limits permit a further transfer, for p. One can always run, and one urgent one.
func (s *Receiver) canStartReceipt(p Partition, chunk *wire.SnapshotChunk) bool {
	receipts, urgentCount, isUrgent := s.receipts, s.countUrgentReceipts(), chunk.IsUrgent
	if len(receipts) == 0 || isUrgent && urgentCount == 0 {
		return true
	}
	return s.node.HasMemory(estimateMemory(p, chunk)) && (len(receipts) < maxReceiptCount || isUrgent && urgentCount < maxUrgentCount)
}

// ReportProgress tells the new owners that wait for snapshots which senders have delivered chunks.
func (s *Receiver) ReportProgress() {
	for _, receipt := range s.receipts {
		if receipt.hasAdvanced && receipt.isUrgent {
			for index := range s.node.CountPartitions() {
				s.node.GetPartition(index).GetCopy().CountFetchProgress(receipt.sender)
			}
		}
		receipt.hasAdvanced = false
	}
}

// countUrgentReceipts ignores those whose senders have fallen silent.
func (s *Receiver) countUrgentReceipts() (count int) {
	for _, receipt := range s.receipts {
		if receipt.isUrgent && s.node.Now()-receipt.heardAt < 2*chunkTimeout {
			count++
		}
	}
	return count
}

// chooseQueue returns the transfer queue with the fewest receipts that a new one would not preempt.
func (s *Receiver) chooseQueue(isUrgent bool) host.Queue {
	counts := make([]int, host.TransferQueueCount)
	for _, receipt := range s.receipts {
		if receipt.isUrgent || !isUrgent {
			counts[receipt.queue-host.QueueTransfers]++
		}
	}
	return host.QueueTransfers + host.Queue(slices.Index(counts, slices.Min(counts)))
}

// sendReply completes reply with the state of the transfer.
func (r *snapshotReceipt) sendReply(reply *wire.SnapshotReply) {
	if r.receiver.node.GetIncarnation(r.sender) == r.senderIncarnation {
		reply.TransferId, reply.ChunkCount, reply.WindowCount = r.header.TransferId, r.storedCount, chunkWindowCount
		if !r.isUrgent && !r.receiver.node.GetBackground().MayRun() {
			reply.WindowCount = 1
		}
		r.receiver.node.SendReply(r.sender, reply)
	}
}

func (r *snapshotReceipt) handleChunk(chunk *wire.SnapshotChunk) {
	r.heardAt, r.isUrgent = r.receiver.node.Now(), chunk.IsUrgent
	if chunk.ChunkIndex < r.storedCount || chunk.ChunkIndex >= r.storedCount+chunkWindowCount {
		r.sendReply(&wire.SnapshotReply{})
		return
	}
	slot := chunk.ChunkIndex - r.storedCount
	isRepeated := r.window[slot] != nil
	if !isRepeated {
		r.receiver.node.GetBackground().Charge(len(chunk.Data), 0)
		r.window[slot] = &wire.SnapshotChunk{Data: append(r.spareBuffers.popBuffer(), chunk.Data...), IsLast: chunk.IsLast}
	}
	var missingIndexes []uint64
	for index, earlier := range r.window[:slot] {
		if earlier == nil {
			missingIndexes = append(missingIndexes, r.storedCount+uint64(index))
		}
	}
	if isRepeated || len(missingIndexes) > 0 {
		r.sendReply(&wire.SnapshotReply{MissingIndexes: missingIndexes})
	}
	r.storeChunks()
}

// storeChunks loads and writes the chunks at the start of the window, outside the node's iterations.
// While urgent transfers preempt r it does nothing, and the sender repeats a chunk after each chunkTimeout.
func (r *snapshotReceipt) storeChunks() {
	if r.isWriting || r.window[0] == nil || !r.isUrgent && r.receiver.countUrgentReceipts() > 0 {
		return
	}
	var chunks [][]byte
	isLast := false
	for _, chunk := range r.window {
		if chunk == nil || isLast {
			break
		}
		chunks, isLast = append(chunks, chunk.Data), chunk.IsLast
	}
	leaseTime := r.partition.ReadLeaseClock(r.receiver.node.Now())
	loadChunk := func(chunk []byte) error { return r.loader.Add(chunk, leaseTime) }
	r.isWriting = true
	r.file.WriteChunks(chunks, isLast, r.isUrgent, loadChunk, func(err error) {
		if err != nil {
			r.fail(err)
			return
		}
		clear(r.window[copy(r.window[:], r.window[len(chunks):]):])
		r.isWriting, r.storedCount, r.spareBuffers = false, r.storedCount+uint64(len(chunks)), append(r.spareBuffers, chunks...)
		r.hasAdvanced, r.loadedBytes = true, r.loader.RecordMemoryBytes()
		if isLast {
			r.install()
			return
		}
		r.sendReply(&wire.SnapshotReply{})
		r.storeChunks()
	})
}

func (r *snapshotReceipt) install() {
	p, s := r.partition, r.receiver
	p.MarkDirty()
	if !p.GetCopy().AcceptSnapshot(r.header) {
		r.abort()
		return
	}
	store, err := r.loader.Finish()
	if err == nil {
		err = store.CheckAppliedIndex(replication.DecodePosition(r.header.Position).Index)
	}
	if err != nil {
		r.fail(err)
		return
	}
	s.receipts = slices.DeleteFunc(s.receipts, func(other *snapshotReceipt) bool { return other == r })
	r.file.Install(store)
	r.sendReply(&wire.SnapshotReply{IsClosed: true})
}

func (r *snapshotReceipt) fail(err error) {
	r.receiver.node.GetLogger().Warn("abandoned snapshot from peer",
		"partition", r.header.Partition, "peer", r.sender, "error", err)
	r.abort()
}

func (r *snapshotReceipt) abort() {
	r.receiver.abortReceipts(func(other *snapshotReceipt) bool { return other == r })
}

// abortReceipts abandons the transfers for which isAborted holds.
func (s *Receiver) abortReceipts(isAborted func(*snapshotReceipt) bool) {
	s.receipts = slices.DeleteFunc(s.receipts, func(receipt *snapshotReceipt) bool {
		if !isAborted(receipt) {
			return false
		}
		receipt.file.Abort()
		receipt.sendReply(&wire.SnapshotReply{IsClosed: true})
		return true
	})
}
