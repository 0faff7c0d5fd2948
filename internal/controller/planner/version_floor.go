package planner

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// newActivation returns the change that activates target. It commits the version jump, before which target serves nothing.
func newActivation(target *wire.EpochInfo) *wire.PartitionChange {
	change := &wire.PartitionChange{ActivatedEpoch: target.Number}
	if target.AcceptsLoss {
		change.KnownVersion = target.KnownVersion + ids.LossVersionJump
	}
	return change
}
