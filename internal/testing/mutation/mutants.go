package main

import "slices"

// mutant is a deviation from the design, as source substitutions.
type mutant struct {
	name          string
	substitutions []substitution
	// script, if set, names a file in internal/node/testdata whose harness must kill the mutant too.
	script string
	// scenario, if set, is the only scenario of the simulator that is asked to kill the mutant.
	scenario string
	// isScriptOnly marks a mutant that the simulator is not asked to kill. journal/mutation-testing.md gives the reasons.
	isScriptOnly bool
}

func newMutant(name string, substitutions ...substitution) mutant {
	return mutant{name: name, substitutions: substitutions}
}

// newScriptedMutant returns a mutant that has a script of the same name.
func newScriptedMutant(name string, substitutions ...substitution) mutant {
	return newMutant(name, substitutions...).withScript(name)
}

func (m mutant) withScript(script string) mutant {
	m.script = script
	return m
}

func (m mutant) withScenario(scenario string) mutant {
	m.scenario = scenario
	return m
}

func (m mutant) withoutSimulator() mutant {
	m.isScriptOnly = true
	return m
}

func listMutants() []mutant {
	return slices.Concat(listCommitAndReadMutants(), listEpochChangeMutants(), listProvisionalMutants(), listRestartMutants(),
		listAbsenceMutants(), listMoveAndSplitMutants(), listStateMutants(), listStreamMutants(),
		listShardMutants(), listDatagramMutants(), listClientMutants(),
		listReplicaReadMutants(), listRollbackMutants(), listRecoveryMutants(), listSessionMutants(), listNamespaceMutants())
}

func listCommitAndReadMutants() []mutant {
	return []mutant{
		newMutant("acknowledge-on-one-copy",
			insertAfter("replication", "max(c.commitIndex, getQuorumValue(o, c.getCountedIndex)", ", o.durableIndex")).withScript("paused-owner"),
		newMutant("skip-fsync",
			substitution{"storage/wal", "target.file, err = s.fs.OpenDirect(", "target.file, err = s.fs.Open("}),
		newMutant("acknowledge-before-fsync",
			insertAfter("node", "AwaitDurable() (offset uint64, isDurable bool) {", "\nif true { return 0, true }")),
		newMutant("commit-counts-recovering",
			substitution{"replication", "f != nil && f.isCurrent {", "f != nil {"}),
		newMutant("read-counts-recovering",
			substitution{"replication", "<= epoch && c.isCurrentDurable", "<= epoch"}),
		newMutant("skip-read-confirmation",
			insertAfter("node", "hasReadLease() bool {", "\nif true { return true }")).withScenario("owner-pause").withScript("paused-owner"),
		newMutant("failed-condition-unconfirmed",
			insertAfter("node", "if o.hasReadLease()", " || response.Status == api.Status_STATUS_CONDITION_FAILED")).withScript("paused-owner"),
		newScriptedMutant("read-skips-replica-promise",
			substitution{"replication", "return c.state.Promised <= epoch &&", "return"}),
		newScriptedMutant("read-skips-owner-promise",
			substitution{"replication", "c.resign()\n\tc.state.Promised", "if !c.IsServing() { c.resign() }\nc.state.Promised"}),
		newScriptedMutant("read-skips-commit-wait",
			insertAfter("node", "if waitIndex > p.store.AppliedIndex()", " && false")),
	}
}

func listEpochChangeMutants() []mutant {
	return []mutant{
		newScriptedMutant("seal-with-one-reply",
			insertAfter("replication", "tally := o.tallyReplies(o.previous, nil)", "\nif tally.currentCount > 0 { return true }")),
		newScriptedMutant("seal-counts-recovering",
			substitution{"replication", "countIf(reply.isCurrent)", "countIf(reply.hasReplied)"}),
		newScriptedMutant("seal-trusts-restarted-owner",
			substitution{"replication", "&& incarnation == ids.Incarnation(o.previous.OwnerIncarnation)", ""}),
		newMutant("promote-without-adopting",
			insertAfter("replication", "&& c.completeSeal() {", "\na.best = c.log.Last()")).withScript("seal-with-one-reply"),
		newScriptedMutant("fetch-unverified",
			insertAfter("replication", "func (c *Copy) stall() {", "\nif c.owner.adoption.best = c.log.Last(); true { c.startReplication(); return }"),
		).withScenario("readmitted-node"),
		newScriptedMutant("owner-skips-own-promise",
			substitution{"replication", "&& c.acceptTarget(target)",
				"&& (active != nil && !slices.Contains(active.Members, target.Owner) || c.acceptTarget(target))"}),
		newScriptedMutant("activate-with-one-copy",
			substitution{"replication", "durableCount >= quorumSize", "durableCount >= 1"}),
		newScriptedMutant("declared-lost-node-counts",
			substitution{"replication", "!= self && !slices.Contains(target.LostNodes, member)", "!= self"}).withoutSimulator(),
		newMutant("activate-superseded-epoch",
			insertAfter("controller/state", "type Partition struct {", "\nSuperseded *wire.EpochInfo"),
			insertAfter("controller/state", "target := change.Begin", "\np.Superseded = p.Info.Target"),
			substitution{"controller/state", "case change.Begin != nil:\n\t\ts.applyBegin(", `case change.ActivatedEpoch != 0 && change.ActivatedEpoch == p.Superseded.GetNumber():
				p.Info.Active, p.Superseded = p.Superseded, nil
				case change.Begin != nil: s.applyBegin(`},
			insertAfter("controller/state", "return change.ActivatedEpoch ==", " p.Superseded.GetNumber() || change.ActivatedEpoch =="),
			insertAfter("controller/planner", "reconcileTarget(p *state.Partition) {", `
				if r.health.FindOwnerReport(p, p.Superseded).GetOwnerPhase() == wire.OwnerPhase_OWNER_PHASE_PREPARED && !p.Superseded.IsSplit {
					r.proposer.ProposeChange(p, &wire.PartitionChange{ActivatedEpoch: p.Superseded.Number})
					return
				}`)).withScenario("forgotten-seal"),
	}
}

func listProvisionalMutants() []mutant {
	return []mutant{
		newScriptedMutant("provisional-skips-previous-owner",
			substitution{"replication", ", getValue(ids.Node(o.previous.Owner))", ""}),
		newMutant("provisional-skips-previous-quorum",
			substitution{"replication", ", getMedian(o.previous.Members, excluded, getValue)", ""},
		).withScenario("owner-with-excluded-node"),
		newScriptedMutant("provisional-skips-own-quorum",
			substitution{"replication", "return min(value, getMedian(", "_ = value\nreturn min(getMedian("},
		).withScenario("superseded-provisional-owner"),
		newMutant("provisional-read-needs-one-replica",
			insertAfter("replication", "getQuorumValue(o, c.getCountedRound)", ", round")).withScenario("owner-with-excluded-node"),
	}
}

func listRestartMutants() []mutant {
	const restoration = "p.copy.RestorePromise(info)"
	return []mutant{
		newScriptedMutant("resume-epoch-after-restart",
			insertAfter("replication", "c.Promise(ids.Epoch(active.GetNumber()))", `
				if ids.Node(active.GetOwner()) == c.config.Self && ids.Incarnation(active.OwnerIncarnation) < c.config.Incarnation &&
					c.state.HasCopy && c.state.Promised == ids.Epoch(active.Number) && c.owner == nil {
					c.owner = newOwner(c.config.Self, active, active)
					c.owner.startIndex, c.owner.durableIndex = c.log.LastIndex(), c.log.LastIndex()
					c.activate()
				}`)),
		newScriptedMutant("skip-promise-restoration", substitution{"node", restoration, ""}).withScenario("forgotten-seal"),
		newScriptedMutant("restore-only-existing-copies",
			substitution{"node", restoration, "if p.copy.GetState().HasCopy {" + restoration + "}"}).withScenario("forgotten-seal"),
		newScriptedMutant("restore-only-members",
			substitution{"node", restoration, "if p.shard.isParticipant(info) {" + restoration + "}"},
		).withoutSimulator(),
		newScriptedMutant("catch-up-ignores-incarnation",
			insertAfter("node", "ToIncarnation) != s.incarnation", " && len(message.Appends) == 0")).withScenario("delayed-appends"),
		newScriptedMutant("catch-up-by-index-only",
			substitution{"replication", "c.matchIndex >= ids.LogIndex(message.CatchUpIndex)", "c.log.LastIndex() >= ids.LogIndex(message.CatchUpIndex)"},
		).withoutSimulator(),
		newScriptedMutant("snapshot-discards-suffix",
			insertAfter("replication", "AcceptSnapshot(chunk *wire.SnapshotChunk) bool {", "\nif c.acceptEpoch(chunk.Epoch) { return true }"),
		).withScenario("duplicate-snapshot"),
		newMutant("trust-any-marker",
			substitution{"node", "isProven := n.log.isProvenCurrent(reply.PreviousIncarnation)", "_, isProven := n.config.Marker.Load()"},
		).withScenario("old-disk").withScript("seal-counts-recovering"),
		newScriptedMutant("marker-by-position-only",
			substitution{"node", "&& value.Incarnation == state.Incarnation", ""},
			substitution{"node", "&& l.provenIncarnation == previousIncarnation", ""}).withScenario("low-marker"),
		newScriptedMutant("marker-skips-owner-sync",
			insertAfter("node", "type nodeLog struct {", "\npartitions *partitionSet"),
			insertAfter("node", "n.partitions = newPartitionSet(n)", "\nn.log.partitions = n.partitions"),
			substitution{"node", "l.config.Marker.Store(", `func(value restartmarker.Value) {
				for _, p := range l.partitions.partitionList { if p.serving != nil { return } }
				l.config.Marker.Store(value)
			}(`}),
		newScriptedMutant("recovering-state-not-durable",
			substitution{"node", "n.startStorage()", ""},
			substitution{"node", "if isProven {", "n.startStorage()\nif isProven {"}).withScenario("double-restart"),
		newMutant("controller-skips-old-disk-rule",
			substitution{"controller", "if m.isConfirmingMarker() {\n\t\tm.advanceRecovery()", "if m.store.state.IsRecovering = false; m.isConfirmingMarker() {\nm.resumeWithMarker()"},
		).withScenario("reused-shutdown"),
	}
}

func listMoveAndSplitMutants() []mutant {
	return []mutant{
		newScriptedMutant("skip-new-member-wait",
			insertAfter("replication", "!slices.Contains(o.previous.GetMembers(), member)", " && o.previous == nil")),
		newMutant("former-member-deletes-early",
			substitution{"replication", "&& info.IsComplete", ""}),
		newScriptedMutant("delete-drops-promise",
			insertAfter("replication", "func (c *Copy) Delete() {", "\nc.state.Promised = 0")).withScenario("former-member"),
		newScriptedMutant("delete-ignores-epoch",
			substitution{"replication", "&& c.state.Promised <= ids.Epoch(info.Active.GetNumber())", ""},
		).withScenario("delayed-deletion-order"),
		newMutant("replay-swaps-split-halves",
			insertAfter("node", "l.trimLog(len(l.members))", "\nstores[0], stores[1] = stores[1], stores[0]")),
		newMutant("split-drops-outcomes",
			substitution{"node/kv", "{&first.outcomes, &second.outcomes}", "{{}, {}}"}),
		newMutant("child-restarts-versions",
			insertAfter("node/kv", "s.progress, records.NewTable()", "\nchild.version, child.evictionPoint = 0, 0")).withScript("split-with-lagging-member"),
		newMutant("split-drops-watch-history",
			substitution{"node/kv", "{&first.history.changes, &second.history.changes}", "{{}, {}}"}),
	}
}

func listStateMutants() []mutant {
	return []mutant{
		newMutant("revocation-frees-at-once", substitution{"node/kv", "if request.IsImmediate || e.isExpired(current)", "if true"}).withScenario("revocation"),
		newMutant("forget-request-outcomes",
			insertAfter("node/kv", "searchLimit); isFound", " && false")),
		newMutant("permit-ignores-record-version",
			substitution{"node/kv", "return max(version, e.marks.getWriteVersion(name))", "return e.marks.getWriteVersion(name)"},
		).withScenario("permits"),
		newMutant("permit-ignores-removal", insertAfter("node/kv", "event api.EventType) {\n\tif record.IsRemoved", " && false")).withScenario("permits"),
		newMutant("permit-ignores-absent-key", substitution{"node/kv", "case hasFailed:", "case false:"}).withScenario("permits"),
		newMutant("permit-outlives-owner",
			substitution{"node/kv", "floor: max(store.version, min(store.lastMarkVersion, store.version+1)), ", ""},
		).withScenario("permits"),
		newMutant("expire-early",
			insertAfter("node/kv", "now + time.Duration(record.TTLMs)*time.Millisecond", "*9/10")).withScenario("revocation"),
		newMutant("watch-skips-event",
			insertAfter("node/kv", "reader.event.version <= after", " || reader.event.version == after+1 && len(reader.unread) > 0")),
		newMutant("lock-granted-to-expired-waiter",
			substitution{"node/kv", "&waiter); !e.isExpired(&waiter) {\n\t\t\tif current", "&waiter); true {\n\t\t\tif current"},
			substitution{"node/kv", "e.removeWaiter(current.Key.Name, current.Key.Number)", ""}).withScenario("lost-lease"),
		newMutant("fence-accepts-lower-token",
			substitution{"node/kv", "condition.Fence.Token >= token && ", ""}).withScript("fence").withoutSimulator(),
		newMutant("fence-never-rises",
			substitution{"node/kv", "token < condition.Fence.Token", "token == 0"}).withScript("fence").withoutSimulator(),
		newMutant("handoff-shares-version",
			insertAfter("node/kv", "func (e *Evaluator) advanceVersion() {", "\nif true { return }")),
		newMutant("unrenewed-grant-keeps-ttl",
			insertAfter("node/kv", "if isUnrenewedGrant(record)", " && false")).withScenario("exited-waiter"),
		newMutant("renewed-grant-times-out",
			substitution{"node/kv", " && record.Token == uint64(record.Version)", ""}).withScenario("exited-waiter"),
		newMutant("repetition-keeps-deadline",
			substitution{"node/kv", "e.repeatRenewal(&lease.Record)", ""}).withScenario("repeated-acquisition"),
		newMutant("repetition-skips-replicas",
			insertAfter("node/kv", "s.table.Find(key); slot != records.NoSlot", " && s.evaluator != nil"),
		).withScenario("repeated-acquisition"),
		newMutant("repetition-ignores-lease-end",
			insertAfter("node/kv", "if lease.acceptsToken(response.Token)", " || lease.exists()")).withScenario("repeated-acquisition"),
	}
}
