package main

// listRecoveryMutants returns the deviations from the rules for version floors and lease delays.
func listRecoveryMutants() []mutant {
	return []mutant{
		newMutant("loss-without-lease-delay",
			substitution{"node", "ids.Version(epoch.VersionFloor), epoch.LeaseDelayMs,", "ids.Version(epoch.VersionFloor), 0,"},
		).withScenario("lost-lease"),
		newMutant("loss-without-version-floor",
			substitution{"node", "kv.EncodeAcceptedLoss(ids.Version(epoch.VersionFloor),", "kv.EncodeAcceptedLoss(0,"},
		).withScenario("accepted-loss"),
		newMutant("handoff-in-lease-delay",
			substitution{"node/kv", "else if e.store.leaseDelay.isActive()", "else if false"},
		).withScenario("lost-lease"),
		newMutant("renewal-in-lease-delay",
			substitution{"node/kv", "request.StartsTTL() || request.StartsTerm ||", "request.StartsTTL() && request.Token == 0 ||"},
			substitution{"node/kv", "s.lossVersion = s.version", ""},
		).withScenario("lost-lease"),
		newMutant("snapshot-omits-lease-delay",
			substitution{"node/kv", "l.store.leaseDelay.extend(reader.ReadUvarint(), now)", "reader.ReadUvarint()"},
		).withScenario("lost-lease"),
	}
}
