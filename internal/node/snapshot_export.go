package node

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/replication"
)

// An owner streams a snapshot to each LIST or NAMESPACE_READ of api.ListKind_LIST_KIND_SNAPSHOT. The records that writes replace
// meanwhile are sent first, and wait in a temporary file if the reader is slower. See journal/backup-stream.md.

const (
	// An owner drops an export at its last page, after exportTimeout without a request, if it is the oldest of more than
	// maxExportCount, or if its node has neither disk space nor memory for the replaced records.
	exportTimeout  = 30 * time.Second
	maxExportCount = 4
	// A page has about exportRecordBytes for each record of the request's limit, and at most maxExportPageBytes.
	exportRecordBytes  = 128
	maxExportPageBytes = 1 << 20
	// minSpilledBytes is the size of the replaced records from which they go to the file.
	minSpilledBytes   = 2 * maxExportPageBytes
	maxChunksPerWrite = 8
)

// snapshotExport is one reader's snapshot. It belongs to its partition's shard.
type snapshotExport struct {
	owner    *ownerState
	version  ids.Version
	cursor   *kv.Cursor
	deadline time.Duration
	// name is unique in the cluster. With pageNumber it forms the next_start_after of page, which is kept for a repetition.
	name       string
	pageNumber int
	page       []byte
	// file is nil until checkExports has seen the export, which also sets hasDiskSpace.
	file         *snapshotWriter
	hasDiskSpace bool
	// spilledCount counts the chunks that have gone to the file, and have not become a page. loaded is the first, or nil.
	spilledCount         int
	loaded               []byte
	isWriting, isReading bool
	// hasLastChunk is set once the cursor has returned all records, and their hash was right.
	hasLastChunk bool
}

func (x *snapshotExport) getToken(pageNumber int) []byte {
	return fmt.Appendf(nil, "%s/%d", x.name, pageNumber)
}

// answerExport sets response to the page that request asks for.
func (o *ownerState) answerExport(request *api.Request, response *api.Response) {
	x := o.findExport(request)
	if x == nil {
		response.Status = api.Status_STATUS_HISTORY_LOST
		response.Message = fmt.Sprintf("the owner has no snapshot of version %d; it drops one for which it has no room", request.AfterVersion)
		return
	}
	if x.pageNumber == 0 || bytes.Equal(request.StartAfter, x.getToken(x.pageNumber)) {
		x.advancePage(request.Limit)
	}
	x.deadline = o.partition.shard.host.Now() + exportTimeout
	response.Version, response.CommitVersion = uint64(x.version), uint64(o.partition.store.CommitVersion())
	response.Records = kv.DecodeRecords(x.page, request.Key)
	if response.HasMore = !x.hasLastChunk || x.spilledCount > 0; response.HasMore {
		response.NextStartAfter = x.getToken(x.pageNumber)
	} else {
		x.close()
	}
}

// findExport starts an export for a first page. It returns nil unless request asks for the next page, or the last one again.
func (o *ownerState) findExport(request *api.Request) *snapshotExport {
	if request.AfterVersion == 0 {
		if len(o.exports) == maxExportCount {
			o.exports[0].close()
		}
		o.exportCount++
		p := o.partition
		o.exports = append(o.exports, &snapshotExport{
			owner: o, version: p.store.CommitVersion(), cursor: p.store.NewRecordCursor(),
			name: fmt.Sprintf("%d/%d/%d", p.id, o.epoch, o.exportCount),
		})
		return o.exports[len(o.exports)-1]
	}
	for _, x := range o.exports {
		isNear := bytes.Equal(request.StartAfter, x.getToken(x.pageNumber)) || bytes.Equal(request.StartAfter, x.getToken(x.pageNumber-1))
		if isNear && uint64(x.version) == request.AfterVersion {
			return x
		}
	}
	return nil
}

// advancePage leaves the page empty if the remaining records have yet to be loaded.
func (x *snapshotExport) advancePage(limit uint32) {
	x.pageNumber, x.page = x.pageNumber+1, nil
	switch {
	case x.loaded != nil:
		x.page, x.loaded, x.spilledCount = x.loaded, nil, x.spilledCount-1
	case x.cursor.IsClosed():
	case limit == 0:
		x.page = x.readCursor(maxExportPageBytes)
	default:
		x.page = x.readCursor(int(min(uint64(limit)*exportRecordBytes, maxExportPageBytes)))
	}
}

func (x *snapshotExport) readCursor(maxBytes int) []byte {
	p := x.owner.partition
	chunk, isLast := x.cursor.Next(nil, maxBytes, p.clock.read(p.shard.host.Now()))
	x.hasLastChunk = p.checkCursor(p.shard.environment, x.cursor) && isLast
	return chunk
}

// submitJobs starts the write and the read that are due. The file's worker runs them in order.
func (x *snapshotExport) submitJobs() {
	endJob := func(isRunning *bool, err error) {
		if *isRunning = false; err != nil {
			x.close()
		}
		x.owner.partition.markDirty()
	}
	if !x.isWriting && x.hasDiskSpace && x.cursor.GetSavedBytes() >= minSpilledBytes {
		var chunks [][]byte
		for len(chunks) < maxChunksPerWrite && x.cursor.GetSavedBytes() >= minSpilledBytes {
			chunks = append(chunks, x.readCursor(maxExportPageBytes))
		}
		x.isWriting, x.spilledCount = true, x.spilledCount+len(chunks)
		x.file.writeChunks(chunks, false, func([]byte) error { return nil }, func(err error) { endJob(&x.isWriting, err) })
	}
	if !x.isReading && x.loaded == nil && x.spilledCount > 0 {
		x.isReading = true
		x.file.readChunk(func(chunk []byte, err error) {
			x.loaded = chunk
			endJob(&x.isReading, err)
		})
	}
}

func (x *snapshotExport) close() {
	x.cursor.Close()
	if x.file != nil {
		x.file.abort()
	}
	x.owner.exports = slices.DeleteFunc(x.owner.exports, func(other *snapshotExport) bool { return other == x })
}

// listExports returns those of all partitions.
func (s *partitionSet) listExports() (exports []*snapshotExport) {
	for _, p := range s.partitionList {
		if p.serving != nil {
			exports = append(exports, p.serving.exports...)
		}
	}
	return exports
}

// checkExports drops the exports that have timed out, and the largest if the others keep more than maxMemoryBytes.
// The rest may use their files while those have less than maxDiskBytes.
func (s *partitionSet) checkExports(now time.Duration, maxMemoryBytes, maxDiskBytes int64) {
	var largest *snapshotExport
	exports := s.listExports()
	for _, x := range exports {
		if x.file == nil {
			p := x.owner.partition
			x.file = p.newSnapshotWriter(p.shard.environment, replication.Position{}, host.QueueFiles)
		}
		maxMemoryBytes, maxDiskBytes = maxMemoryBytes-int64(x.cursor.GetSavedBytes()), maxDiskBytes-x.file.file.byteCount
		if largest == nil || x.cursor.GetSavedBytes() > largest.cursor.GetSavedBytes() {
			largest = x
		}
	}
	for _, x := range exports {
		if x.hasDiskSpace = maxDiskBytes > 0; now >= x.deadline || x == largest && maxMemoryBytes < 0 {
			x.close()
		} else if x.hasDiskSpace && x.cursor.GetSavedBytes() >= minSpilledBytes {
			x.owner.partition.markDirty()
		}
	}
}
