package main

// listSubscriptionMutants returns the deviations from the rules by which a subscription leaves no gap in a watch.
func listSubscriptionMutants() []mutant {
	return []mutant{
		newMutant("notification-passes-its-event",
			substitution{"node/kv", "member.notify(s, version-1)", "member.notify(s, version)"}),
		newMutant("subscription-skips-history",
			substitution{"node/kv", "if event.version > point.after {", "if false {"}),
		newMutant("subscription-ignores-history-floor",
			substitution{"node/kv", "point.after < store.history.getFloor(!needsRenewals) ||", ""}),
		newMutant("topic-stays-disarmed",
			substitution{"node/kv", "m.group.armed.add(source.slot)", "if m.groupIndex == 0 { m.group.armed.add(source.slot) }"}),
		newMutant("checkpoint-unconfirmed",
			substitution{"node/kv", "return source.GetConfirmedRound() >= s.round", "return true"}).withScenario("watch-at-old-owner"),
		newMutant("watch-overlooks-renewals",
			substitution{"node/kv", "record.Version > after ||", ""}).withScenario("sparse-watches"),
		newMutant("progress-precedes-notification",
			substitution{"clientcore/watches", "notified := u.applyNotifications(",
				"if len(starting) == 0 { advanceSegments(u.segments, update.Progress) }\nnotified := u.applyNotifications("}),
		newMutant("merge-forgets-versions",
			substitution{"clientcore/watches", "encodePositions(positions[w], true)", "encodePositions(positions[w], false)"},
		).withScenario("merged-watches"),
	}
}
