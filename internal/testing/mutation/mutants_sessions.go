package main

// listSessionMutants returns the deviations from the rules of sessions, shared keys and transfers.
func listSessionMutants() []mutant {
	const scenario = "host-faults"
	return []mutant{
		newMutant("session-ends-without-an-answer",
			substitution{"node/kv", "return session.hasEnded", "return true"},
		).withScenario(scenario),
		newMutant("session-ignores-its-reservation",
			substitution{"node/kv", "{Name: name}, getReservationKey(name), ", "{Name: name}, "}).withScenario(scenario),
		newMutant("session-notice-ends-a-revoked-one",
			substitution{"node/kv", "event != eventRevoke && !e.store", "!e.store"}).withScenario(scenario),
		newMutant("attached-handle-outlives-its-session",
			substitution{"clientcore/leases", "for len(l.attached) > 0 {", "for false {"},
			substitution{"clientcore/leases", "l.setDeadline(l.session.deadline)", "l.setDeadline(l.session.deadline + 100*l.ttl)"},
			substitution{"clientcore/leases", "attached.setDeadline(deadline)", "_ = attached"},
		).withScenario(scenario),
		newMutant("loss-suspends-no-lease-delay",
			substitution{"node/kv", "s.leaseDelay.isSuspended || applied.suspendsLeaseDelay", "false"}).withScenario("lost-attachment"),
		newMutant("snapshot-omits-the-suspension",
			substitution{"node/kv", "l.store.leaseDelay.isSuspended = true", ""}).withScenario("lost-attachment"),
		newMutant("lease-delay-counts-its-suspension",
			substitution{"node/kv", "d.isSuspended, d.countedFrom = false, now", "d.isSuspended = false"}).withScenario("lost-attachment"),
		newMutant("lease-delay-starts-without-a-revocation",
			substitution{"sessions", "r.readVersion, r.revokeSessions, ", "r.readVersion, "}).withScenario("lost-attachment"),
		newMutant("semaphore-admits-one-more",
			substitution{"node/kv", "return r.HolderCount < r.PermitCount", "return r.isShared() && r.HolderCount <= r.PermitCount"},
		).withScenario(scenario),
		newMutant("writer-joins-readers",
			insertAfter("node/kv", "current.PermitCount != waiter.PermitCount", " && false")).withScenario(scenario),
		newMutant("claim-succeeds-twice",
			substitution{"node/kv", "current.Marks&records.MarkOffered == 0 || ", ""}).withScenario(scenario),
	}
}
