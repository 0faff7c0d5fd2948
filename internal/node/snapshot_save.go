package node

import "github.com/epochkv/epochkv/internal/kv"

// snapshotSave is a snapshot on its way to the local disk, after which the copy needs no earlier log record.
type snapshotSave struct {
	partition *partition
	cursor    *kv.Cursor
	writer    *snapshotWriter
	// files replaces the partition's when the snapshot is durable.
	files partitionFiles
	chunk []byte
}

func (p *partition) startSave() {
	s := &p.node.storage
	index := p.store.AppliedIndex()
	p.copy.WriteEntries()
	s.save = &snapshotSave{
		partition: p, cursor: p.store.NewCursor(), writer: p.newSnapshotWriter(p.copy.Log().GetPosition(index)),
		files: partitionFiles{replayOffset: s.log.End(), pinnedOffset: unpinned},
	}
	p.copy.RewriteEntries(index)
	s.save.writeNextChunk()
}

func (s *snapshotSave) writeNextChunk() {
	p, n := s.partition, s.partition.node
	var isLast bool
	s.chunk, isLast = s.cursor.Next(s.chunk[:0], n.tuning.ChunkBytes, p.clock.read(n.host.Now()))
	s.writer.writeChunk(s.chunk, isLast, func(err error) {
		switch {
		case err != nil:
			n.storage.saveFailedAt = n.host.Now()
			s.abort()
		case isLast:
			s.complete()
		default:
			s.writeNextChunk()
		}
	})
}

func (s *snapshotSave) complete() {
	p := s.partition
	p.copy.WriteEntries()
	s.cursor.Close()
	p.node.storage.save = nil
	s.files.snapshot = s.writer.file
	p.setFiles(s.files, p.WriteState)
	p.node.counters.SnapshotsSaved++
}

func (s *snapshotSave) abort() {
	s.cursor.Close()
	s.writer.abort()
	s.partition.node.storage.save = nil
}

// abortSnapshots ends every snapshot of p that is being saved, sent or received.
func (p *partition) abortSnapshots() {
	if save := p.node.storage.save; save != nil && save.partition == p {
		save.abort()
	}
	p.node.transfers.endSends(func(send *snapshotSend) bool { return send.partition == p })
	p.node.transfers.abortReceipts(func(receipt *snapshotReceipt) bool { return receipt.partition == p })
}
