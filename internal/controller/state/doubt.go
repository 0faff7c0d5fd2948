package state

import "github.com/epochkv/epochkv/internal/wire"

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

func (s *State) applyDoubt(command *wire.Command) {
	if command.RaisesDoubt {
		s.Doubt, s.AwaitsBootstrap = s.Revision, true
	}
	if command.PermitsPlacement {
		s.AwaitsBootstrap = false
	}
}
