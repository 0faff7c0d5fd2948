package state

import (
	"log/slog"
	"maps"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

type stoppedClock struct{}

func (stoppedClock) Now() time.Duration { return 0 }

func TestActivationGivesDeparturesToFormerAndSupersededMembers(t *testing.T) {
	for version, expected := range map[ids.ClusterVersion]map[uint32]uint64{
		ids.ClusterVersion3: {},
		ids.ClusterVersion4: {2: 5, 3: 5, 4: 3, 5: 4},
	} {
		s := New(stoppedClock{}, Identity{RootCount: 1, InitialVersion: version}, &policy.Policy{}, slog.New(slog.DiscardHandler))
		for id := range uint32(6) {
			s.ensureNode(id + 1)
		}
		applyChange := func(change *wire.PartitionChange) {
			change.Partition = 1
			if p, exists := s.Partitions.Get(1); exists {
				change.Revision = p.Info.Revision
			}
			if err := s.Apply(s.Revision+1, Encode(&wire.Command{PartitionChanges: []*wire.PartitionChange{change}})); err != nil {
				t.Fatal(err)
			}
			if err := s.RestoreSnapshot(s.Revision, s.MarshalSnapshot()); err != nil {
				t.Fatal(err)
			}
		}
		// Epoch 2 is superseded. Node 3 leaves in epoch 3, returns in epoch 4, and leaves again. Node 5 leaves and returns.
		for index, members := range [][]uint32{{1, 2, 3}, {1, 2, 4}, {1, 2, 5}, {1, 2, 3}, {1, 5, 6}} {
			number := uint64(index + 1)
			applyChange(&wire.PartitionChange{Begin: &wire.EpochInfo{Number: number, Owner: 1, Members: members}})
			if number != 2 {
				applyChange(&wire.PartitionChange{ActivatedEpoch: number})
			}
		}
		actual := map[uint32]uint64{}
		for _, n := range s.Nodes {
			if len(n.Departures) > 1 {
				t.Errorf("node %d has departures %v, expected at most one from the partition", n.Info.Node, n.Departures)
			}
			for _, departure := range n.Departures {
				actual[n.Info.Node] = departure.Successor.Number
			}
		}
		if !maps.Equal(actual, expected) {
			t.Errorf("cluster version %d: successors by node %v, expected %v", version, actual, expected)
		}
	}
}

// At cluster version 4, no doubt covers a departure that the controller has lost.
func TestAdoptionRestoresTheLatestDeparture(t *testing.T) {
	s := New(stoppedClock{}, Identity{RootCount: 1, InitialVersion: ids.ClusterVersion4}, &policy.Policy{}, slog.New(slog.DiscardHandler))
	for _, step := range []struct{ reportedEpoch, expectedEpoch uint64 }{{3, 3}, {5, 5}, {4, 5}} {
		record := &wire.NodeRecord{
			Info:       &wire.NodeInfo{Node: 1, Name: "n1", Incarnation: 1},
			Departures: []*wire.Departure{{Partition: 1, Successor: &wire.EpochInfo{Number: step.reportedEpoch}}},
		}
		if err := s.Apply(s.Revision+1, Encode(&wire.Command{NodeAdoptions: []*wire.NodeRecord{record}})); err != nil {
			t.Fatal(err)
		}
		if departures := s.GetNode(1).Departures; len(departures) != 1 || departures[0].Successor.Number != step.expectedEpoch {
			t.Fatalf("departures %v after the adoption of successor %d, expected only successor %d", departures, step.reportedEpoch, step.expectedEpoch)
		}
	}
}
