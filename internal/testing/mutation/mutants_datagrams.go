package main

// listDatagramMutants returns the deviations from the at-most-once delivery of datagram sessions.
func listDatagramMutants() []mutant {
	const directory = "transport/datagram"
	return []mutant{
		newMutant("datagram-skips-replay-window",
			substitution{directory, "*word |= bit", ""}).withScenario("random-datagrams"),
		newMutant("datagram-join-repeats-node-nonce",
			substitution{directory, "fillRandom(t.random, random[:])", ""}),
	}
}
