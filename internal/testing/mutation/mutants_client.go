package main

// listClientMutants returns the deviations from the rules for a client's waiters and unknown writes.
func listClientMutants() []mutant {
	return []mutant{
		newMutant("waiter-trusts-expired-grant",
			substitution{"clientcore/leases", "a.token = result.Response.Token\n\t\t\ta.confirm()",
				"result.FirstAttemptAt = a.manager.scheduler.Now()\n" +
					"a.finish(a.manager.newLease(&a.options, result.Response.Token, result), result)"},
		).withScenario("exited-waiter"),
		newMutant("keyed-write-is-not-resolved",
			substitution{"clientcore/calls", "e.addKeyedWrite(call.Request)", ""}).withScenario("unknown-keyed-write"),
		newMutant("late-attempt-passes-resolution",
			substitution{"node/kv", "case e.hasSeenOutcome(request, key), isResolve", "case !isResolve, isResolve"},
		).withScenario("unknown-keyed-write"),
	}
}
