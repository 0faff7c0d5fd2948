package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// MarshalSnapshot encodes the replicated state. It is equal on all members at equal indexes.
func (s *State) MarshalSnapshot() []byte {
	snapshot := &wire.ControlSnapshot{
		FormatVersion: uint32(s.ClusterVersion), Restore: s.Restore, RevisionOffset: s.RevisionOffset, HistoryDigest: s.HistoryDigest,
		Doubt: s.Doubt, AwaitsBootstrap: s.AwaitsBootstrap,
	}
	for _, n := range s.Nodes {
		snapshot.Nodes = append(snapshot.Nodes, n.NodeRecord)
	}
	for _, p := range s.Partitions.List() {
		snapshot.Partitions = append(snapshot.Partitions, p.PartitionRecord)
	}
	return Encode(snapshot)
}

// RestoreSnapshot replaces the replicated state by that at the Raft index. It invalidates every Table, and notifies no Observer.
func (s *State) RestoreSnapshot(index uint64, data []byte) error {
	snapshot := &wire.ControlSnapshot{}
	if err := snapshot.UnmarshalVT(data); err != nil {
		return fmt.Errorf("decoding the snapshot at index %d: %w", index, err)
	}
	if err := checkFormatVersion("snapshot", index, snapshot.FormatVersion); err != nil {
		return err
	}
	s.reset(ids.ClusterVersion(snapshot.FormatVersion))
	s.Revision, s.RevisionOffset = index+snapshot.RevisionOffset, snapshot.RevisionOffset
	s.HistoryDigest, s.Doubt, s.AwaitsBootstrap, s.Placement = snapshot.HistoryDigest, snapshot.Doubt, snapshot.AwaitsBootstrap, 0
	s.Restore, s.RestoreAppliedAt = snapshot.Restore, s.clock.Now()
	for _, record := range snapshot.Nodes {
		n := s.addNode(record)
		s.indexAddress(n)
		if n.Info.IsRemoved {
			s.countRemoval(n)
		}
		s.Changes = append(s.Changes, Change{revision: n.Info.Revision, Node: n})
	}
	for _, record := range snapshot.Partitions {
		p := s.addPartition(record)
		s.Placement = p.GetLatestEpoch().GetPlacement()
		s.setIndexed(p, true)
		s.Changes = append(s.Changes, Change{revision: p.Info.Revision, Partition: p})
	}
	slices.SortStableFunc(s.Changes, func(a, b Change) int { return cmp.Compare(a.revision, b.revision) })
	return nil
}

// Encode returns the encoding of message.
func Encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err) // The generated encoders fail only for a wrong buffer size.
	}
	return data
}
