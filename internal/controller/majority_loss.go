package controller

import "github.com/epochkv/epochkv/internal/wire"

// If too few voters with intact disks remain to intersect every majority, a recovery continues from a log that can lack
// commits. The recovering member then stores the end of that log before it votes, and every message carries the value.
// So each later leader knows which records of the map need the nodes' verification.

// hasMajorityLoss reports whether this member has lost data, and the round's replies do not prove that every commit remains.
func (m *Member) hasMajorityLoss() bool {
	voters, intactCount := listVoters(m.newestGroup), 0
	for _, voter := range voters {
		if reply := m.recovery.replies[voter.Id]; reply != nil && !reply.HasLostData {
			intactCount++
		}
	}
	return m.store.state.HasLostData && len(voters)-intactCount >= getMajority(len(voters))
}

// computeUnverifiedIndex returns the end of the logs from which a recovery with floor can continue after a majority loss, or 0 without one.
func (m *Member) computeUnverifiedIndex(floor *wire.RaftPosition) uint64 {
	if !m.hasMajorityLoss() {
		return 0
	}
	return max(floor.GetIndex(), m.store.getLastPosition().Index)
}

// isNewUnverifiedIndex reports whether index covers more records than the stored one. The genesis has no record to verify.
func (m *Member) isNewUnverifiedIndex(index uint64) bool {
	return index > max(m.store.state.UnverifiedIndex, genesisIndex)
}

// raiseUnverifiedIndex records that commits after index may have been lost. Later votes and acknowledgements queue behind the write.
func (m *Member) raiseUnverifiedIndex(index uint64) {
	if m.isNewUnverifiedIndex(index) {
		m.store.state.UnverifiedIndex = index
		m.store.saveState()
		m.machine.SetUnverifiedRevision(index)
	}
}
