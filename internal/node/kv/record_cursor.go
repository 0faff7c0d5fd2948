package kv

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// NewRecordCursor returns a cursor over only the records. Its chunks are for DecodeUserRecords, in any order.
func (s *Store) NewRecordCursor() *Cursor {
	s.FinishSplit()
	cursor := &Cursor{store: s, version: s.version, contentHash: s.totals.hash, outcomePosition: s.version, verifiesRecords: true}
	s.cursors = append(s.cursors, cursor)
	return cursor
}

// GetSavedBytes returns the size of the items that the store has dropped, and that the next chunks return.
func (c *Cursor) GetSavedBytes() int { return c.saved.byteCount }

// DecodeUserRecords returns the users' records in a chunk from NewRecordCursor. They refer to chunk.
func DecodeUserRecords(chunk []byte) (results []*api.Record) {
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
		if encoded := reader.ReadBytes(); records.GetSpace(encoded) == records.SpaceUser {
			var record records.Record
			record.MustDecode(encoded)
			results = append(results, &api.Record{})
			setResult(results[len(results)-1], &record)
		}
	}
	return results
}
