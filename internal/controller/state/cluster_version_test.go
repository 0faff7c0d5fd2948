package state

import (
	"log/slog"
	"testing"

	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestClusterVersion5PublishesDrainsAndLossesFromBeforeVersion4(t *testing.T) {
	s := New(stoppedClock{}, Identity{RootCount: 1, InitialVersion: ids.ClusterVersion3}, &policy.Policy{}, slog.New(slog.DiscardHandler))
	for id := range uint32(5) {
		s.ensureNode(id + 1)
	}
	for _, command := range []*wire.Command{
		{NodeChanges: []*wire.NodeChange{{Node: 1, IsDraining: true}, {Node: 2, IsRemoved: true, IsLost: true}}},
		{VersionChange: &wire.VersionChange{ClusterVersion: 4}},
		{VersionChange: &wire.VersionChange{ClusterVersion: 5}},
	} {
		if err := s.Apply(s.Revision+1, Encode(command)); err != nil {
			t.Fatal(err)
		}
	}
	if drained := s.GetNode(1).Info; !drained.IsDraining || drained.DrainRevision == 0 || drained.Revision != s.Revision {
		t.Errorf("the record is {%v}, expected a drain that is published at revision %d", drained, s.Revision)
	}
	if lost := s.GetNode(2).Info; !lost.IsLost || lost.Revision != s.Revision {
		t.Errorf("the record is {%v}, expected a loss that is published at revision %d", lost, s.Revision)
	}
}
