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
	if next.Phase == previous.Phase {
		return
	}
	s.logger.Info("the restore entered a new phase", "phase", next.Phase)
	s.observer.OnRestorePhaseChanged()
}

// GetElapsedLeaseDelay returns a lower bound of the time since the restore completed, or 0 outside the lease delay.
// It adds the time since this member applied the last checkpoint, so it compares no two clocks.
func (s *State) GetElapsedLeaseDelay() time.Duration {
	if s.Restore.GetPhase() != wire.RestorePhase_RESTORE_PHASE_LEASE_DELAY {
		return 0
	}
	return time.Duration(s.Restore.ElapsedMs)*time.Millisecond + s.clock.Now() - s.RestoreAppliedAt
}

// GetRemainingLeaseDelay returns an upper bound of the rest of the lease delay.
func (s *State) GetRemainingLeaseDelay() time.Duration {
	return time.Duration(s.Restore.LeaseDelayMs)*time.Millisecond - s.GetElapsedLeaseDelay()
}
