package node

import (
	"log/slog"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/node/transfer"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

func (s *partitionSet) tickTransfers(now time.Duration) {
	s.sender.EndStaleSends(now)
	s.receiver.AbortStaleReceipts(now)
	s.sender.Advance(now)
	s.scanArchive()
	s.receiver.ReportProgress()
	s.sender.ReportProgress()
}

func (s *partitionSet) handleSnapshotChunk(sender ids.Node, incarnation ids.Incarnation, chunk *wire.SnapshotChunk) {
	// If the disk's state lasts, both sides time out, and the sender's slot goes to another receiver.
	// A receipt that began before the next tick handles an ENOSPC would lose the space that it has taken from the reserve.
	r := &s.node.resources
	if p := s.getPeerPartition(chunk.Partition); p != nil && !r.isDiskStalled && !r.disk.isBlocking() && !s.hasSpaceError.Load() {
		s.receiver.HandleChunk(transferPartition{p}, sender, incarnation, chunk)
	}
}

// transferNode implements transfer.Node.
type transferNode struct{ set *partitionSet }

func (n transferNode) Now() time.Duration               { return n.set.host.Now() }
func (n transferNode) GetLogger() *slog.Logger          { return n.set.logger }
func (n transferNode) CountPartitions() int             { return len(n.set.partitionList) }
func (n transferNode) HasMemory(byteCount int64) bool   { return n.set.hasCatchUpMemory(byteCount) }
func (n transferNode) IsReachable(peer ids.Node) bool   { return n.set.peers.IsReachable(peer) }
func (n transferNode) GetPeerName(peer ids.Node) string { return n.set.peers.get(peer).info.GetName() }
func (n transferNode) CountSentBytes(byteCount int) {
	n.set.counters.SnapshotBytesSent += uint64(byteCount)
}

func (n transferNode) GetBackground() replication.Background {
	return catchUpCapacity{n.set.environment, n.set.log}
}

func (n transferNode) GetPartition(index int) transfer.Partition {
	return transferPartition{n.set.partitionList[index]}
}

func (n transferNode) GetIncarnation(peer ids.Node) ids.Incarnation {
	return n.set.peers.GetIncarnation(peer)
}

func (n transferNode) SendChunk(peer ids.Node, chunk *wire.SnapshotChunk) {
	n.set.peers.sendChunk(peer, chunk)
}

func (n transferNode) SendReply(peer ids.Node, reply *wire.SnapshotReply) {
	outbox := n.set.peers.GetOutbox(peer)
	outbox.SnapshotReplies = append(outbox.SnapshotReplies, reply)
}

// transferPartition implements transfer.Partition.
type transferPartition struct{ *partition }

func (p transferPartition) GetCopy() *replication.Copy { return p.copy }
func (p transferPartition) GetStore() *kv.Store        { return p.store }
func (p transferPartition) MarkDirty()                 { p.markDirty() }

func (p transferPartition) ReadLeaseClock(now time.Duration) time.Duration { return p.clock.read(now) }

func (p transferPartition) OpenSnapshot() (*kv.Cursor, *wire.SnapshotChunk) {
	return p.store.NewCursor(), &wire.SnapshotChunk{
		Partition: uint64(p.id), Epoch: uint64(p.copy.GetState().Promised),
		Position: p.copy.Log().GetPosition(p.store.AppliedIndex()).Encode(), ResetEpoch: p.info.GetResetEpoch(),
		MemoryBytes: uint64(p.store.RecordMemoryBytes()),
	}
}

func (p transferPartition) CheckCursor(cursor *kv.Cursor) (isIntact bool) {
	return p.checkCursor(p.set.environment, cursor)
}

// CreateSnapshot defers the records if the memory has no room for them beside those that they replace.
func (p transferPartition) CreateSnapshot(position replication.Position, memoryBytes int64, queue host.Queue) (*kv.Loader, transfer.File) {
	file := &receivedFile{partition: p.partition, writer: p.newSnapshotWriter(p.set.environment, position, queue)}
	if file.usesReserve = p.set.node.shrinkReserve(p.store.LiveBytes()); file.usesReserve {
		p.set.node.resources.disk.reserveReceiptCount++
	}
	if file.defersRecords = p.store.LiveBytes() > 0 && !p.set.hasCatchUpMemory(memoryBytes); file.defersRecords {
		return kv.NewDeferringLoader(p.hashes), file
	}
	return kv.NewLoader(p.hashes, true), file
}

// receivedFile implements transfer.File.
type receivedFile struct {
	partition     *partition
	writer        *snapshotWriter
	defersRecords bool
	// usesReserve is set from shrinking the reserve until the receipt ends.
	usesReserve bool
}

func (f *receivedFile) returnReserve() {
	if f.usesReserve {
		f.usesReserve = false
		f.partition.set.node.resources.disk.reserveReceiptCount--
	}
}

func (f *receivedFile) WriteChunks(chunks [][]byte, isLast, isUrgent bool, visit func([]byte) error, done func(error)) {
	f.writer.isUrgent = isUrgent
	f.writer.writeChunks(chunks, isLast, visit, done)
}

func (f *receivedFile) Install(store *kv.Store) {
	p, file := f.partition, f.writer.file
	f.returnReserve()
	p.abortSnapshots()
	p.replaceStore(store, file, func() { p.copy.InstallSnapshot(file.position) })
	p.set.counters.SnapshotsInstalled++
	if !f.defersRecords {
		return
	}
	// The old records are free now. Each remaining TTL counts from now, which is after its owner read it.
	set, hashes, leaseTime := p.set, p.hashes, p.clock.read(p.set.host.Now())
	loadRecords := store.DeferRecords(func() (*kv.Store, error) {
		loaded, err := set.loadSnapshot(file.name, kv.NewLoader(hashes, true), leaseTime)
		return loaded.store, err
	})
	set.addSplitJob(splitJob{parent: p.id, children: []*partition{p}, moveRecords: loadRecords})
}

func (f *receivedFile) Abort() {
	f.returnReserve()
	f.writer.abort()
}
