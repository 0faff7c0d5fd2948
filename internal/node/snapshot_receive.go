package node

import (
	"fmt"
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
	// chunkWindowCount is the number of chunks of one transfer that may be unacknowledged.
	chunkWindowCount = 8
	// receiptTimeout is the time without a chunk after which a transfer is abandoned.
	receiptTimeout = 5 * time.Second
)

// snapshotReceipt builds a store and a file from a peer's chunks. The copy is untouched until both are complete.
type snapshotReceipt struct {
	partition         *partition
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
	// loader belongs to the writer's queue while isWriting is set.
	loader *kv.Loader
	writer *snapshotWriter
}

func (s *partitionSet) handleSnapshotChunk(sender ids.Node, incarnation ids.Incarnation, chunk *wire.SnapshotChunk) {
	p := s.getPeerPartition(chunk.Partition)
	if p == nil || crc32.Checksum(chunk.Data, checksumTable) != chunk.Checksum {
		return
	}
	if r := &s.node.resources; r.isDiskStalled || r.disk.isBlocking() {
		// If this lasts, both sides time out, and the sender's slot goes to another receiver.
		return
	}
	t := &s.transfers
	var receipt *snapshotReceipt
	if index := slices.IndexFunc(t.receipts, func(r *snapshotReceipt) bool { return r.partition == p }); index >= 0 {
		receipt = t.receipts[index]
	}
	isSameSender := receipt != nil && receipt.sender == sender && receipt.senderIncarnation == incarnation
	switch {
	case isSameSender && receipt.header.TransferId > chunk.TransferId:
	case isSameSender && receipt.header.TransferId == chunk.TransferId:
		receipt.handleChunk(chunk)
	case chunk.ChunkIndex != 0 || !p.copy.AcceptSnapshot(chunk):
		s.replyToChunk(sender, &wire.SnapshotReply{TransferId: chunk.TransferId, IsClosed: true})
	case receipt != nil || s.canStartReceipt(p, chunk.IsUrgent):
		t.abortReceipts(func(other *snapshotReceipt) bool { return other == receipt })
		receipt = &snapshotReceipt{
			partition: p, sender: sender, senderIncarnation: incarnation, header: chunk.CloneVT(),
			loader: kv.NewLoader(p.hashes, true),
			writer: p.newSnapshotWriter(s.environment, replication.DecodePosition(chunk.Position), t.chooseQueue(chunk.IsUrgent)),
		}
		receipt.header.Data = nil
		t.receipts = append(t.receipts, receipt)
		receipt.handleChunk(chunk)
	default:
		s.replyToChunk(sender, &wire.SnapshotReply{TransferId: chunk.TransferId, IsQueued: true})
	}
}

// canStartReceipt reports whether the limits permit a further transfer, for p. One can always run, and one urgent one.
func (s *partitionSet) canStartReceipt(p *partition, isUrgent bool) bool {
	receipts, urgentCount := s.transfers.receipts, s.countUrgentReceipts()
	if len(receipts) == 0 || isUrgent && urgentCount == 0 {
		return true
	}
	return s.hasCatchUpMemory(p.store.RecordMemoryBytes()) && (len(receipts) < maxReceiptCount || isUrgent && urgentCount < maxUrgentCount)
}

// countFetchProgress tells the new owners that wait for snapshots which senders have delivered chunks.
func (s *partitionSet) countFetchProgress() {
	for _, receipt := range s.transfers.receipts {
		if receipt.hasAdvanced && receipt.isUrgent {
			for _, p := range s.partitionList {
				p.copy.CountFetchProgress(receipt.sender)
			}
		}
		receipt.hasAdvanced = false
	}
}

// countUrgentReceipts ignores those whose senders have fallen silent.
func (s *partitionSet) countUrgentReceipts() (count int) {
	for _, receipt := range s.transfers.receipts {
		if receipt.isUrgent && s.host.Now()-receipt.heardAt < 2*chunkTimeout {
			count++
		}
	}
	return count
}

// chooseQueue returns the transfer queue with the fewest receipts that a new one would not preempt.
func (t *transferSet) chooseQueue(isUrgent bool) host.Queue {
	counts := make([]int, host.TransferQueueCount)
	for _, receipt := range t.receipts {
		if receipt.isUrgent || !isUrgent {
			counts[receipt.writer.queue-host.QueueTransfers]++
		}
	}
	return host.QueueTransfers + host.Queue(slices.Index(counts, slices.Min(counts)))
}

func (s *partitionSet) replyToChunk(sender ids.Node, reply *wire.SnapshotReply) {
	outbox := s.peers.GetOutbox(sender)
	outbox.SnapshotReplies = append(outbox.SnapshotReplies, reply)
}

// sendReply completes reply with the state of the transfer.
func (r *snapshotReceipt) sendReply(reply *wire.SnapshotReply) {
	if r.partition.set.peers.GetIncarnation(r.sender) == r.senderIncarnation {
		reply.TransferId, reply.ChunkCount, reply.WindowCount = r.header.TransferId, r.storedCount, chunkWindowCount
		r.partition.set.replyToChunk(r.sender, reply)
	}
}

func (r *snapshotReceipt) handleChunk(chunk *wire.SnapshotChunk) {
	r.heardAt, r.isUrgent = r.partition.set.host.Now(), chunk.IsUrgent
	if chunk.ChunkIndex < r.storedCount || chunk.ChunkIndex >= r.storedCount+chunkWindowCount {
		r.sendReply(&wire.SnapshotReply{})
		return
	}
	slot := chunk.ChunkIndex - r.storedCount
	isRepeated := r.window[slot] != nil
	if !isRepeated {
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
	if r.isWriting || r.window[0] == nil || !r.isUrgent && r.partition.set.countUrgentReceipts() > 0 {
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
	leaseTime := r.partition.clock.read(r.partition.set.host.Now())
	loadChunk := func(chunk []byte) error { return r.loader.Add(chunk, leaseTime) }
	r.isWriting, r.writer.isUrgent = true, r.isUrgent
	r.writer.writeChunks(chunks, isLast, loadChunk, func(err error) {
		if err != nil {
			r.fail(err)
			return
		}
		clear(r.window[copy(r.window[:], r.window[len(chunks):]):])
		r.isWriting, r.storedCount, r.spareBuffers = false, r.storedCount+uint64(len(chunks)), append(r.spareBuffers, chunks...)
		r.hasAdvanced = true
		if isLast {
			r.install()
			return
		}
		r.sendReply(&wire.SnapshotReply{})
		r.storeChunks()
	})
}

func (r *snapshotReceipt) install() {
	p, s := r.partition, r.partition.set
	p.markDirty()
	if !p.copy.AcceptSnapshot(r.header) {
		r.abort()
		return
	}
	file := r.writer.file
	store, err := finishLoading(r.loader, file.position)
	if err != nil {
		r.fail(err)
		return
	}
	s.transfers.receipts = slices.DeleteFunc(s.transfers.receipts, func(other *snapshotReceipt) bool { return other == r })
	p.abortSnapshots()
	p.replaceStore(store, file, func() { p.copy.InstallSnapshot(file.position) })
	s.counters.SnapshotsInstalled++
	r.sendReply(&wire.SnapshotReply{IsClosed: true})
}

// finishLoading returns the loaded store, which must be at position.
func finishLoading(loader *kv.Loader, position replication.Position) (*kv.Store, error) {
	store, err := loader.Finish()
	if err != nil {
		return nil, err
	}
	return store, checkLoadedIndex(store, position)
}

func checkLoadedIndex(store *kv.Store, position replication.Position) error {
	if store.AppliedIndex() != position.Index {
		return fmt.Errorf("snapshot holds index %d, expected %d", store.AppliedIndex(), position.Index)
	}
	return nil
}

func (r *snapshotReceipt) fail(err error) {
	r.partition.set.logger.Warn("abandoned snapshot from peer", "partition", r.partition.id, "peer", r.sender, "error", err)
	r.abort()
}

func (r *snapshotReceipt) abort() {
	r.partition.set.transfers.abortReceipts(func(other *snapshotReceipt) bool { return other == r })
}

// abortReceipts abandons the transfers for which isAborted holds.
func (t *transferSet) abortReceipts(isAborted func(*snapshotReceipt) bool) {
	t.receipts = slices.DeleteFunc(t.receipts, func(receipt *snapshotReceipt) bool {
		if !isAborted(receipt) {
			return false
		}
		receipt.writer.abort()
		receipt.sendReply(&wire.SnapshotReply{IsClosed: true})
		return true
	})
}
