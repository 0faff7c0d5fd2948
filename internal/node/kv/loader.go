package kv

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
)

// Loader builds a Store from a Cursor's chunks.
type Loader struct {
	store             *Store
	keepsRemainingTTL bool
	hasHeader         bool
	hasTrailer        bool
	// skippedHash is the sum of the hashes of the items outside the store's range.
	skippedHash        uint64
	lastOutcomeVersion ids.Version
	reserveEnd         uint64
	// skipsRecords makes the loader check and count the records, but not store them.
	skipsRecords bool
	err          error
}

// NewLoader returns a loader for a snapshot whose range includes hashes. It drops everything outside hashes.
// If keepsRemainingTTL is false, as it must be for a snapshot from an earlier process, each lease starts a full TTL.
func NewLoader(hashes routing.Range, keepsRemainingTTL bool) *Loader {
	return &Loader{store: New(hashes), keepsRemainingTTL: keepsRemainingTTL}
}

// NewDeferringLoader returns a loader that takes no memory for records. Its store needs DeferRecords.
func NewDeferringLoader(hashes routing.Range) *Loader {
	return &Loader{store: New(hashes), skipsRecords: true}
}

// DeferRecords leaves the records of a store from NewDeferringLoader to loadRecords, as BeginSplit does to moveRecords.
// load must return the store of an ordinary Loader for the same snapshot.
func (s *Store) DeferRecords(load func() (*Store, error)) (loadRecords func()) {
	hash, reserveBytes := s.getContentHash(), s.getRemainingReserve()
	getPart := sync.OnceValue(func() recordPart {
		loaded, err := load()
		if err != nil {
			return recordPart{err: err}
		}
		if actual := loaded.getContentHash(); actual != hash {
			return recordPart{err: newContentHashError(actual, hash)}
		}
		return recordPart{table: loaded.table, totals: loaded.totals}
	})
	s.split = unfinishedSplit{getPart, s.LiveBytes() + int64(s.RecordCount()*records.OverheadBytes), reserveBytes}
	return func() { getPart() }
}

// RecordMemoryBytes returns that of the store so far.
func (l *Loader) RecordMemoryBytes() int64 { return l.store.RecordMemoryBytes() }

// Add loads the next chunk, and does not retain it. After an error, every later call returns that error.
func (l *Loader) Add(chunk []byte, now time.Duration) error {
	for reader := codec.NewReader(chunk); reader.HasMore() && l.err == nil; {
		kind := itemKind(reader.ReadUint8())
		err := l.addItem(kind, &reader, now)
		if reader.HasFailed() {
			err = errors.New("truncated")
		}
		if err != nil {
			l.err = fmt.Errorf("snapshot item of kind %d: %w", kind, err)
		}
	}
	return l.err
}

// Finish returns the store, or an error if the snapshot is incomplete.
func (l *Loader) Finish() (*Store, error) {
	if l.err != nil {
		return nil, l.err
	}
	if !l.hasTrailer {
		return nil, fmt.Errorf("snapshot ends after %d records, without its trailer", l.store.table.Len())
	}
	store := l.store
	l.Close()
	return store, nil
}

// Close releases what the loader holds. It does not affect a store that Finish has returned.
func (l *Loader) Close() { *l = Loader{err: errors.New("snapshot loader is closed")} }

func (l *Loader) addItem(kind itemKind, reader *codec.Reader, now time.Duration) error {
	if l.hasTrailer || l.hasHeader == (kind == itemHeader) {
		return errors.New("out of order")
	}
	switch kind {
	case itemHeader:
		return l.addHeader(reader)
	case itemOutcome:
		return l.addOutcome(reader, now)
	case itemRecord:
		return l.addRecord(reader, 0, now)
	case itemDatedRecord:
		return l.addRecord(reader, records.StartTime(reader.ReadUvarint()), now)
	case itemHistoryFloor, itemEvent:
		return l.addHistoryItem(kind, reader)
	case itemLeaseDelay:
		l.store.leaseDelay.extend(reader.ReadUvarint(), now)
		return nil
	case itemLeaseDelaySuspension:
		l.store.leaseDelay.isSuspended = true
		return nil
	case itemLossVersion:
		l.store.lossVersion = ids.Version(reader.ReadUvarint())
		return nil
	case itemReserve:
		l.reserveEnd = reader.ReadUvarint()
		return nil
	case itemTrailer:
		l.hasTrailer = true
		l.store.applyReserve(l.reserveEnd)
		if expected, actual := reader.ReadUint64(), l.store.getContentHash()+l.skippedHash; actual != expected {
			return newContentHashError(actual, expected)
		}
		return nil
	default:
		return errors.New("unknown kind")
	}
}

func (l *Loader) addHeader(reader *codec.Reader) error {
	format := reader.ReadUvarint()
	if format < firstSnapshotFormat || format > snapshotFormat {
		return fmt.Errorf("format %d is not supported, expected %d to %d", format, firstSnapshotFormat, snapshotFormat)
	}
	hashes := routing.Range{First: reader.ReadUvarint(), Last: reader.ReadUvarint()}
	if !hashes.Contains(l.store.hashes.First) || !hashes.Contains(l.store.hashes.Last) {
		return fmt.Errorf("range %x does not include range %x", hashes, l.store.hashes)
	}
	l.store.progress = progress{
		index:         ids.LogIndex(reader.ReadUvarint()),
		version:       ids.Version(reader.ReadUvarint()),
		evictionPoint: ids.Version(reader.ReadUvarint()),
		jumpVersion:   ids.Version(reader.ReadUvarint()),
	}
	l.store.retentionFloor = l.store.version
	if format > firstSnapshotFormat {
		l.store.retentionFloor = ids.Version(reader.ReadUvarint())
	}
	l.store.history.reset(l.store.version)
	l.hasHeader = true
	return nil
}

func (l *Loader) addOutcome(reader *codec.Reader, now time.Duration) error {
	loaded, detail, err := decodeOutcome(reader, ids.Version(reader.ReadUvarint()))
	if err != nil {
		return err
	}
	if loaded.version <= l.lastOutcomeVersion || loaded.version > l.store.version {
		return fmt.Errorf("version %d is outside (%d, %d]", loaded.version, l.lastOutcomeVersion, l.store.version)
	}
	l.lastOutcomeVersion = loaded.version
	if !l.store.keepsHash(loaded.routingHash) {
		l.skippedHash += loaded.hash(detail)
		return nil
	}
	l.store.outcomes.add(loaded, detail)
	l.store.outcomes.markAge(loaded.version, now)
	return nil
}

func (l *Loader) addRecord(reader *codec.Reader, startTime records.StartTime, now time.Duration) error {
	remaining, encoded := reader.ReadUvarint(), reader.ReadBytes()
	var record records.Record
	if err := record.Decode(encoded); err != nil {
		return err
	}
	if record.IsRemoved || record.Version > l.store.version {
		return fmt.Errorf("record %q at version %d does not exist at version %d", record.Key.Name, record.Version, l.store.version)
	}
	if !l.store.keepsHash(routing.HashKey(record.Key.Name)) {
		l.skippedHash += xxh3.Hash(encoded)
		return nil
	}
	if l.skipsRecords {
		l.store.totals.include(encoded, 1)
		return nil
	}
	if slot, _ := l.store.table.Find(record.Key); slot != records.NoSlot {
		return fmt.Errorf("record %q occurs twice", record.Key.Name)
	}
	deadline := getDeadline(&record, now)
	if l.keepsRemainingTTL && record.TTLMs != 0 && remaining < uint64(deadline-now) {
		deadline = now + time.Duration(remaining)
	}
	slot := l.store.table.Insert(encoded, deadline)
	l.store.table.SetLeaseMetadata(slot, startTime, record.Holder)
	l.store.totals.include(encoded, 1)
	return nil
}
