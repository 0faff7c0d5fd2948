package main

// listShardMutants breaks the rules by which shards share a log, peer links and the node's own state.
func listShardMutants() []mutant {
	return []mutant{
		newScriptedMutant("shard-trusts-another-write",
			substitution{"node", "l.markedOffset.Store(uint64(durable))", "l.markedOffset.Store(uint64(l.End()))"}).withoutSimulator(),
		newMutant("shard-reads-with-a-sent-round",
			substitution{"node", "return s.lastRound.Load() + 1", "return max(s.lastRound.Load(), 1)"},
		).withScenario("random-replica-reads"),
		newMutant("shard-missing-from-checkpoint",
			substitution{"node", "return encodeStates(s.partitionList)",
				"return encodeStates(slices.DeleteFunc(slices.Clone(s.partitionList), func(p *partition) bool { return p.shard.index > 0 }))"}),
		newMutant("shard-message-repeats-relays",
			substitution{"node", "if message.Round <= sender.relayedRound {", "if false {"}),
	}
}
