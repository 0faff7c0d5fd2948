package main

// listAbsenceMutants returns the deviations from the rules for exclusions and shutdown witnesses.
func listAbsenceMutants() []mutant {
	return []mutant{
		newMutant("owner-counts-excluded",
			substitution{"replication", "getMedian(o.epoch.Members, excluded,", "getMedian(o.epoch.Members, 0,"}),
		newMutant("provisional-counts-excluded",
			substitution{"replication", "getMedian(o.previous.Members, excluded,", "getMedian(o.previous.Members, 0,"},
		).withScenario("owner-with-excluded-node"),
		newMutant("seal-by-excluded",
			substitution{"replication", "&& member != ids.Node(exclusion.Member)", ""}),
		newMutant("seal-pair-counts-excluded",
			substitution{"replication", "reply.hasCopy && IsInEveryQuorum(o.exclusion, reply.node)", "reply.hasCopy && o.exclusion.GetIsConfirmed()"},
			substitution{"controller/planner", "health.HasWholeCopy(reply) && isInEveryQuorum", "health.HasWholeCopy(reply) && p.Info.Exclusion.GetIsConfirmed()"},
		).withScenario("low-marker"),
		newMutant("seal-before-exclusion-confirmed",
			substitution{"replication", "return exclusion.GetIsConfirmed()", "return exclusion != nil"},
		).withScenario("unconfirmed-exclusion"),
		newMutant("exclusion-skips-earlier-commits",
			substitution{"replication", "getQuorumValue(o, c.getCountedIndex) >= c.commitIndex", "true"},
		).withScenario("unconfirmed-exclusion"),
		newMutant("witness-keeps-shutdown-id",
			substitution{"controller", "a.shutdownID = 0", ""}).withScenario("reused-shutdown"),
		newMutant("marker-skips-witness",
			substitution{"controller", "if m.isConfirmingMarker() {\n\t\tm.advanceRecovery()",
				"if !m.store.state.IsRecovering && m.store.state.Shutdown != nil {\nm.resumeWithMarker()\n} else if m.isConfirmingMarker() {\nm.advanceRecovery()"},
		).withScenario("reused-shutdown"),
		newMutant("witness-vouches-for-any-shutdown",
			substitution{"controller", "reply.ShutdownId == state.Shutdown.Id &&", ""}).withScenario("reused-shutdown"),
	}
}
