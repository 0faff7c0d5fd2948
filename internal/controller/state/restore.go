package state

import (
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

func (s *State) applyRestore(next *wire.RestoreState) {
	s.observer.OnRestoreCommitted()
	previous := s.Restore
	if previous == nil || next.Revision != previous.Revision {
		return
	}
	next.Revision = s.Revision
	s.Restore, s.RestoreAppliedAt = next, s.clock.Now()
	if next.Phase != previous.Phase {
		s.logger.Info("the restore entered a new phase", "phase", next.Phase)
	}
	s.observer.OnRestorePhaseChanged() // The nodes also need the checksum, with which the restore begins.
}

// GetRemainingLeaseDelay returns an upper bound of the rest of RESTORE_PHASE_LEASE_DELAY. It counts from the time at which
// this member applied the state, so it compares no two clocks.
func (s *State) GetRemainingLeaseDelay() time.Duration {
	return time.Duration(s.Restore.LeaseDelayMs-s.Restore.ElapsedMs)*time.Millisecond - (s.clock.Now() - s.RestoreAppliedAt)
}
