package replication

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// While the controller excludes an absent replica, each commit and each read needs both other members.
// A current copy on either of them then completes a seal. So do both copies after a reboot, since at most one disk is old.
// See journal/absent-member.md.

// IsInEveryQuorum reports whether exclusion proves that a current copy on member has every committed entry.
func IsInEveryQuorum(exclusion *wire.Exclusion, member ids.Node) bool {
	return exclusion.GetIsConfirmed() && member != ids.Node(exclusion.Member)
}

// CanConfirmExclusion reports whether this node serves the active epoch without an excluded member,
// and both other members have every committed entry on disk.
func (c *Copy) CanConfirmExclusion() bool {
	o := c.owner
	return o != nil && o.exclusion != nil && o.phase == PhaseServing &&
		getQuorumValue(o, c.getCountedIndex) >= c.commitIndex
}

// setExclusion gives an owner the active epoch's exclusion, or nil. A readmitted member's acknowledgements count at once.
func (c *Copy) setExclusion(exclusion *wire.Exclusion) {
	c.owner.exclusion = exclusion
	c.advanceOwner()
}
