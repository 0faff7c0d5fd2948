package controller

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

// diskContent is what a data directory held at the start.
type diskContent struct {
	// snapshot is nil if the log starts at the genesis.
	snapshot *wire.ControllerSnapshot
	// damage describes the committed state that was found to be missing, if any.
	damage string
}

// openStore reads the data directory. It appends no record.
func openStore(config Config, h host.Host, onFailure func(error)) (*store, diskContent, error) {
	s := &store{
		host: h, fs: config.FS, marker: config.Marker, onFailure: onFailure,
		memory: raft.NewMemoryStorage(), state: &wire.ControllerState{},
	}
	snapshot, err := readSnapshotFile(s.fs)
	if err != nil {
		return nil, diskContent{}, err
	}
	log, records, err := wal.Open(s.fs, wal.Options{
		SegmentBytes: config.Tuning.SegmentBytes, Nonce: config.Nonce, OnFailure: s.fail, ReadOnlyBelowFormat: uint32(ids.MinClusterVersion),
	})
	if err != nil {
		return nil, diskContent{}, err
	}
	s.log = log
	entries, err := s.replayRecords(records)
	if getGroupID(snapshot.GetMembership()).isReplacedBy(getGroupID(s.state.Membership)) {
		snapshot = nil // The new group's first snapshot overwrites it.
	}
	if err == nil {
		err = s.checkOwner(config.Name, snapshot)
	}
	if err != nil {
		return nil, diskContent{}, errors.Join(err, log.Close())
	}
	content := diskContent{snapshot: snapshot, damage: log.Damage()}
	if previousIndex := s.state.SnapshotIndex; previousIndex > max(genesisIndex, snapshot.GetPosition().GetIndex()) {
		content.damage = fmt.Sprintf("%s, at index %d, is missing or damaged", snapshotFileName, previousIndex)
	}
	s.loadEntries(snapshot, entries)

	value, hasMarker := s.marker.Load()
	if !hasMarker || !s.isProvenBy(value) || content.damage != "" {
		s.state.IsRecovering = true
	}
	if content.damage != "" {
		// The record would vouch for what is missing.
		s.state.Shutdown, s.state.HasLostData = nil, true
	}
	s.state.Incarnation = config.Nonce
	return s, content, nil
}

// isProvenBy reports whether the log holds every record that the process which wrote value had reported as durable.
func (s *store) isProvenBy(value restartmarker.Value) bool {
	return value.Incarnation == s.state.Incarnation && value.Offset <= s.state.Sequence && s.state.Sequence > 0
}

// replayRecords sets s.state to that of the last record, and returns the last run of consecutive entries.
func (s *store) replayRecords(records []wal.Record) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	for _, encoded := range records {
		record := &wire.ControllerRecord{}
		if err := record.UnmarshalVT(encoded.Data); err != nil || record.State.GetMembership().GetGenesis() == nil {
			return nil, fmt.Errorf("the data directory is not a controller member's: its log record at offset %d has another format", encoded.Offset)
		}
		s.state, s.lastRecordOffset = record.State, encoded.Offset
		if record.DiscardsEntries {
			entries, s.entryOffsets = nil, nil
		}
		if entry := record.Entry; entry != nil {
			entries = append(keepPredecessors(entries, entry.Index), &raftpb.Entry{
				Term: new(entry.Term), Index: new(entry.Index), Type: raftpb.EntryType(entry.Type).Enum(), Data: entry.Data,
			})
			s.entryOffsets = append(s.entryOffsets, entryOffset{index: entry.Index, offset: encoded.Offset})
		}
	}
	return entries, nil
}

// keepPredecessors returns the prefix of entries that ends just before index, or nil if there is none.
func keepPredecessors(entries []*raftpb.Entry, index uint64) []*raftpb.Entry {
	if len(entries) == 0 || index < entries[0].GetIndex() || index > entries[0].GetIndex()+uint64(len(entries)) {
		return nil
	}
	return entries[:index-entries[0].GetIndex()]
}

func (s *store) checkOwner(name string, snapshot *wire.ControllerSnapshot) error {
	if s.state.Membership == nil {
		s.state.Membership = snapshot.GetMembership()
	}
	owner := s.state.Membership
	if owner != nil && owner.Name != name {
		return fmt.Errorf("the data directory belongs to controller %q of cluster %016x, not to %q", owner.Name, owner.Genesis.GetClusterId(), name)
	}
	if other := snapshot.GetMembership(); other != nil && !other.EqualVT(owner) {
		return fmt.Errorf("%s belongs to controller %q of cluster %016x, but the log to %q of cluster %016x",
			snapshotFileName, other.Name, other.Genesis.GetClusterId(), owner.Name, owner.Genesis.GetClusterId())
	}
	return nil
}

// loadEntries fills memory with those entries that continue snapshot, and makes s.state consistent with them.
func (s *store) loadEntries(snapshot *wire.ControllerSnapshot, entries []*raftpb.Entry) {
	base := &wire.RaftPosition{Term: genesisTerm, Index: genesisIndex}
	if snapshot != nil {
		base = snapshot.Position
	}
	s.resetMemory(base)
	if isContinuation(entries, base) {
		assertSuccess(s.memory.Append(entries))
	} else {
		s.entryOffsets = nil
	}
	if base.Term > s.state.Term {
		s.state.Term, s.state.Vote = base.Term, raft.None
	}
	s.state.SnapshotIndex = base.Index
	s.state.CommitIndex = min(max(s.state.CommitIndex, base.Index), s.getLastPosition().Index)
}

// isContinuation reports whether entries contains base or starts right after it.
func isContinuation(entries []*raftpb.Entry, base *wire.RaftPosition) bool {
	if len(entries) > 0 && entries[0].GetIndex() == base.Index+1 {
		return true
	}
	prefix := keepPredecessors(entries, base.Index+1)
	return len(prefix) > 0 && prefix[len(prefix)-1].GetTerm() == base.Term
}

// recordStart durably logs the new incarnation, and then writes the marker. It blocks.
func (s *store) recordStart() error {
	s.appendRecord(&wire.ControllerRecord{DiscardsEntries: len(s.entryOffsets) == 0})
	if err := s.log.SyncNow(); err != nil {
		s.marker.Delete()
		return err
	}
	s.marker.Store(restartmarker.Value{Incarnation: s.state.Incarnation, Offset: s.state.Sequence})
	return nil
}
