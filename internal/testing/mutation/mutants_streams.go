package main

// listStreamMutants returns the deviations from the rules by which a stream leaves no gap in a watch.
func listStreamMutants() []mutant {
	return []mutant{
		newMutant("progress-precedes-events",
			substitution{"node/kv", "source.publish(source.getVersion())", "_ = source"},
			substitution{"node/kv", "e.source.publish(e.store.version)", "if e.store.version%4 == 0 { e.source.publish(e.store.version) }"},
		).withScenario("lagging-watches"),
		newMutant("progress-passes-lost-update",
			substitution{"clientcore/watches", "s.sender, s.early[update.Sequence] = address, update",
				"s.sender, s.early[update.Sequence], s.sequence = address, update, update.Sequence-1"},
		).withScenario("lagging-watches"),
		newMutant("progress-passes-unread-events",
			substitution{"clientcore/watches", "w.rewindToUnread(cursor.positions)", ""}).withScenario("lagging-watches"),
		newMutant("fallback-passes-its-event",
			substitution{"node/kv", "after: s.getVersion() - 1}", "after: s.getVersion()}"}).withScenario("lagging-watches"),
		newMutant("addition-skips-history",
			substitution{"node/kv", "if point.after >= version {", "if true {"}),
		newMutant("addition-ignores-history-floor",
			substitution{"node/kv", "point.after < store.history.getFloor(!needsRenewals) ||", ""}).withScenario("lagging-watches"),
		newMutant("addition-unconfirmed",
			substitution{"node/kv", " && source.GetConfirmedRound() >= a.round", ""}).withScenario("watch-at-old-owner"),
		newMutant("addition-forgets-versions",
			substitution{"clientcore/watches", "encodePositions(g.positions, g.hasVersions)", "encodePositions(g.positions, false)"},
		).withScenario("reopened-streams"),
		newMutant("watch-overlooks-renewals",
			substitution{"node/kv", "record.Version > after ||", ""}).withScenario("sparse-watches"),
	}
}
