package main

// listReplicaReadMutants returns the deviations from the rules for reads at replicas, and for reads that share a request.
func listReplicaReadMutants() []mutant {
	return []mutant{
		newMutant("replica-read-skips-promise",
			substitution{"replication", "return c.state.Promised == epoch && ", "return "}),
		newMutant("replica-read-while-recovering",
			substitution{"replication", "== epoch && c.isCurrentDurable", "== epoch"}),
		newMutant("replica-read-skips-wait",
			substitution{"node", "if p.store.AppliedIndex() < readIndex {", "if false {"}),
		newMutant("replica-read-skips-log-match",
			substitution{"replication", "if c.matchIndex < index {", "if c.log.LastIndex() < index {"},
		).withScenario("read-at-divergent-replica"),
		newMutant("read-index-is-reused",
			substitution{"node", " && q.reads.At(q.indexedCount).round <= round", ""}).withScenario("read-behind-late-index"),
		newMutant("read-index-is-uncommitted",
			substitution{"replication", "return 0\n\t}\n\treturn c.commitIndex", "return 0 }\nreturn c.log.LastIndex()"},
		).withScenario("read-before-commit"),
		newMutant("read-index-from-provisional-owner",
			substitution{"replication", "!c.IsServing() || c.IsServingProvisionally()", "!c.IsServing()"},
		).withScenario("read-in-provisional-epoch"),
		newMutant("read-index-for-learner",
			substitution{"replication", "f == nil || !f.isMember ||", "f == nil ||"}),
		newMutant("read-index-for-excluded",
			substitution{"replication", " || replica == ids.Node(o.exclusion.GetMember())", ""},
		).withScenario("random-replica-reads"),
		newMutant("read-joins-sent-request",
			substitution{"clientcore/calls", "|| !e.isUnsent(leader) ", ""}),
	}
}
