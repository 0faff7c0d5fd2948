package replication

import (
	"math"
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// A controller that may have lost changes raises a doubt, which each epoch that begins afterwards carries. It can then
// restore no promise that a disk has lost, and its exclusions and owners prove nothing. So, in spec/rollback.pml:
//
//   - A seal of an epoch from before the doubt needs two current copies, or all replies.
//   - A recovering copy becomes current only in an epoch with the node's doubt.
//   - A node answers only the seals of such epochs.
//
// See journal/doubt.md.

// isInDoubt reports whether sealed has begun before the doubt of the owner's epoch.
func (o *owner) isInDoubt(sealed *wire.EpochInfo) bool { return sealed.Doubt != o.epoch.Doubt }

// getAppendDoubt returns the doubt with which the owner's followers become current. If its node knows another than its epoch
// has, that is none: a controller with images from before the first doubt can have registered a follower with that of the epoch.
func (c *Copy) getAppendDoubt() uint64 {
	if c.owner.epoch.Doubt != c.config.Doubt {
		return math.MaxUint64
	}
	return c.config.Doubt
}

// HasSeenDoubt reports whether an earlier incarnation has stored an epoch with doubt. If not, the controller can have lost
// the declaration that this node is lost, or its later run on another disk, so the node's marker proves nothing.
func (c *Copy) HasSeenDoubt(doubt uint64) bool {
	records := c.state.Records
	return records.GetActive().GetDoubt() == doubt ||
		slices.ContainsFunc(records.GetPending(), func(epoch *wire.EpochInfo) bool { return epoch.Doubt == doubt })
}
