package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
)

const eventLogCount = 3

// getLogs returns the event logs in the order of their indexes in a snapshot.
func (h *history) getLogs() [eventLogCount]*eventLog {
	return [...]*eventLog{&h.changes, &h.renewals, &h.endedLeases}
}

// historyCursor emits a history's events up to version. It saves no copies: if the store drops an event that the cursor
// has yet to reach, the snapshot gets a higher floor, as the store has.
type historyCursor struct {
	version ids.Version
	// unreadLogCount is the number of logs that have not been emitted completely. The last of them is in progress.
	unreadLogCount int
	// hasFloor is set once that log's floor has been emitted.
	hasFloor bool
	// blockNumber is the index of its next block plus its droppedCount, and blockOffset that of the block's next event.
	blockNumber, blockOffset int
	isSkipped                bool
}

// SkipHistory omits the events that the cursor has not emitted yet. The snapshot's floors rise accordingly.
func (c *Cursor) SkipHistory() { c.history.isSkipped = true }

// appendItems appends items of source to chunk, until it reaches maxBytes or none remains.
func (c *historyCursor) appendItems(chunk []byte, source *history, maxBytes int) []byte {
	for c.unreadLogCount > 0 && len(chunk) < maxBytes {
		logIndex := c.unreadLogCount - 1
		log := source.getLogs()[logIndex]
		blockIndex := c.blockNumber - log.droppedCount
		switch {
		case c.isSkipped:
			if c.hasFloor {
				chunk = appendHistoryFloor(chunk, logIndex, c.version)
			}
			c.finishLog()
		case !c.hasFloor || blockIndex < 0 || log.floor > c.version:
			floor := c.seekOldestBlock(log, source.budgetBytes)
			chunk = appendHistoryFloor(chunk, logIndex, min(floor, c.version))
			if floor >= c.version {
				c.finishLog()
			}
		case blockIndex == log.blocks.Len():
			c.finishLog()
		case c.blockOffset == len(log.blocks.At(blockIndex).data):
			c.blockNumber, c.blockOffset = c.blockNumber+1, 0
		default:
			event, _ := decodeEvent(log.blocks.At(blockIndex).data[c.blockOffset:])
			c.blockOffset += eventHeaderBytes + len(event.encoded)
			if event.version > c.version {
				c.finishLog()
			} else {
				chunk = binary.AppendUvarint(append(chunk, byte(itemEvent), byte(logIndex)), uint64(event.version))
				chunk = codec.AppendBytes(append(chunk, byte(event.kind)), event.encoded)
			}
		}
	}
	return chunk
}

func appendHistoryFloor(chunk []byte, logIndex int, floor ids.Version) []byte {
	return binary.AppendUvarint(append(chunk, byte(itemHistoryFloor), byte(logIndex)), uint64(floor))
}

func (c *historyCursor) finishLog() { c.unreadLogCount, c.hasFloor = c.unreadLogCount-1, false }

// seekOldestBlock skips the blocks by which log exceeds budgetBytes for the moment, and returns the floor of the rest.
func (c *historyCursor) seekOldestBlock(log *eventLog, budgetBytes int) ids.Version {
	floor, blockIndex := log.floor, 0
	for totalBytes := log.totalBytes; totalBytes > budgetBytes; blockIndex++ {
		block := log.blocks.At(blockIndex)
		floor, totalBytes = block.lastVersion, totalBytes-cap(block.data)
	}
	c.hasFloor, c.blockNumber, c.blockOffset = true, log.droppedCount+blockIndex, 0
	return floor
}

// addHistoryItem loads an itemHistoryFloor or an itemEvent.
func (l *Loader) addHistoryItem(kind itemKind, reader *codec.Reader) error {
	logIndex, version := reader.ReadUint8(), ids.Version(reader.ReadUvarint())
	if logIndex >= eventLogCount || version > l.store.version {
		return fmt.Errorf("event log %d has no version %d in a snapshot at version %d", logIndex, version, l.store.version)
	}
	log := l.store.history.getLogs()[logIndex]
	if kind == itemHistoryFloor {
		*log = eventLog{floor: version}
		return nil
	}
	event := storedEvent{version: version, kind: api.EventType(reader.ReadUint8()), encoded: reader.ReadBytes()}
	var record records.Record
	if err := record.Decode(event.encoded); err != nil {
		return err
	}
	if minVersion := max(log.getLastVersion(), 1); version < minVersion {
		return fmt.Errorf("event at version %d, expected at least %d", version, minVersion)
	}
	if l.store.keepsHash(routing.HashKey(record.Key.Name)) {
		log.add(event, 0)
	}
	return nil
}
