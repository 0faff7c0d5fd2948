package fsm

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/validation"
	"github.com/epochkv/epochkv/internal/wire"
)

// An accepted loss raises a partition's version by ids.LossVersionJump from its KnownVersion. Every copy can be lost before
// it has reported an earlier jump, so the base must cover each jump without a report.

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
		if err = errNotYet; !p.isProposed {
			a.proposer.proposeChange(p, &wire.PartitionChange{KnownVersion: versionFloor})
		}
	}
	return err
}

// getLossBaseVersion returns the KnownVersion with which an epoch of p that accepts loss begins.
func (h *healthTracker) getLossBaseVersion(p *partition) uint64 {
	version := p.KnownVersion
	if p.Info.ResetEpoch != 0 {
		version += ids.LossVersionJump
	}
	for _, id := range p.Info.Active.Members {
		version = max(version, h.findCopy(h.getNode(id), p).GetCommitVersion())
	}
	return version
}
