package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// A controller that has lost commands adopts the records that the nodes have stored. See docs/internals/controller.md.

// placeholderPrefix begins the name of a node of which only the ID is known. No node's own name has a colon.
const placeholderPrefix = "unknown:"

// IsPlaceholder reports whether only the ID of n is known.
func (n *Node) IsPlaceholder() bool { return strings.HasPrefix(n.Info.Name, placeholderPrefix) }

// ensureNode returns the node id, and adds a placeholder for it if the registry lacks it.
func (s *State) ensureNode(id uint32) *Node {
	n := s.FindNode(id)
	if n == nil {
		n = s.addNode(&wire.NodeRecord{Info: &wire.NodeInfo{Node: id, Name: fmt.Sprintf("%s%d", placeholderPrefix, id)}})
		s.publishNode(n)
	}
	return n
}

// HasPlaceholderAfter reports whether a placeholder was added or changed after revision.
func (s *State) HasPlaceholderAfter(revision uint64) bool {
	return slices.ContainsFunc(s.placeholders, func(n *Node) bool { return n.Info.Revision > revision })
}

// ensureNamedNode returns the node id. It adds it or gives it name if CanHaveName permits that.
func (s *State) ensureNamedNode(id uint32, name string) *Node {
	n := s.FindNode(id)
	switch {
	case s.NodesByName[name] != nil:
		return s.ensureNode(id)
	case n == nil:
		return s.addNode(&wire.NodeRecord{Info: &wire.NodeInfo{Node: id, Name: name}})
	case n.IsPlaceholder():
		delete(s.NodesByName, n.Info.Name)
		s.placeholders = slices.DeleteFunc(s.placeholders, func(other *Node) bool { return other == n })
		n.Info.Name, s.NodesByName[name] = name, n
	}
	return n
}

// LacksNodeRecord reports whether an adoption of record would change the registry.
// record has a nonce if it comes from the node that it describes.
func (s *State) LacksNodeRecord(record *wire.NodeRecord) bool {
	info := record.Info
	n := s.FindNode(info.Node)
	switch {
	case n == nil || n.IsPlaceholder() && s.NodesByName[info.Name] == nil:
		return true
	case n.Info.IsRemoved:
		return false
	default:
		return info.IsRemoved || n.lacksProcess(record) || info.DrainRevision > n.Info.DrainRevision
	}
}

// lacksProcess reports whether record has a later process of n, or the first account of the registered one by itself.
func (n *Node) lacksProcess(record *wire.NodeRecord) bool {
	incarnation := record.Info.Incarnation
	return incarnation > n.Info.Incarnation || incarnation == n.Info.Incarnation && n.Nonce == 0 && record.Nonce != 0
}

func (s *State) adoptNode(record *wire.NodeRecord) {
	if !s.LacksNodeRecord(record) {
		return
	}
	info := record.Info
	n := s.ensureNamedNode(info.Node, info.Name)
	n.adoptDrain(info)
	isNewProcess := info.Incarnation > n.Info.Incarnation
	if n.lacksProcess(record) {
		s.setProcess(n, info.Incarnation, info.Address)
		n.Nonce, n.Rack, n.Machine, n.HttpAddress = record.Nonce, record.Rack, record.Machine, record.HttpAddress
		n.PreviousIncarnation, n.Info.Zone = 0, info.Zone
	}
	if info.IsRemoved && !n.Info.IsRemoved {
		n.Info.IsRemoved, n.IsLost, n.IsDraining, n.IsRetiring = true, info.IsLost, false, false
		n.Info.IsRemovalAdopted = true
		s.countRemoval(n)
	}
	s.publishNode(n)
	s.observer.OnNodeAdopted(n, isNewProcess)
}

// HasUnconfirmedLoss reports whether two members of epoch, which can be nil, are removed, and one of those removals was
// adopted or epoch precedes the doubt. They can then have left in later epochs, of which the third member knows nothing.
// So it must not seal alone.
func (s *State) HasUnconfirmedLoss(epoch *wire.EpochInfo) bool {
	removedCount, hasAdoptedRemoval := 0, false
	for _, id := range epoch.GetMembers() {
		if n := s.FindNode(id); n != nil && n.Info.IsRemoved {
			removedCount, hasAdoptedRemoval = removedCount+1, hasAdoptedRemoval || n.Info.IsRemovalAdopted
		}
	}
	return removedCount > 1 && (hasAdoptedRemoval || epoch.Doubt != s.Doubt)
}

// CanConfirmRemoval reports whether a declaration of loss would replace the adopted removal of n.
// Without a doubt nothing awaits one, and a member of release 0.4.0 would skip it.
func (s *State) CanConfirmRemoval(n *Node) bool { return n.Info.IsRemovalAdopted && s.Doubt != 0 }

// adoptDrain continues or ends a drain as in stored, which can be nil, if that is the later change.
func (n *Node) adoptDrain(stored *wire.NodeInfo) {
	if stored.GetDrainRevision() > n.Info.DrainRevision {
		n.IsDraining, n.IsRetiring, n.Info.DrainRevision = stored.IsDraining, stored.IsRetiring, stored.DrainRevision
	}
}

// republish gives every record the present revision. Nodes ignore a record below the revision of the one that they have.
// That hides the lost revision that can have ended an exclusion, so each exclusion ends unless a target has fixed it.
func (s *State) republish() {
	for _, n := range s.Nodes {
		s.publishNode(n)
	}
	for _, p := range s.Partitions.List() {
		endsExclusion := p.Info.Exclusion != nil && p.Info.Target == nil && s.ClusterVersion >= ids.ClusterVersion5
		if endsExclusion {
			p.Info.Exclusion = nil
		}
		if endsExclusion || p.Info.Revision != s.Revision {
			s.publishPartition(p)
		}
	}
	s.observer.OnRepublished()
}

// LacksPartitions reports whether the controller has lost the records of partitions, as opposed to not having placed them yet.
func (s *State) LacksPartitions() bool {
	return (s.Partitions.Len() > 0 || s.Identity.IsRecovered()) && !s.IsMapComplete()
}

// IsMapComplete reports whether a partition covers each key. It visits every partition.
func (s *State) IsMapComplete() bool {
	const rootSize = 1 << routing.MaxDepth
	coveredSize := uint64(0)
	for _, p := range s.Partitions.List() {
		coveredSize += rootSize >> s.Layout.Depth(p.GetID())
	}
	return coveredSize == uint64(s.Layout)*rootSize
}
