package state

import (
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// After a doubt, any record can lack changes. A partition is in doubt until an epoch that has begun since is active.
// See journal/doubt.md.

// IsInDoubt reports whether the active epoch of p or, before the first activation, its placement precedes the last doubt.
func (s *State) IsInDoubt(p *Partition) bool {
	if p.Info.Active == nil {
		return s.Placement < s.Doubt
	}
	return p.Info.Active.Doubt != s.Doubt
}

// IsForeignPlacement reports whether the map descends from another first placement than placement.
func (s *State) IsForeignPlacement(placement uint64) bool {
	return s.Partitions.Len() > 0 && placement != s.Placement
}

// IsRemovalUnconfirmed reports whether p is in doubt, and the controller has the removal of n only from a node. n can then
// have left p in an epoch that the controller has lost, so a seal awaits it until an operator declares it lost.
// An active epoch that has begun after the removal confirms it, since n has had no part in that epoch.
func (s *State) IsRemovalUnconfirmed(p *Partition, n *Node) bool {
	return n.Info.IsRemovalAdopted && s.IsInDoubt(p) && !slices.Contains(p.Info.Active.GetLostNodes(), n.Info.Node)
}

// IsLostForSeal reports whether a seal of p needs no reply from n.
func (s *State) IsLostForSeal(p *Partition, n *Node, acceptsLoss bool) bool {
	return n.Info.IsRemoved && (acceptsLoss || !s.IsRemovalUnconfirmed(p, n))
}

func (s *State) raiseDoubt() { s.Doubt, s.AwaitsBootstrap = s.Revision, true }

func (s *State) applyDoubt(command *wire.Command) {
	if command.RaisesDoubt {
		s.raiseDoubt()
	}
	if command.PermitsPlacement {
		s.AwaitsBootstrap = false
	}
}
