package node

import (
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

// archiveScan reads the entries that peers need, and that are no longer in memory, from the write-ahead log.
// The records of all partitions are interleaved there, so they share each read. See journal/lagging-survivor.md.
type archiveScan struct {
	// buffer is nil while no copy has a reader.
	buffer    *wal.ReadBuffer
	isReading bool
}

// archiveRequest is a reader that needs the records from offset on.
type archiveRequest struct {
	partition *partition
	reader    *replication.ArchiveReader
	offset    wal.Offset
}

// listArchiveRequests also returns the size of the loaded entries that each peer has yet to store.
// It drops the archives whose records the write-ahead log no longer has.
func (s *partitionSet) listArchiveRequests() (requests []archiveRequest, loadedBytes map[ids.Node]int) {
	for _, p := range s.partitionList {
		firstIndex := len(requests)
		for _, reader := range p.copy.ListArchiveReaders() {
			if loadedBytes == nil {
				loadedBytes = map[ids.Node]int{}
			}
			loadedBytes[reader.Node] += reader.Bytes()
			if reader.LastIndex() == p.copy.Log().Base().Index {
				continue
			}
			offset, _ := p.locateEntries(reader.LastIndex())
			offset = max(offset, wal.Offset(reader.NextOffset))
			if offset < s.log.Start() || offset == s.log.End() {
				p.copy.DropArchive()
				requests = requests[:firstIndex]
				break
			}
			requests = append(requests, archiveRequest{p, reader, offset})
		}
	}
	return requests, loadedBytes
}

// scanArchive reads the oldest segment that is needed by a peer with less than half a segment of loaded entries.
func (s *partitionSet) scanArchive() {
	scan, log := &s.archiveScan, s.log
	if scan.isReading {
		return
	}
	requests, loadedBytes := s.listArchiveRequests()
	if len(loadedBytes) == 0 {
		scan.buffer = nil
	}
	start := log.Durable()
	for _, request := range requests {
		if s.canLoadMore(loadedBytes[request.reader.Node]) {
			start = min(start, request.offset)
		}
	}
	if start == log.Durable() {
		return
	}
	if scan.buffer == nil {
		scan.buffer = &wal.ReadBuffer{}
	}
	scan.isReading = true
	log.Read(s.host, scan.buffer, start, func(records []wal.Record, end wal.Offset, err error) {
		scan.isReading = false
		s.finishArchiveRead(records, start, end, err)
		s.scanArchive()
	})
}

func (s *partitionSet) canLoadMore(loadedBytes int) bool {
	return int64(loadedBytes) < s.tuning.SegmentBytes/2
}

// finishArchiveRead passes the records in [start, end) to the readers that need them.
func (s *partitionSet) finishArchiveRead(records []wal.Record, start, end wal.Offset, err error) {
	requests, loadedBytes := s.listArchiveRequests()
	requests = slices.DeleteFunc(requests, func(request archiveRequest) bool {
		return request.offset < start || request.offset >= end || !s.canLoadMore(loadedBytes[request.reader.Node])
	})
	if err == nil {
		err = loadRecords(records, requests)
	}
	if err != nil && start >= s.log.Start() {
		s.logger.Warn("cannot read the log for a lagging copy, which gets a snapshot instead", "error", err)
	}
	for _, request := range requests {
		// A reader that has reached the log in memory needs this segment again if that log is trimmed further.
		if request.reader.LastIndex() < request.partition.copy.Log().Base().Index {
			request.reader.NextOffset = uint64(end)
		}
		request.partition.markDirty()
		s.sender.NoteProgress(request.reader.Node)
		if err != nil {
			request.partition.copy.DropArchive()
		}
	}
}

// loadRecords gives each reader the records of its partition and of that partition's ancestors.
func loadRecords(records []wal.Record, requests []archiveRequest) error {
	receivers := map[routing.Partition][]archiveRequest{}
	for _, request := range requests {
		for id := request.partition.id; id != 0; id = id.Parent() {
			receivers[id] = append(receivers[id], request)
		}
	}
	var entries wire.Append
	for _, record := range records {
		entries.Reset()
		if err := decodeRecord(record, &wire.LogRecord{Entries: &entries}); err != nil {
			return err
		}
		for _, request := range receivers[routing.Partition(entries.Partition)] {
			if err := request.partition.copy.LoadRecord(request.reader, &entries); err != nil {
				return err
			}
		}
	}
	return nil
}
