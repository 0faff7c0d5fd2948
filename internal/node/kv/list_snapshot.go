package kv

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// An owner drops a snapshot at its last page, after listSnapshotTimeout without a request, if it is the oldest of more
// than maxListSnapshotCount, or if it would grow at the quota.
const (
	listSnapshotTimeout  = 30 * time.Second
	maxListSnapshotCount = 4
)

// listSnapshot is the state of the keys at version: the store's records up to that version, and those in replaced.
type listSnapshot struct {
	version  ids.Version
	replaced *records.Table
	deadline time.Duration
}

// listSnapshot answers a LIST of api.ListKind_LIST_KIND_SNAPSHOT.
func (e *Evaluator) listSnapshot(read *query, response *api.Response) {
	index := slices.IndexFunc(e.listSnapshots, func(other *listSnapshot) bool { return other.version == read.snapshotVersion })
	if read.snapshotVersion == 0 {
		e.listSnapshots = slices.Delete(e.listSnapshots, 0, max(len(e.listSnapshots)+1-maxListSnapshotCount, 0))
		index = len(e.listSnapshots)
		e.listSnapshots = append(e.listSnapshots, &listSnapshot{version: e.store.version, replaced: records.NewTable()})
	} else if index < 0 {
		response.Status = api.Status_STATUS_HISTORY_LOST
		response.Message = fmt.Sprintf("the owner has no snapshot of version %d; it keeps none at its quota", read.snapshotVersion)
		return
	}
	snapshot := e.listSnapshots[index]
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
	e.listSnapshots = slices.DeleteFunc(e.listSnapshots, func(snapshot *listSnapshot) bool {
		isNeeded := record.Version <= snapshot.version
		if isNeeded && e.mayGrow {
			e.store.table.VerifyValue(&record)
			snapshot.replaced.Insert(encoded, records.NoDeadline)
		}
		return isNeeded && !e.mayGrow
	})
}

func (e *Evaluator) expireListSnapshots() {
	e.listSnapshots = slices.DeleteFunc(e.listSnapshots, func(snapshot *listSnapshot) bool { return snapshot.deadline <= e.now })
}

// getListSnapshotBytes returns 0 for a nil evaluator.
func (e *Evaluator) getListSnapshotBytes() (memoryBytes int) {
	if e != nil {
		for _, snapshot := range e.listSnapshots {
			memoryBytes += snapshot.replaced.MemoryBytes()
		}
	}
	return memoryBytes
}
