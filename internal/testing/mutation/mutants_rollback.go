package main

// listRollbackMutants returns the deviations from the rules that make a rollback of the controller harmless.
func listRollbackMutants() []mutant {
	const pendingScript = "rollback-ignores-pending-move"
	return []mutant{
		newScriptedMutant("rollback-seal-by-owner-alone",
			insertAfter("replication", "case tally.replyCount < quorumSize && tally.isAwaitingReply", " && false"),
		).withoutSimulator(),
		newScriptedMutant(pendingScript,
			substitution{"replication", "c.hasSealedPendingMoves() && ", ""}).withoutSimulator(),
		newMutant("rollback-pending-move-needs-one-reply",
			substitution{"replication", "hasQuorum := tally.currentCount >= quorumSize", "hasQuorum := tally.currentCount > 0"},
		).withScript(pendingScript).withoutSimulator(),
		newMutant("rollback-records-not-stored",
			substitution{"node", "PromisedEpoch: uint64(state.Promised), Records: state.Records,", "PromisedEpoch: uint64(state.Promised),"},
		).withScript(pendingScript).withoutSimulator(),
		newScriptedMutant("rollback-ignores-later-activation",
			substitution{"replication", "return records.GetActive().GetNumber() > active.GetNumber()", "return false"},
		).withScenario("unreported-activation"),
		newScriptedMutant("rollback-reuses-an-epoch-number",
			insertAfter("replication", "&& !IsSameEpoch(other, epoch)", " && false")).withoutSimulator(),
		newMutant("rollback-trusts-adopted-removals",
			insertAfter("controller/state", "return removedCount > 1 && (hasAdoptedRemoval || epoch.Doubt != s.Doubt)", " && false"),
		).withScenario("removed-replicas"),
		newMutant("rollback-skips-removed-pending-members",
			insertAfter("replication", "tally.isAwaitingReply || lacksWitness", " && false")).withScenario("removed-pending-members"),
		newMutant("rollback-restores-no-departure",
			substitution{"controller/fsm", "uint32(r.ClusterVersion), n.Departures", "uint32(r.ClusterVersion), nil"},
		).withScenario("emptied-former-member"),
		// A doubt is a second defense against this one, which cluster version 4 lacks.
		// TestAdoptionRestoresTheLatestDeparture detects the first substitution alone.
		newMutant("rollback-adopts-no-departure",
			substitution{"controller/state", "s.adoptDepartures(record)", ""},
			insertAfter("controller", "|| m.hasProvenMajority(doubt)", " || true"),
		).withScenario("emptied-between-losses"),
		newMutant("rollback-repeats-revisions",
			substitution{"controller/planner", "command.RevisionFloor = b.proposedFloor", ""}),
		newMutant("rollback-repeats-node-ids",
			substitution{"controller/state", "ids.DeriveNode(s.Identity.ClusterID, register.Name)", "len(s.Nodes) + 1"},
		).withScenario("lost-registrations"),
	}
}
