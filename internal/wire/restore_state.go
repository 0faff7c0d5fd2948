package wire

import (
	"bytes"
	"slices"

	"github.com/epochkv/epochkv/api"
)

// MergeRestoreStates returns a state with all that own and other record, and whether own lacks any of it. Either can be nil.
// Revisions order nothing here, because a controller that has lost its disks repeats them. The result keeps that of own.
func MergeRestoreStates(own, other *RestoreState) (merged *RestoreState, isChanged bool) {
	isAwaited := own.GetPhase() == RestorePhase_RESTORE_PHASE_AWAITED && other.GetPhase() == own.Phase
	if other.GetPhase() > own.GetPhase() || isAwaited && len(own.BackupChecksum) == 0 && len(other.BackupChecksum) > 0 {
		merged = other.CloneVT()
		merged.Revision = own.GetRevision()
		return merged, true
	}
	if !isAwaited || !bytes.Equal(own.BackupChecksum, other.BackupChecksum) {
		return own, false
	}
	merged = own.CloneVT()
	merged.LeaseDelayMs, merged.AboveVersion = max(own.LeaseDelayMs, other.LeaseDelayMs), max(own.AboveVersion, other.AboveVersion)
	for _, id := range other.PredecessorClusterIds {
		if !slices.Contains(merged.PredecessorClusterIds, id) && len(merged.PredecessorClusterIds) < api.MaxPredecessorCount {
			merged.PredecessorClusterIds = append(merged.PredecessorClusterIds, id)
		}
	}
	return merged, !merged.EqualVT(own)
}
