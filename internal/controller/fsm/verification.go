package fsm

import (
	"cmp"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
)

// After a majority of the controller has lost data, former members can report before any node that shows a lost change.
// So a record from before that loss takes no step until the reports verify it. An empty change then raises its revision.

// SetUnverifiedRevision tells the machine that committed commands after revision may have been lost.
func (m *Machine) SetUnverifiedRevision(revision uint64) { m.UnverifiedRevision = revision }

// describeVerificationRemedy tells how to end the wait of the unverified partition p.
func (s *statusReporter) describeVerificationRemedy(p *state.Partition) string {
	if n := cmp.Or(s.health.FindUnreportedNode(), s.health.FindUnregisteredParticipant(p)); n != nil {
		return s.describeRemedy(n)
	}
	if s.health.HasPartlyKnownEpoch(p) {
		remedy := "its copies show an epoch that the controller has lost: take a backup if it still serves; otherwise stop every node that " +
			"`epochkv node list` omits, and run `epochkv partition accept-loss ID`"
		if s.ClusterVersion < ids.ClusterVersion3 {
			remedy += ", but finish the upgrade first: cluster version 3 can recover from a lost handover"
		}
		return remedy
	}
	return "wait a moment"
}
