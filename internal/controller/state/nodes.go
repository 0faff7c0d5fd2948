package state

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

func (s *State) applyNodeChange(change *wire.NodeChange) {
	n := s.GetNode(change.Node)
	s.observer.OnNodeChangeCommitted(n)
	startsDrain := change.IsDraining && !n.IsDraining
	switch {
	case n.Info.IsRemoved || n.Info.Incarnation != change.Incarnation:
		return
	case change.IsRemoved && !change.IsLost && len(n.Partitions) > 0:
		return
	case change.IsLost && !change.IsForced && s.ClusterVersion >= ids.ClusterVersion3 && s.hasRemovedPeer(n):
		return
	case startsDrain && s.CountStayingNodes(n) < placement.CopyCount:
		return
	}
	n.IsDraining, n.IsRetiring, n.IsLost, n.Info.IsRemoved = change.IsDraining, change.IsRetiring, change.IsLost, change.IsRemoved
	if change.IsRemoved {
		s.RemovedCount++
		s.publishNode(n)
	}
}

// publishNode gives the changed NodeInfo of n a new revision.
func (s *State) publishNode(n *Node) {
	n.Info.Revision = s.Revision
	s.logChange(Change{Node: n})
	s.observer.OnNodeChanged(n)
}

func (s *State) applyRegistration(registration *wire.Registration) {
	register := registration.Register
	n := s.NodesByName[register.Name]
	isSupported := s.SupportsClusterVersion(register)
	isNew := isSupported && n == nil
	if isNew {
		n = s.addNode(&wire.NodeRecord{Info: &wire.NodeInfo{Node: uint32(len(s.Nodes) + 1), Name: register.Name}})
	}
	if isNew || isSupported && !n.Info.IsRemoved && n.Nonce != register.Nonce &&
		n.Info.Incarnation == register.SupersededIncarnation {
		s.startIncarnation(n, registration)
	}
	s.observer.OnRegistrationCommitted(registration, isNew)
}

func (s *State) startIncarnation(n *Node, registration *wire.Registration) {
	register := registration.Register
	if s.NodesByAddress[n.Info.Address] == n {
		delete(s.NodesByAddress, n.Info.Address)
	}
	s.NodesByAddress[registration.Address] = n
	n.PreviousIncarnation, n.Info.Incarnation, n.Info.Address = n.Info.Incarnation, s.Revision, registration.Address
	n.Nonce, n.Rack, n.Machine, n.HttpAddress = register.Nonce, register.Rack, register.Machine, register.HttpAddress
	s.ApplyCounters.Registrations++
	s.publishNode(n)
	s.observer.OnIncarnationStarted(n)
}

// hasRemovedPeer reports whether a partition with n in its active epoch has another member that is removed.
func (s *State) hasRemovedPeer(n *Node) bool {
	p, _ := s.FindOtherMember(n, func(_ *Partition, other *Node) bool { return other.Info.IsRemoved })
	return p != nil
}

// FindOtherMember returns a partition with n in its active epoch, and another member of it that isMatch accepts, or nil.
func (s *State) FindOtherMember(n *Node, isMatch func(*Partition, *Node) bool) (*Partition, *Node) {
	for _, p := range n.Partitions {
		members := p.Info.Active.GetMembers()
		if !slices.Contains(members, n.Info.Node) {
			continue
		}
		for _, id := range members {
			if other := s.GetNode(id); other != n && isMatch(p, other) {
				return p, other
			}
		}
	}
	return nil, nil
}

// GetRequiredNodeCount returns the number of nodes that the first placement needs.
func (s *State) GetRequiredNodeCount() int {
	return max(s.Identity.InitialNodeCount, placement.CopyCount)
}

// CountMissingNodes returns the number of nodes for which the first placement waits. A drained node has registered, but gets no copy.
func (s *State) CountMissingNodes() int {
	return max(0, s.GetRequiredNodeCount()-len(s.Nodes)+s.RemovedCount, placement.CopyCount-s.CountStayingNodes(nil))
}
