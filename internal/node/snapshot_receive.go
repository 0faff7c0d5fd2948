package node

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/kv"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	maxReceiptCount = 8
	// receiptTimeout is the time without a chunk after which a transfer is abandoned.
	receiptTimeout = 5 * time.Second
)

// snapshotReceipt builds a store and a file from a peer's chunks. The copy is untouched until both are complete.
type snapshotReceipt struct {
	partition         *partition
	sender            *peer
	senderIncarnation ids.Incarnation
	// chunk is the last chunk that was accepted, and storedCount the number that have been written.
	chunk       *wire.SnapshotChunk
	storedCount uint64
	heardAt     time.Duration
	loader      *kv.Loader
	writer      *snapshotWriter
}

func (n *Node) handleSnapshotChunk(sender *peer, chunk *wire.SnapshotChunk) {
	p := n.getPeerPartition(chunk.Partition)
	if p == nil || crc32.Checksum(chunk.Data, checksumTable) != chunk.Checksum {
		return
	}
	t := &n.transfers
	var receipt *snapshotReceipt
	if index := slices.IndexFunc(t.receipts, func(r *snapshotReceipt) bool { return r.partition == p }); index >= 0 {
		receipt = t.receipts[index]
	}
	isSameSender := receipt != nil && receipt.sender == sender && receipt.senderIncarnation == sender.incarnation
	switch {
	case isSameSender && receipt.chunk.TransferId > chunk.TransferId:
	case isSameSender && receipt.chunk.TransferId == chunk.TransferId:
		receipt.handleChunk(chunk)
	case chunk.ChunkIndex != 0 || !p.copy.AcceptSnapshot(chunk):
		n.replyToChunk(sender, &wire.SnapshotReply{TransferId: chunk.TransferId, IsClosed: true})
	case receipt != nil || len(t.receipts) < maxReceiptCount:
		t.abortReceipts(func(other *snapshotReceipt) bool { return other == receipt })
		receipt = &snapshotReceipt{
			partition: p, sender: sender, senderIncarnation: sender.incarnation,
			loader: kv.NewLoader(p.hashes, true), writer: p.newSnapshotWriter(replication.DecodePosition(chunk.Position)),
		}
		t.receipts = append(t.receipts, receipt)
		receipt.handleChunk(chunk)
	}
}

func (n *Node) replyToChunk(sender *peer, reply *wire.SnapshotReply) {
	outbox := n.peers.GetOutbox(sender.node)
	outbox.SnapshotReplies = append(outbox.SnapshotReplies, reply)
}

func (r *snapshotReceipt) reply(isClosed bool) {
	if r.sender.incarnation == r.senderIncarnation {
		r.partition.node.replyToChunk(r.sender, &wire.SnapshotReply{TransferId: r.chunk.TransferId, ChunkCount: r.storedCount, IsClosed: isClosed})
	}
}

func (r *snapshotReceipt) handleChunk(chunk *wire.SnapshotChunk) {
	p, n := r.partition, r.partition.node
	r.heardAt = n.host.Now()
	if isWriting := r.chunk != nil && r.chunk.ChunkIndex == r.storedCount; isWriting {
		return
	}
	if chunk.ChunkIndex != r.storedCount {
		r.reply(false)
		return
	}
	r.chunk = chunk.CloneVT()
	if err := r.loader.Add(chunk.Data, p.clock.read(r.heardAt)); err != nil {
		r.fail(err)
		return
	}
	r.writer.writeChunk(r.chunk.Data, chunk.IsLast, func(err error) {
		r.storedCount++
		switch {
		case err != nil:
			r.fail(err)
		case r.chunk.IsLast:
			r.install()
		default:
			r.reply(false)
		}
	})
}

func (r *snapshotReceipt) install() {
	p, n := r.partition, r.partition.node
	p.markDirty()
	if !p.copy.AcceptSnapshot(r.chunk) {
		r.abort()
		return
	}
	file := r.writer.file
	store, err := finishLoading(r.loader, file.position)
	if err != nil {
		r.fail(err)
		return
	}
	n.transfers.receipts = slices.DeleteFunc(n.transfers.receipts, func(other *snapshotReceipt) bool { return other == r })
	p.abortSnapshots()
	p.replaceStore(store, file, func() { p.copy.InstallSnapshot(file.position) })
	n.counters.SnapshotsInstalled++
	r.reply(true)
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
	r.partition.node.logger.Warn("abandoned snapshot from peer", "partition", r.partition.id, "peer", r.sender.node, "error", err)
	r.abort()
}

func (r *snapshotReceipt) abort() {
	r.partition.node.transfers.abortReceipts(func(other *snapshotReceipt) bool { return other == r })
}

// abortReceipts abandons the transfers for which isAborted holds.
func (t *transferSet) abortReceipts(isAborted func(*snapshotReceipt) bool) {
	t.receipts = slices.DeleteFunc(t.receipts, func(receipt *snapshotReceipt) bool {
		if !isAborted(receipt) {
			return false
		}
		receipt.loader.Close()
		receipt.writer.abort()
		receipt.reply(true)
		return true
	})
}
