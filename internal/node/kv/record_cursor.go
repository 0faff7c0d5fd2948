package kv

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// NewRecordCursor returns a cursor over only the records. Its chunks are for DecodeRecords, in any order.
func (s *Store) NewRecordCursor() *Cursor {
	s.FinishSplit()
	cursor := &Cursor{store: s, version: s.version, contentHash: s.totals.hash, outcomePosition: s.version, verifiesRecords: true}
	s.cursors = append(s.cursors, cursor)
	return cursor
}

// GetSavedBytes returns the size of the items that the store has dropped, and that the next chunks return.
func (c *Cursor) GetSavedBytes() int { return c.saved.byteCount }

// DecodeRecords returns the users' records in a chunk from NewRecordCursor. If namespaceTag is not empty, it returns the
// stored records of that namespace instead, each with its key's Number as the token. They refer to chunk.
func DecodeRecords(chunk, namespaceTag []byte) (results []*api.Record) {
	for reader := codec.NewReader(chunk); reader.HasMore(); {
		switch kind := itemKind(reader.ReadUint8()); kind {
		case itemTrailer:
			return results
		case itemDatedRecord:
			reader.ReadUvarint()
		case itemRecord:
		default:
			panic(fmt.Sprintf("a record cursor has returned an item of kind %d", kind))
		}
		reader.ReadUvarint() // The remaining TTL
		var record records.Record
		switch record.MustDecode(reader.ReadBytes()); {
		case record.Key.Space == records.SpaceUser && len(namespaceTag) == 0:
			results = append(results, &api.Record{})
			setResult(results[len(results)-1], &record)
		case record.Key.Space == records.SpaceNamespace && mvcc.HasTag(record.Key.Name, namespaceTag):
			results = append(results, &api.Record{Key: record.Key.Name, Token: record.Key.Number, Version: uint64(record.Version), Value: record.Value})
		}
	}
	return results
}
