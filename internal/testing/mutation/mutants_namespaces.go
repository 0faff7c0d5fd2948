package main

// listNamespaceMutants returns the deviations from the rules of etcd namespaces.
func listNamespaceMutants() []mutant {
	return []mutant{
		newMutant("namespace-write-ignores-pending-entries",
			substitution{"node/kv", "mvcc.Write(e.getNamespacePartition(true)", "mvcc.Write(e.getNamespacePartition(false)"},
		).withScenario("namespaces"),
		newMutant("namespace-keep-alive-writes-nothing",
			substitution{"node/kv/mvcc", "n.startTTL(id, ttlSeconds)\n\treturn []", "return []"},
		).withScenario("namespaces"),
		newMutant("namespace-sweep-removes-watched-change",
			substitution{"node/kv/mvcc", "change == nil || change.ModRevision > n.head.CompactRevision", "change == nil"},
			substitution{"node/kv/mvcc", "change.ModRevision > lastRevision", "lastRevision < 0"},
		).withScenario("namespaces"),
	}
}
