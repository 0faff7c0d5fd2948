package fsm

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/controller/planner"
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
	if a.Partitions.Len() == 0 {
		return planner.ErrNotYet
	}
	for _, p := range a.Partitions.List() {
		if p.KnownVersion >= versionFloor {
			continue
		}
		if err = planner.ErrNotYet; !a.planner.GetProgress(p).IsProposed {
			a.proposer.ProposeChange(p, &wire.PartitionChange{KnownVersion: versionFloor})
		}
	}
	return err
}
