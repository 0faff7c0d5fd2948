package kv

import (
	"github.com/epochkv/epochkv/internal/kv/codec"
	"github.com/epochkv/epochkv/internal/kv/records"
)

// Prefetcher warms the processor's cache for a batch of requests or entries, which may concern different stores.
// It changes no result. No store may change between an Add method and Run.
type Prefetcher struct{ records.Prefetcher }

// AddKey schedules the record of a request's key.
func (p *Prefetcher) AddKey(store *Store, key []byte) {
	p.Add(store.table, (&records.Key{Name: key}).Hash())
}

// AddEntry schedules the record that entry writes first.
func (p *Prefetcher) AddEntry(store *Store, entry []byte) {
	reader := codec.NewReader(entry)
	if kind := effectKind(reader.ReadUint8()); kind == effectWrite || kind == effectWriteKeepingValue {
		reader.ReadUint8()
		encoded := reader.ReadBytes()
		if key := (records.Key{Name: records.PeekName(encoded)}); key.Name != nil {
			p.AddWrite(store.table, key.Hash(), len(encoded))
		}
	}
}
