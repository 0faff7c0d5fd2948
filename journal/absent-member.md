# A reboot while another member is absent

## The problem

In 0.1.0, three nodes served nothing after this sequence: kill the owner, wait 2 s, and reboot the new owner with its disk intact.
A controller of three did the same: kill one member, wait 2 s, and reboot another cleanly. A read had no answer after 30 s in
either case, although a majority was running with all the data. A Raft store that trusts its disks goes on.

The cause is the rule against old disks. A rebooted member may have been restored from a backup, so it counts for nothing. The
remaining member may have missed commits between the two others. Nothing recorded that there had been none.

No check found it, because the wait was the specified result. `old-disk` and `controller-disk` require it, and the random
scenario requires service only after every fault has ended. No scenario kept one member down and required service across a reboot.

## Storage nodes

| Option | Verdict |
|---|---|
| Trust a disk that opens without damage | Loses a write: `MUTANT_SEAL_COUNTS_RECOVERING`, and the `old-disk` scenario. |
| Leave the position with the others at a clean shutdown | Rejected on paper: it does not cover a power loss. |
| A new epoch whose quorum omits the absent member | Rejected on paper. It is the simplest to prove, but each failure and each return of a replica would seal all its partitions and change their routes. |
| The owner tells the remaining replica, without the controller | Rejected on paper. A later owner does not know of that agreement, so it can commit provisionally with the returned member. The replica then seals alone and loses the write. `MUTANT_PROVISIONAL_COUNTS_EXCLUDED` is the same error. |
| The controller records the absence in one step | The owner has not heard, and commits with the absent member: `MUTANT_SEAL_BEFORE_CONFIRMATION`. |
| **The controller requests an exclusion, and the owner confirms it** | **No violation** |

[docs/internals/architecture.md](../docs/internals/architecture.md#absent-members) has the steps. After the confirmation, every commit of the epoch is on
both other members, and every read needs both. So a `current` copy on either has every commit, and its promise stops the old owner.
Each condition has a counterexample:

| Condition | Without it | Mutant |
|---|---|---|
| Commits omit the excluded member | It returns, and takes a write that the sealing copy lacks | `MUTANT_COMMIT_COUNTS_EXCLUDED` |
| Reads omit it | It confirms a read to a replaced owner | `MUTANT_READ_COUNTS_EXCLUDED` |
| Provisional service omits it | A superseded epoch commits without the sealing copy | `MUTANT_PROVISIONAL_COUNTS_EXCLUDED` |
| Its own copy completes no seal | The seal misses every write since the exclusion | `MUTANT_SEAL_BY_EXCLUDED` |
| The owner first replicates the earlier commits | The remaining replica was the lagging one | `MUTANT_EXCLUSION_SKIPS_EARLIER_COMMITS` |
| A report confirms only the revision that it names | A report from an earlier exclusion confirms a later one | `MUTANT_CONFIRMS_STALE_REPORT` |
| The exclusion is fixed once the next epoch begins | The old owner counts the member again while a seal relies on the exclusion | `MUTANT_READMITS_AFTER_BEGIN` |

The exclusion was first drafted as a field of the epoch. It is in the partition's record instead, so that an epoch never changes
after its Begin, which the simulator checks.

Two rules are for liveness only:

- A missing report is no evidence of a return. A new leader has no reports, and a restarted owner at first reports no unreachable peer.
  Either would otherwise end the exclusion just before the failover that needs it.
- An owner that does not hear the controller asks the returned replica for the partition's record. Without that, 11 of 20 seeds of
  `readmitted-node` had no service: the owner and that replica were a quorum, and the owner did not know.

The cost is three changes of the controller's record for each partition and absence, and no epoch change. A returned replica also
counts only after the controller has acted.

## Controller members

The controller has nobody above it to record an exclusion. So it uses the other design, which covers clean shutdowns only.

| Option | Verdict |
|---|---|
| Remove the absent voter, leaving a group of two | Rejected on paper. If one of the two then fails, the returned member cannot be added again. That risk lasts for the whole absence. |
| Leave the shutdown ID with a peer, which repeats it on request | The member rejoins, votes, and returns to the same disk. Two leaders in one term: `MUTANT_WITNESS_KEEPS_SHUTDOWN_ID`. |
| The peer reveals it once, but a valid marker needs no claim | The member rejoins with the third, and the ID stays valid: `MUTANT_MARKER_SKIPS_WITNESS`. |
| Every start claims, but the ID is stored without a token | A delayed message stores a claimed ID again: `MUTANT_WITNESS_KEEPS_TOKEN`. |
| Leave the ID with both peers, or at every shutdown | Rejected on paper: each holder must answer before the member rejoins, so ordinary restarts would tolerate fewer failures. |
| **One witness, only while a voter is absent; a token; every start claims** | **No violation** |

The member must also leave Raft before it logs the ID (`MUTANT_VOTES_AFTER_SHUTDOWN_RECORD`), and the ID must be that of this
shutdown (`MUTANT_ANY_SHUTDOWN_ID`).

An ordinary recovery in a group of three needs both other voters, so it consumes the ID too. In a group of five it can bypass the
witness, so such a group uses none. For the same reason the ID proves nothing once the group has changed. Those two conditions
rest on argument and on `TestWitnessDoesNotVouchAfterAChangeOfTheGroup`; the model has a fixed group.

**One case is worse than in 0.1.0.** A member stops while one voter is absent; the witness fails; the absent voter returns. With
valid markers those two used to elect a leader, and now they wait for the witness. We found no way around that: if the witness alone
may vouch for the disk, the two others must be unable to go on without it.

## Evidence

[spec/README.md](../spec/README.md) has the searches. 12,000 seeds of the random scenario passed, with 3,270 seals by one copy and 255
restarts through a witness. So did 120 seeds of each new scenario, and of the unchanged `empty-disk`, `old-disk` and `controller-disk`.
The simulator catches all eight bugs that were planted in the new rules.

The first version of the witness never passed replies to its handshake, and so did nothing. 1,000 seeds of the controller's random
tests passed on it, since a member that waits is always safe. The directed tests failed at once.
