package controller

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

// write is one unit of the store's queue. Writes complete in order, so an empty one is a barrier.
type write struct {
	// snapshot, if set, replaces all entries. It precedes entries.
	snapshot  *wire.ControllerSnapshot
	entries   []*raftpb.Entry
	hardState *raftpb.HardState
	// discardsEntries forces a record that voids the entries of an earlier group.
	discardsEntries bool
	// savesState forces a record, for a caller that has changed store.state.
	savesState bool
	onDurable  func()

	enqueuedAt time.Duration
	// end and sequence are the log's end and last record once the write is appended.
	end      wal.Offset
	sequence uint64
}

// entryOffset locates an entry's record in the log.
type entryOffset struct {
	index  uint64
	offset wal.Offset
}

// store makes a member's Raft state durable, in a write-ahead log and one snapshot file.
type store struct {
	host      host.Host
	fs        vfs.FS
	marker    restartmarker.Marker
	log       *wal.Log
	onFailure func(error)
	// memory holds the durable entries, and no snapshot data.
	memory *raft.MemoryStorage
	// state is what the next record holds.
	state *wire.ControllerState
	// waiting writes follow a snapshot whose file is not yet durable. appended writes are in the log's buffer or in flight.
	waiting, appended []*write
	// entryOffsets has an element for each record whose entry follows the snapshot.
	entryOffsets      []entryOffset
	lastRecordOffset  wal.Offset
	isWritingSnapshot bool
	// enqueuedAt is the time of the last write with an entry.
	enqueuedAt time.Duration
}

func (s *store) enqueue(w *write) {
	w.enqueuedAt = s.host.Now()
	if len(w.entries) > 0 {
		s.enqueuedAt = w.enqueuedAt
	}
	s.waiting = append(s.waiting, w)
	s.appendWaiting()
}

// saveState makes s.state durable.
func (s *store) saveState() { s.enqueue(&write{savesState: true}) }

func (s *store) appendWaiting() {
	for len(s.waiting) > 0 {
		w := s.waiting[0]
		if w.snapshot != nil && w.snapshot.Position.Index > s.state.SnapshotIndex {
			if !s.isWritingSnapshot {
				s.writeSnapshot(w.snapshot, func() {})
			}
			return
		}
		s.appendWrite(w)
		s.waiting, s.appended = s.waiting[1:], append(s.appended, w)
	}
}

// appendWrite appends one record per entry. A crash can keep any prefix of them, so none has a commit index above its entry.
func (s *store) appendWrite(w *write) {
	commitIndex, needsRecord := s.state.CommitIndex, w.savesState
	if hardState := w.hardState; hardState != nil {
		needsRecord = needsRecord || hardState.GetTerm() != s.state.Term || hardState.GetVote() != s.state.Vote
		s.state.Term, s.state.Vote, commitIndex = hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit()
	}
	if w.snapshot != nil {
		s.state.CommitIndex, s.entryOffsets = w.snapshot.Position.Index, nil
		s.appendRecord(&wire.ControllerRecord{DiscardsEntries: true})
	}
	if w.discardsEntries {
		s.appendRecord(&wire.ControllerRecord{DiscardsEntries: true})
	}
	for _, entry := range w.entries {
		s.state.CommitIndex = min(commitIndex, entry.GetIndex())
		s.entryOffsets = append(s.entryOffsets, entryOffset{index: entry.GetIndex(), offset: s.log.End()})
		s.appendRecord(&wire.ControllerRecord{Entry: &wire.ControllerEntry{
			Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.GetData(),
		}})
	}
	s.state.CommitIndex = commitIndex
	if needsRecord && len(w.entries) == 0 {
		s.appendRecord(&wire.ControllerRecord{})
	}
	w.end, w.sequence = s.log.End(), s.state.Sequence
}

func (s *store) appendRecord(record *wire.ControllerRecord) {
	s.state.Sequence++
	record.State, s.lastRecordOffset = s.state, s.log.End()
	s.log.Append(record)
}

// completeWrites calls onDurable of each write that is durable, and reports whether there was one.
func (s *store) completeWrites() (hasCompleted bool) {
	for len(s.appended) > 0 && s.appended[0].end <= s.log.Durable() {
		w := s.appended[0]
		s.appended[0], s.appended, hasCompleted = nil, s.appended[1:], true
		s.marker.Store(restartmarker.Value{Incarnation: s.state.Incarnation, Offset: w.sequence})
		if w.snapshot != nil {
			s.resetMemory(w.snapshot.Position)
		}
		assertSuccess(s.memory.Append(w.entries))
		if w.onDurable != nil {
			w.onDurable()
		}
	}
	return hasCompleted
}

// flush starts writing the appended records. The host's next call to Flush after that write completes them.
func (s *store) flush() { s.log.Flush(s.host, func() {}) }

// releaseRecords frees the records that the snapshot and the latest state have made redundant.
func (s *store) releaseRecords() {
	snapshotIndex := s.state.SnapshotIndex
	s.entryOffsets = slices.DeleteFunc(s.entryOffsets, func(entry entryOffset) bool { return entry.index <= snapshotIndex })
	before := s.lastRecordOffset
	if len(s.entryOffsets) > 0 {
		before = s.entryOffsets[0].offset
	}
	s.enqueue(&write{savesState: true, onDurable: func() { s.log.Release(before) }})
}

func (s *store) resetMemory(position *wire.RaftPosition) {
	metadata := &raftpb.SnapshotMetadata{Term: new(position.Term), Index: new(position.Index)}
	assertSuccess(s.memory.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
}

func (s *store) fail(err error) {
	s.marker.Delete()
	s.onFailure(err)
}

func (s *store) isIdle() bool { return s.getPendingCount() == 0 && !s.isWritingSnapshot }

// forgetGroup makes the idle store like that of an empty directory. The disk changes only with the next record.
func (s *store) forgetGroup() {
	s.state = &wire.ControllerState{Incarnation: s.state.Incarnation, Sequence: s.state.Sequence, IsRecovering: true}
	s.memory = raft.NewMemoryStorage()
	s.loadEntries(nil, nil)
}

func (s *store) getPendingCount() int { return len(s.waiting) + len(s.appended) }

// getOldestWriteAge returns how long the oldest incomplete write has waited, or 0.
func (s *store) getOldestWriteAge() time.Duration {
	for _, queue := range [][]*write{s.appended, s.waiting} {
		if len(queue) > 0 {
			return s.host.Now() - queue[0].enqueuedAt
		}
	}
	return 0
}

// getLastPosition returns the position of the last durable entry.
func (s *store) getLastPosition() *wire.RaftPosition {
	index := mustSucceed(s.memory.LastIndex())
	return &wire.RaftPosition{Term: mustSucceed(s.memory.Term(index)), Index: index}
}

// getEntriesAfter returns the durable entries above index, which is at least the last compacted index.
func (s *store) getEntriesAfter(index uint64) []*raftpb.Entry {
	lastIndex := mustSucceed(s.memory.LastIndex())
	if index >= lastIndex {
		return nil
	}
	return mustSucceed(s.memory.Entries(index+1, lastIndex+1, ^uint64(0)))
}
