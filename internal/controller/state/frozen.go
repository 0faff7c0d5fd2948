package state

import (
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// Release 0.3.0 froze a partition whose record lacked a change. Its commands for that must still apply, and a record that
// it has frozen stays so, and the cluster is not migrated: only that release can tell which copies are outdated.

// HasFrozenPartition reports whether release 0.3.0 has left a record frozen.
func (s *State) HasFrozenPartition() bool {
	return slices.ContainsFunc(s.Partitions.List(), func(p *Partition) bool { return p.IsRolledBack })
}

// forgetOwners leaves only the seals that intersect the quorums of every epoch among the members of p. The active epoch's owner
// and the exclusion say nothing about a later epoch. The exclusion stays, because a seal can already have relied on it.
func (p *Partition) forgetOwners() {
	p.Info.Active.OwnerIncarnation = 0
	if p.Info.Target != nil {
		p.Info.Target.OwnerIncarnation = 0
	}
	if p.Info.Exclusion != nil {
		p.Info.Exclusion = &wire.Exclusion{Member: p.Info.Exclusion.Member}
	}
}
