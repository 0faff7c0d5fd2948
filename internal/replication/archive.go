package replication

import (
	"slices"
	"sort"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// readerTimeout is the time without use after which an ArchiveReader is closed.
const readerTimeout = time.Second

// archive describes the committed entries that TrimLog has removed from memory, although a follower may need them.
// The Storage still has them on disk. See journal/lagging-survivor.md.
type archive struct {
	// epochEnds is empty, or holds the position before the first entry, and then the last position of each epoch.
	// It ends with the base of the log in memory.
	epochEnds []Position
	byteCount int
	readers   []*ArchiveReader
}

// add extends the archive by the entries of log up to last.
func (a *archive) add(log *Log, last ids.LogIndex) {
	a.byteCount += log.CountBytes(log.base.Index, last)
	if len(a.epochEnds) == 0 {
		a.epochEnds = append(a.epochEnds, log.base)
	}
	for end := log.base.Index; end < last; {
		first := log.GetPosition(end + 1)
		end += ids.LogIndex(sort.Search(int(last-end), func(count int) bool {
			return log.GetPosition(first.Index+ids.LogIndex(count)).Epoch != first.Epoch
		}))
		if count := len(a.epochEnds); count > 1 && a.epochEnds[count-1].Epoch == first.Epoch {
			a.epochEnds = a.epochEnds[:count-1]
		}
		a.epochEnds = append(a.epochEnds, Position{first.Epoch, end})
	}
}

func (a *archive) clone() archive {
	return archive{epochEnds: slices.Clone(a.epochEnds), byteCount: a.byteCount}
}

func (a *archive) findReader(node ids.Node) *ArchiveReader {
	for _, reader := range a.readers {
		if reader.Node == node {
			return reader
		}
	}
	return nil
}

// ArchiveReader holds the archived entries that have been loaded for one peer, until that peer has stored them.
type ArchiveReader struct {
	Node ids.Node
	// NextOffset belongs to the Storage: it has passed all earlier records to LoadRecord. It starts at 0.
	NextOffset uint64
	log        Log
	usedAt     time.Duration
}

// TrimLog moves the oldest quarter of the applied entries from memory to the archive.
// It drops an archive that exceeds maxArchiveBytes.
func (c *Copy) TrimLog(appliedIndex ids.LogIndex, maxArchiveBytes int) {
	base := c.log.base.Index
	last := base + (min(appliedIndex, c.writtenIndex)-base+3)/4
	c.archive.add(&c.log, last)
	c.log.releaseThrough(last)
	if c.archive.byteCount > maxArchiveBytes {
		c.DropArchive()
	}
}

// DropArchive forgets the archived entries. A follower that lacks one then needs a snapshot.
func (c *Copy) DropArchive() { c.archive = archive{} }

// GetArchiveBase returns the index after which every entry is in the archive or in memory.
func (c *Copy) GetArchiveBase() ids.LogIndex {
	if len(c.archive.epochEnds) == 0 {
		return c.log.base.Index
	}
	return c.archive.epochEnds[0].Index
}

// getPosition returns the position at index, which is between GetArchiveBase and the last entry.
func (c *Copy) getPosition(index ids.LogIndex) Position {
	if index >= c.log.base.Index {
		return c.log.GetPosition(index)
	}
	ends := c.archive.epochEnds
	return Position{ends[sort.Search(len(ends), func(i int) bool { return ends[i].Index >= index })].Epoch, index}
}

// readEntries is Log.getEntries for a message to node. after is at least GetArchiveBase.
// It returns no entries while the next one is yet to be loaded from the archive.
func (c *Copy) readEntries(node ids.Node, after, limit ids.LogIndex, maxBytes int) ([]byte, ids.LogIndex) {
	if after >= c.log.base.Index {
		return c.log.getEntries(after, limit, maxBytes)
	}
	reader := c.archive.findReader(node)
	if reader == nil {
		reader = &ArchiveReader{Node: node, log: newLog(c.getPosition(after), c.config)}
		c.archive.readers = append(c.archive.readers, reader)
	} else if position := c.getPosition(after); !reader.log.Contains(position) {
		reader.log, reader.NextOffset = newLog(position, c.config), 0
	}
	reader.usedAt = c.config.Peers.Now()
	return reader.log.getEntries(after, min(limit, reader.log.LastIndex()), maxBytes)
}

// countBytes returns the size of the entries in (after, last] that are in memory or loaded for node.
func (c *Copy) countBytes(node ids.Node, after, last ids.LogIndex) int {
	byteCount := c.log.CountBytes(after, last)
	if reader := c.archive.findReader(node); reader != nil {
		byteCount += reader.log.CountBytes(min(after, reader.LastIndex()), min(last, reader.LastIndex()))
	}
	return byteCount
}

// releaseLoadedEntries frees the entries up to index that were loaded for node.
func (c *Copy) releaseLoadedEntries(node ids.Node, index ids.LogIndex) {
	if reader := c.archive.findReader(node); reader != nil && index > reader.log.base.Index && reader.Bytes() > 0 {
		reader.log.releaseThrough(min(index, reader.LastIndex()))
		reader.usedAt = c.config.Peers.Now()
	}
}

// ListArchiveReaders closes the readers that have timed out, and returns the others.
func (c *Copy) ListArchiveReaders() []*ArchiveReader {
	c.archive.readers = slices.DeleteFunc(c.archive.readers, func(reader *ArchiveReader) bool {
		return c.config.Peers.Now()-reader.usedAt >= readerTimeout
	})
	return c.archive.readers
}

// LastIndex returns the index after which the reader needs entries, up to the base of the log in memory.
func (r *ArchiveReader) LastIndex() ids.LogIndex { return r.log.LastIndex() }

// Bytes returns the size of the loaded entries.
func (r *ArchiveReader) Bytes() int { return r.log.Bytes() }

// LoadRecord gives reader its next entries, if a record that WriteEntries logged has them.
// The disk also holds entries that were truncated later. Their epochs differ from those of the committed ones.
func (c *Copy) LoadRecord(reader *ArchiveReader, record *wire.Append) error {
	if err := validateEntries(record.Entries); err != nil {
		return err
	}
	previous, entries := skipEntries(getPrevious(record), record.Entries, reader.LastIndex())
	if previous != reader.log.Last() {
		return nil
	}
	byteCount := 0
	for index := previous.Index + 1; index <= c.log.base.Index && byteCount < len(entries); index++ {
		epoch, size := decodeEntry(entries[byteCount:])
		if epoch != c.getPosition(index).Epoch {
			break
		}
		byteCount += size
	}
	reader.log.appendEncoded(entries[:byteCount])
	c.config.Counters.ArchiveBytesLoaded += uint64(byteCount)
	return nil
}
