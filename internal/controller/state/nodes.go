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
	case change.IsLost && s.CanConfirmRemoval(n):
		n.Info.IsRemovalAdopted = false
		s.publishNode(n)
		return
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
		s.countRemoval(n)
	}
	if s.ClusterVersion >= ids.ClusterVersion4 {
		n.Info.DrainRevision = s.Revision
	}
	if change.IsRemoved || s.ClusterVersion >= ids.ClusterVersion4 {
		s.publishNode(n)
	}
}

func (s *State) applyZoneChange(change *wire.ZoneChange) {
	n := s.GetNode(change.Node)
	s.observer.OnNodeChangeCommitted(n)
	if n.Info.Incarnation == change.Incarnation && !n.Info.IsRemoved {
		n.Info.Zone = change.Zone
		s.publishNode(n)
	}
}

func (s *State) countRemoval(n *Node) {
	n.Departures = nil // A removed node never registers again.
	s.RemovedCount++
	s.RemovedDigest += ids.Node(n.Info.Node).Hash()
}

// indexAddress makes n the node at its address, unless a later process has registered there.
func (s *State) indexAddress(n *Node) {
	if other := s.NodesByAddress[n.Info.Address]; other == nil || other.Info.Incarnation <= n.Info.Incarnation {
		s.NodesByAddress[n.Info.Address] = n
	}
}

// setProcess makes the process at address the registered one of n.
func (s *State) setProcess(n *Node, incarnation uint64, address string) {
	if s.NodesByAddress[n.Info.Address] == n {
		delete(s.NodesByAddress, n.Info.Address)
	}
	n.Info.Incarnation, n.Info.Address = incarnation, address
	s.indexAddress(n)
}

// ChooseNodeID returns the ID of the node that sent register.
func (s *State) ChooseNodeID(register *wire.Register) uint32 {
	switch n := s.NodesByName[register.Name]; {
	case register.Stored != nil:
		return register.Stored.Node
	case n != nil:
		return n.Info.Node
	case s.ClusterVersion < ids.ClusterVersion4:
		return uint32(len(s.Nodes) + 1)
	default:
		return uint32(ids.DeriveNode(s.Identity.ClusterID, register.Name))
	}
}

// CanHaveName reports whether the registry has neither another name for the node id, nor another node with name.
func (s *State) CanHaveName(id uint32, name string) bool {
	n := s.FindNode(id)
	return s.NodesByName[name] == n || s.NodesByName[name] == nil && n.IsPlaceholder()
}

// publishNode gives the changed NodeInfo of n a new revision.
func (s *State) publishNode(n *Node) {
	if s.ClusterVersion >= ids.ClusterVersion4 {
		n.Info.IsLost, n.Info.IsDraining, n.Info.IsRetiring = n.IsLost, n.IsDraining, n.IsRetiring
		n.Info.IsSecondhand = n.Nonce == 0
	}
	if n.Info.Revision == s.Revision {
		return
	}
	n.Info.Revision = s.Revision
	s.logChange(Change{Node: n})
	s.observer.OnNodeChanged(n)
}

func (s *State) applyRegistration(registration *wire.Registration) {
	register := registration.Register
	id := s.ChooseNodeID(register)
	isValid := s.SupportsClusterVersion(register) && s.CanHaveName(id, register.Name)
	isNew := isValid && s.NodesByName[register.Name] == nil
	if isValid {
		n := s.ensureNamedNode(id, register.Name)
		if isNew || n.Nonce != register.Nonce && n.Info.Incarnation == register.SupersededIncarnation {
			s.startIncarnation(n, registration)
		}
	}
	s.observer.OnRegistrationCommitted(registration, isNew)
}

func (s *State) startIncarnation(n *Node, registration *wire.Registration) {
	register := registration.Register
	if n.Info.IsRemoved {
		return
	}
	n.adoptDrain(register.Stored)
	// Another node's account of the last incarnation can be outdated, and must not vouch for a restart marker.
	if n.PreviousIncarnation = n.Info.Incarnation; n.Nonce == 0 {
		n.PreviousIncarnation = 0
	}
	s.setProcess(n, s.Revision, registration.Address)
	n.Nonce, n.Rack, n.Machine, n.HttpAddress = register.Nonce, register.Rack, register.Machine, register.HttpAddress
	if s.ClusterVersion >= ids.ClusterVersion4 {
		n.Info.Zone = register.Zone
	}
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
