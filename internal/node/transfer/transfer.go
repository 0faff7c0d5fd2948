// Package transfer sends snapshots from a node's memory to its peers, and receives theirs. It decides which transfers
// run, and paces, repairs and ends them. It has no I/O, goroutines or clock: all calls come from the node's own strand.
package transfer

import (
	"hash/crc32"
	"log/slog"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxUrgentCount bounds the urgent transfers that a node sends, and those that it receives, in addition to the others.
	// A transfer is urgent if its partition cannot commit without it.
	maxUrgentCount = host.TransferQueueCount
	// chunkWindowCount is the number of chunks of one transfer that may be unacknowledged.
	chunkWindowCount = 8
	// chunkTimeout is the time without an acknowledgement after which a chunk is sent again.
	chunkTimeout = 250 * time.Millisecond
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Node is what transfers need from their storage node.
type Node interface {
	Now() time.Duration
	GetLogger() *slog.Logger
	// CountPartitions and GetPartition list the partitions in a stable order.
	CountPartitions() int
	GetPartition(index int) Partition
	// HasMemory reports whether the node has room for a further transfer of byteCount bytes.
	HasMemory(byteCount int64) bool
	IsReachable(peer ids.Node) bool
	GetBackground() replication.Background
	GetIncarnation(peer ids.Node) ids.Incarnation
	GetPeerName(peer ids.Node) string
	SendChunk(peer ids.Node, chunk *wire.SnapshotChunk)
	SendReply(peer ids.Node, reply *wire.SnapshotReply)
	// CountSentBytes is called once for each chunk, however often it is sent.
	CountSentBytes(byteCount int)
}

// Partition is the node's copy of one partition. The values for one partition are equal.
type Partition interface {
	GetCopy() *replication.Copy
	GetStore() *kv.Store
	// OpenSnapshot returns a cursor on the store, and the fields of its chunks that describe the copy.
	OpenSnapshot() (*kv.Cursor, *wire.SnapshotChunk)
	// CheckCursor stops the node if cursor has met a corrupt record.
	CheckCursor(cursor *kv.Cursor) (isIntact bool)
	// CreateSnapshot returns the loader and the file for a received snapshot, whose records take memoryBytes.
	// The file's jobs run on queue.
	CreateSnapshot(position replication.Position, memoryBytes int64, queue host.Queue) (*kv.Loader, File)
	ReadLeaseClock(now time.Duration) time.Duration
	// MarkDirty makes the node flush the copy.
	MarkDirty()
}

// File is the file of a snapshot that is being received.
type File interface {
	// WriteChunks passes each chunk to visit on a disk worker, and stores it. If isLast is set, it makes the file durable.
	// It calls done unless Abort is called first.
	WriteChunks(chunks [][]byte, isLast, isUrgent bool, visit func([]byte) error, done func(error))
	// Install replaces the partition's store and files.
	Install(store *kv.Store)
	Abort()
}

// bufferStack keeps the buffers of a transfer's chunks for reuse.
type bufferStack [][]byte

// popBuffer returns an empty buffer, which is nil if the stack has none.
func (s *bufferStack) popBuffer() (buffer []byte) {
	if last := len(*s) - 1; last >= 0 {
		buffer, *s = (*s)[last][:0], (*s)[:last]
	}
	return buffer
}
