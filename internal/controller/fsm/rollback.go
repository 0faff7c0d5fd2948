package fsm

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/controller/state"
)

// checkRollbackAcceptable returns nil unless a running node can still serve a later epoch of p than the map has.
func (a *adminHandler) checkRollbackAcceptable(p *state.Partition) error {
	switch now := a.clock.Now(); {
	case a.health.IsUnverified(p) && (a.health.FindUnreportedNode() != nil || !a.health.HasPartlyKnownEpoch(p)):
		return fmt.Errorf("partition %d waits for the nodes' reports: %s", p.Info.Partition, a.status.describeVerificationRemedy(p))
	case !a.health.IsFrozen(p) && !a.health.IsUnverified(p):
		return nil
	case a.health.GetEvidence(p).LostChangeAt > 0 && now-a.health.GetEvidence(p).LostChangeAt <= a.policy.SilenceTimeout:
		return fmt.Errorf("the node at %s has a later copy of partition %d than the controller knows: "+
			"follow the remedy in `epochkv status` first", a.health.GetEvidence(p).LostChangeReporter, p.Info.Partition)
	case now-a.health.ListeningSince <= a.policy.SilenceTimeout:
		return planner.ErrNotYet
	default:
		return nil
	}
}
