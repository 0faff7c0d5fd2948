package kv

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// An owner drops a snapshot at its last page, after listSnapshotTimeout without a request, if it is the oldest of more
// than maxListSnapshotCount, or if its node has no memory for the records that it keeps.
const (
	listSnapshotTimeout  = 30 * time.Second
	maxListSnapshotCount = 4
)

// listSnapshot is the state at version of the keys above startAfter: the store's records up to that version, and those
// in replaced. startAfter is that of the last request, which can be repeated.
type listSnapshot struct {
	version    ids.Version
	startAfter []byte
	replaced   *records.Table
	deadline   time.Duration
}

// findListSnapshot returns the index of the snapshot for read, or -1. Several readers can have snapshots of one version.
// Each takes the most advanced that suits it, which leaves one for each of the others.
func (e *Evaluator) findListSnapshot(read *query) int {
	found := -1
	for index, snapshot := range e.listSnapshots {
		isSuitable := snapshot.version == read.snapshotVersion && bytes.Compare(snapshot.startAfter, read.startAfter) <= 0
		if isSuitable && (found < 0 || bytes.Compare(snapshot.startAfter, e.listSnapshots[found].startAfter) > 0) {
			found = index
		}
	}
	return found
}

// advance releases the records up to the key startAfter.
func (s *listSnapshot) advance(startAfter []byte) {
	s.startAfter = append(s.startAfter[:0], startAfter...)
	for slot := s.findReadRecord(); slot != records.NoSlot; slot = s.findReadRecord() {
		s.replaced.Remove(slot)
	}
}

func (s *listSnapshot) findReadRecord() records.Slot {
	for slot := range s.replaced.Ascend(records.Key{}) {
		if s.hasRead(records.DecodeKey(s.replaced.Get(slot)).Name) {
			return slot
		}
		break
	}
	return records.NoSlot
}

func (s *listSnapshot) hasRead(name []byte) bool { return bytes.Compare(name, s.startAfter) <= 0 }

// listSnapshot answers a LIST of api.ListKind_LIST_KIND_SNAPSHOT.
func (e *Evaluator) listSnapshot(read *query, response *api.Response) {
	index := e.findListSnapshot(read)
	if read.snapshotVersion == 0 {
		e.listSnapshots = slices.Delete(e.listSnapshots, 0, max(len(e.listSnapshots)+1-maxListSnapshotCount, 0))
		index = len(e.listSnapshots)
		e.listSnapshots = append(e.listSnapshots, &listSnapshot{version: e.store.version, replaced: records.NewTable()})
	} else if index < 0 {
		response.Status = api.Status_STATUS_HISTORY_LOST
		response.Message = fmt.Sprintf("the owner has no snapshot of version %d; it drops one that needs too much memory", read.snapshotVersion)
		return
	}
	snapshot := e.listSnapshots[index]
	snapshot.advance(read.startAfter)
	snapshot.deadline, response.Version = e.now+listSnapshotTimeout, uint64(snapshot.version)
	var record records.Record
	scanLength, pageBytes := 0, 0
	for encoded := range ascendBoth(e.store.table, snapshot.replaced, records.Key{Name: read.startAfter, Number: 1}) {
		if records.GetSpace(encoded) != records.SpaceUser {
			break
		}
		if response.HasMore = scanLength >= read.limit || pageBytes >= maxPageBytes; response.HasMore {
			response.NextStartAfter = record.Key.Name
			break
		}
		scanLength++
		if record.MustDecode(encoded); record.Version <= snapshot.version {
			e.store.table.VerifyValue(&record)
			snapshot.replaced.VerifyValue(&record)
			setResult(e.results.records.take(), &record)
			pageBytes += getRecordBytes(&record)
		}
	}
	response.Records = e.results.records.getAll()
	if !response.HasMore {
		e.listSnapshots = slices.Delete(e.listSnapshots, index, index+1)
	}
}

// ascendBoth yields the encoded records of both tables from first on, in key order. At equal keys replaced comes first.
func ascendBoth(current, replaced *records.Table, first records.Key) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		next, stop := iter.Pull(replaced.Ascend(first))
		defer stop()
		replacedSlot, hasReplaced := next()
		for slot := range current.Ascend(first) {
			key := records.DecodeKey(current.Get(slot))
			for ; hasReplaced && records.DecodeKey(replaced.Get(replacedSlot)).Compare(key) <= 0; replacedSlot, hasReplaced = next() {
				if !yield(replaced.Get(replacedSlot)) {
					return
				}
			}
			if !yield(current.Get(slot)) {
				return
			}
		}
		for hasReplaced && yield(replaced.Get(replacedSlot)) {
			replacedSlot, hasReplaced = next()
		}
	}
}

// saveForListSnapshots is called before the encoded record is replaced or removed.
func (e *Evaluator) saveForListSnapshots(encoded []byte) {
	if len(e.listSnapshots) == 0 || records.GetSpace(encoded) != records.SpaceUser {
		return
	}
	var record records.Record
	record.MustDecode(encoded)
	for _, snapshot := range e.listSnapshots {
		if record.Version <= snapshot.version && !snapshot.hasRead(record.Key.Name) {
			e.store.table.VerifyValue(&record)
			snapshot.replaced.Insert(encoded, records.NoDeadline)
		}
	}
}

func (e *Evaluator) expireListSnapshots() {
	e.listSnapshots = slices.DeleteFunc(e.listSnapshots, func(snapshot *listSnapshot) bool { return snapshot.deadline <= e.now })
}

// ListSnapshotBytes returns the memory that an owner keeps for the snapshots of LIST requests.
func (s *Store) ListSnapshotBytes() (memoryBytes int64) {
	if s.evaluator != nil {
		for _, snapshot := range s.evaluator.listSnapshots {
			memoryBytes += int64(snapshot.replaced.MemoryBytes())
		}
	}
	return memoryBytes
}

// DropListSnapshots lowers ListSnapshotBytes to 0. The further pages of those snapshots get STATUS_HISTORY_LOST.
func (s *Store) DropListSnapshots() {
	if s.evaluator != nil {
		s.evaluator.listSnapshots = nil
	}
}
