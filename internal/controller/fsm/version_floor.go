package fsm

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/validation"
	"github.com/epochkv/epochkv/internal/wire"
)

// An accepted loss raises a partition's version by ids.LossVersionJump from its KnownVersion. Every copy can be lost before
// it has reported an earlier jump, so each jump is committed before a client can see it.

// commitVersionFloor raises the KnownVersion of every partition to versionFloor, as the functions in operations.go do.
func (a *adminHandler) commitVersionFloor(versionFloor uint64) (err error) {
	if versionFloor > validation.MaxVersion {
		return fmt.Errorf("version_floor is %d, the limit is %d", versionFloor, uint64(validation.MaxVersion))
	}
	if a.partitions.Len() == 0 {
		return errNotYet
	}
	for _, p := range a.partitions.List() {
		if p.KnownVersion >= versionFloor {
			continue
		}
		if p.isFrozen() || a.isUnverified(p) { // A change would raise the record's revision, and so verify it.
			return fmt.Errorf("the controller may have lost a change of partition %d: see `epochkv status`", p.Info.Partition)
		}
		if err = errNotYet; !p.isProposed {
			a.proposer.proposeChange(p, &wire.PartitionChange{KnownVersion: versionFloor})
		}
	}
	return err
}

// getHighestCommitVersion returns the highest version of p that a member has reported.
func (h *healthTracker) getHighestCommitVersion(p *partition) (version uint64) {
	for _, id := range p.Info.Active.Members {
		version = max(version, h.findCopy(h.getNode(id), p).GetCommitVersion())
	}
	return version
}

// newActivation returns the change that activates target. It commits the version jump, before which target serves nothing.
func newActivation(target *wire.EpochInfo) *wire.PartitionChange {
	change := &wire.PartitionChange{ActivatedEpoch: target.Number}
	if target.AcceptsLoss {
		change.KnownVersion = target.KnownVersion + ids.LossVersionJump
	}
	return change
}
