package state

import (
	"github.com/epochkv/epochkv/internal/wire"
)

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
