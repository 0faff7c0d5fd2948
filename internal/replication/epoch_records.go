package replication

import (
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// The controller can lose committed changes, and then begins epochs from an outdated map. So each member stores the
// epochs that it knows of, and returns them to every seal. See journal/epoch-records.md and spec/rollback.pml.
//
// A wire.EpochRecords is never modified, so states, messages and reports share it.

// IsSameEpoch reports whether a and b are one epoch, and not two that a controller has given one number.
func IsSameEpoch(a, b *wire.EpochInfo) bool {
	return a.Number == b.Number && a.Owner == b.Owner && a.OwnerIncarnation == b.OwnerIncarnation && a.Doubt == b.Doubt &&
		slices.Equal(a.Members, b.Members)
}

// HasSameMembers reports whether a and b, either of which can be nil, have the same members in any order.
func HasSameMembers(a, b *wire.EpochInfo) bool {
	return len(a.GetMembers()) == len(b.GetMembers()) &&
		!slices.ContainsFunc(a.GetMembers(), func(member uint32) bool { return !slices.Contains(b.Members, member) })
}

// HasRival reports whether records has another epoch with the number of epoch.
func HasRival(records *wire.EpochRecords, epoch *wire.EpochInfo) bool {
	return slices.ContainsFunc(records.GetPending(), func(other *wire.EpochInfo) bool {
		return other.Number == epoch.Number && !IsSameEpoch(other, epoch)
	})
}

// HasLaterActivation reports whether records shows that active, which can be nil, has been replaced.
func HasLaterActivation(records *wire.EpochRecords, active *wire.EpochInfo) bool {
	return records.GetActive().GetNumber() > active.GetNumber()
}

// AppendPendingMoves appends the pending epochs in records that follow active, and whose members neither active nor
// one of moves has. Each can have been activated, unknown to the controller, so a seal must include its members too.
func AppendPendingMoves(moves []*wire.EpochInfo, records *wire.EpochRecords, active *wire.EpochInfo) []*wire.EpochInfo {
	for _, epoch := range records.GetPending() {
		isListed := slices.ContainsFunc(moves, func(move *wire.EpochInfo) bool { return HasSameMembers(move, epoch) })
		if epoch.Number > active.GetNumber() && !HasSameMembers(epoch, active) && !isListed {
			moves = append(moves, epoch)
		}
	}
	return moves
}

// RestorePromise repeats what an earlier incarnation can have promised and stored, according to the controller's info.
func (c *Copy) RestorePromise(info *wire.PartitionInfo) {
	c.Promise(GetLatestEpoch(info))
	c.recordActivation(info.Active, info.ResetEpoch)
	if info.Target != nil && !HasLaterActivation(c.state.Records, info.Active) && !HasRival(c.state.Records, info.Target) {
		c.recordPending(info.Target)
	}
}

// recordActivation stores that active, which can be nil, was activated. Its members then have every earlier commit.
func (c *Copy) recordActivation(active *wire.EpochInfo, resetEpoch uint64) {
	old := c.state.Records
	if active.GetNumber() <= old.GetActive().GetNumber() && resetEpoch <= old.GetResetEpoch() {
		return
	}
	records := &wire.EpochRecords{Active: old.GetActive(), ResetEpoch: max(resetEpoch, old.GetResetEpoch())}
	if active.GetNumber() > records.Active.GetNumber() {
		records.Active = active.CloneVT()
	}
	records.Pending = slices.DeleteFunc(slices.Clone(old.GetPending()), func(epoch *wire.EpochInfo) bool {
		return epoch.Number <= records.Active.GetNumber()
	})
	c.state.Records = records
	c.writeState()
}

// recordPending stores target, unless it or a later epoch with its members is stored already.
func (c *Copy) recordPending(target *wire.EpochInfo) {
	old := c.state.Records
	hasMembers := func(epoch *wire.EpochInfo) bool { return HasSameMembers(epoch, target) }
	if index := slices.IndexFunc(old.GetPending(), hasMembers); index >= 0 && old.Pending[index].Number >= target.Number {
		return
	}
	pending := append(slices.DeleteFunc(slices.Clone(old.GetPending()), hasMembers), target.CloneVT())
	c.state.Records = &wire.EpochRecords{Active: old.GetActive(), Pending: pending, ResetEpoch: old.GetResetEpoch()}
	c.writeState()
}

// acceptTarget promises and stores target. It returns false if the copy has promised a later epoch, or another one
// with that number.
func (c *Copy) acceptTarget(target *wire.EpochInfo) bool {
	if HasRival(c.state.Records, target) || !c.acceptEpoch(target.Number) {
		return false
	}
	c.recordPending(target)
	return true
}
