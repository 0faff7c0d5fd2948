package state

import (
	"cmp"
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// A former member must remember that its epochs have a successor, in case the controller loses that. Each registration
// therefore returns the node's departures. See journal/bugs/emptied-former-member-joins-a-former-owner.md.

// addTargetMembers adds the members of the target of p to its TargetMembers. A rollback can activate a superseded
// target, so its members need departures too.
func (s *State) addTargetMembers(p *Partition) {
	if s.ClusterVersion < ids.ClusterVersion4 {
		return
	}
	for _, id := range p.Info.Target.GetMembers() {
		if !slices.Contains(p.TargetMembers, id) {
			p.TargetMembers = append(p.TargetMembers, id)
		}
	}
}

// recordDepartures gives a departure to each node that successor, the next active epoch of p, omits.
func (s *State) recordDepartures(p *Partition, successor *wire.EpochInfo) {
	if s.ClusterVersion < ids.ClusterVersion4 {
		return
	}
	for _, id := range slices.Concat(p.Info.Active.GetMembers(), p.TargetMembers) {
		if n := s.GetNode(id); !n.Info.IsRemoved && !slices.Contains(successor.Members, id) {
			departure := &wire.Departure{Partition: p.Info.Partition, Successor: successor.CloneVT(), ResetEpoch: p.Info.ResetEpoch}
			departure.Successor.IsSplit = false // As in every active epoch.
			n.setDeparture(departure)
		}
	}
	p.TargetMembers = nil
	s.addTargetMembers(p) // A later target outlives an adoption.
}

func (n *Node) findDeparture(partition uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(n.Departures, partition, func(other *wire.Departure, id uint64) int {
		return cmp.Compare(other.Partition, id)
	})
}

// LacksDeparture reports whether the record of n has neither departure, which n has stored, nor a later one.
func (n *Node) LacksDeparture(departure *wire.Departure) bool {
	index, exists := n.findDeparture(departure.Partition)
	return !n.Info.IsRemoved && (!exists || n.Departures[index].Successor.GetNumber() < departure.Successor.GetNumber())
}

// adoptDepartures adds those in record, which comes from the node that it describes.
func (s *State) adoptDepartures(record *wire.NodeRecord) {
	for _, departure := range record.Departures {
		if n := s.FindNode(record.Info.Node); n != nil && n.LacksDeparture(departure) {
			n.setDeparture(departure)
		}
	}
}

// setDeparture adds departure, or replaces the earlier one from its partition.
func (n *Node) setDeparture(departure *wire.Departure) {
	if index, exists := n.findDeparture(departure.Partition); exists {
		n.Departures[index] = departure
	} else {
		n.Departures = slices.Insert(n.Departures, index, departure)
	}
}
