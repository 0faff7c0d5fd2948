# A diverged copy never becomes the owner

## The problem

The controller knew which copy had been outvoted, but only ranked it below the other candidates. A reading of `successor.go` suggested that it
could still be selected, at every cluster version. Tests in the controller's model confirmed that:

| Situation, with one diverged replica | Selected it |
|---|---|
| The owner is drained | No. A plan already stops while the copies differ. |
| The owner stops, and the correct replica is down | Yes |
| The owner and the correct replica stop together | Yes |
| The owner fails, and the correct replica's reports do not arrive | Yes |
| The owner fails, and the correct replica's first fetch stalls | Yes. A stall removed the rank on purpose. |
| An outvoted owner restarts, and the replicas' reports do not arrive | Yes |

There was also an indirect way. A correct replica that lags beyond the diverged one's log becomes the owner, and fetches that copy's snapshot.

## Options

| Option | Verdict |
|---|---|
| Keep the rank, as "a wrong copy is better than none" | No. A fault may cost time, but no right answer. |
| Exclude only the outliers | No. It leaves the snapshot. |
| Compare three hashes at one index | Not now. It would show whether two replicas that differ from the owner agree, which matters only after two independent corruptions. |
| **Exclude the suspects, and whoever would need a suspect's snapshot** | Chosen |

The partition then waits for a correct copy. If none can return, `status` shows `partition_lost`, and `accept-loss` serves from the diverged one.
The simulator injects no divergence, so this rule has no mutant. The model tests in `diverged_successor_test.go` failed without it.

## An outvoted owner that keeps running

At first such an owner served until an operator stopped it, and `partition move` could select any member, because the runbook compares the copies' data that way.
Both gave wrong answers from a copy that `status` had already named. A copy can become the owner before its first comparison, up to 5 s after its start.

| Option | Verdict |
|---|---|
| Fail over whenever both replicas differ | No. If one replica was copied from the other, the two are one vote. The runbook then has the operator move the partition to the minority and empty the others, and a failover would destroy the only correct copy. |
| Also leave an operator's move alone, as for a slow owner | No. A move to the copy that `status` names serves wrong answers for the 10 minutes of its pin. |
| **Fail over, and abandon a move to that member, exactly if `status` names it** | Chosen. That needs three current copies, and no voter that was copied since all three last agreed. |

Replicas compare only with the owner, so two that differ from it need not agree. With three different copies, every owner would be outvoted in turn.
The leader therefore replaces only the first outvoted owner, until all three agree again. That memory also keeps the remedy: the successor may fetch
the last entries from another member, which would otherwise count as a copy, and turn the remedy into "no majority".

On real processes under writes, with a value changed in a stopped node's log, the owner was replaced 6 and 7 s after a move that preceded the first comparison.
No read returned the changed value of a replica that had been outvoted: after a failover, a handover, either of those with the correct replica down, a drain, a move,
a split, a restart of that replica or of all controller members, and a rollback of the controller.
Model nodes used to keep their mismatch in a later epoch, which no real node does. The new failover then blamed its own successor, so the model now clears it.

## A rollback of the controller beside a restart

The mismatch was in two places: the replica's memory, and the controller's record. A restart of the replica erased the first, and a rollback the second.
If the owner then died before the next comparison, the diverged copy served: 158 wrong reads in one run. The first five runs had all passed, and for the wrong reason:
a tie between candidates selects the first member, and the script had always changed the second.

| Option | Verdict |
|---|---|
| Rank a replica that has matched since its start above one that has not | No. It still selects the diverged copy if the correct one does not report. |
| Report a mismatch beyond its epoch | No. That is how a [stale mismatch blamed the new owner](bugs/stale-mismatch-blames-the-new-owner.md). |
| **Log the mismatch and its epoch in the copy's state** | Chosen. It costs one record for each change of the result. Both runs that had failed then passed twice, and `TestMismatchOutlastsARestart` fails without it. |

Two gaps remained. A copy that has never been compared can become the owner, which [the next section](#a-copy-that-has-diverged-on-its-disk) narrows. And, by reasoning only: after such a rollback,
a replica that promises a later epoch before its first report no longer reports the mismatch. That was [fixed later](bugs/promise-hides-hash-mismatch.md).

## A copy that has diverged on its disk

The records in memory have checksums and are scrubbed, so a silent divergence most likely shows at a restart, which loads the disk. The owner sent its hash every 5 s, whatever had happened.
Until then the restarted copy was current and in sync, so it could become the owner, and could answer the reads of a hot partition as a replica.

[The experiment](diverged-successor/experiment.patch) changes a value in a stopped node's log, with valid checksums, and restarts the node. It injects the next event 0.3 s after the node is ready,
and then reads for 10 s. These are the wrong reads of about 2,000, in three alternating runs on a busy machine:

| Next event | Before | After |
|---|---|---|
| `partition move` to that copy | 1,521, 1,590, 1,594, for 6 s | 0, 0, 0 |
| The owner gets SIGTERM | 1,509, 2,064, 2,234, to the end | 0, 0, 0 |
| The owner is killed | 0, 2,183, 2,260, to the end | 0, 0, 0 |
| The copy is the owner's, and all three nodes restart together | 0, 0, 0 | 0, 0, 0 |
| The same, but one replica stays down | 0, 0, 0 | 0, 1,991, 2,292, to the end |

In the last two rows the result depends on which of the restarted copies becomes the owner. The last row was [fixed later](#a-restarted-owner-waits-for-a-match).
The client was reconnecting in those rows, so their zeros do not exclude a few wrong answers before the vote. A drain of the owner among four nodes, run only afterwards, kept that owner three times, with no wrong read.

| Option | Verdict |
|---|---|
| Put the hash into every append | Not built. It adds about 14 bytes to each append of the main job, and only shortens the 5 s of a copy that diverges while it runs. |
| Put hashes into the seal's replies | Not built. Members have applied different indexes, and a failover has only two copies, so a mismatch would not say which is wrong. |
| A restarted owner serves only after a replica has matched | Not built at first. It closes the last row, but a correct owner then waits beside a wrong replica too. The runbook makes each copy the owner in order to compare them, so epochs would need an override. |
| **Compare at the first contact, and treat a copy as unconfirmed until then** | Chosen. It adds nothing in a steady state. |

Its parts, each with a test that fails without it:

- The owner sends its hash with its first append to each follower's process, in each epoch and after each probe. The replica compares before it acknowledges, and reports a mismatch at once.
  That alone should give the first three rows, since the controller already avoids a known mismatch. The parts were not measured separately.
- A restarted copy answers no read as a replica until that comparison. Without this, a copy that missed the hash returned the wrong value.
- It reports `awaits_hash_comparison`. A plan waits for it, and a failover prefers an otherwise equal copy. A failover does not wait, since the owner that could compare is gone.

These rules only withhold service or choose among permitted owners, so the models are unchanged. They have no divergence.

**A side effect.** With this change, one seed of `TestLeasesOfABusyClusterSurviveAShortPowerLoss` lost 2 leases. It was the only failure of 24 seeds, against none of 23 before.
One node had become the owner of 7 of the 30 partitions, and was saturated at 70% load. After a restart of all nodes, each failover avoided the former owner, and chose greedily in the order
of the reports. The new field shows that the other candidates have restarted too, so the former owner is now kept, and with it the balance.
The table precedes that rule. One more run with it had the same first four rows, and 2,303 wrong reads in the last, where the owner is now always the changed copy.

**What no comparison can close.** An owner answers from its own state, so a divergence between two comparisons is served. Preventing that takes a second copy's result for every read and write,
which gives up read leases, and doubles the evaluation. And of two copies that differ, nothing tells which is right. Only stopping the partition avoids the wrong answers then.

## A restarted owner waits for a match

An owner whose state no other copy has seen since its restart now withholds service after its activation. It sends its hash every 50 ms, and serves once any follower reports a match.
It needs one replica for a quorum anyway, so equal copies wait only for one round trip and one tick. Release 0.4.0 reports no match, so the rule starts at cluster version 5.

The override that the earlier table asked for was not needed. A replica that has been compared does not wait as an owner, whatever the result was, and only an operator's move selects one that differs.

| Option | Verdict |
|---|---|
| A replica that differs neither confirms nor acknowledges | Not built. A correct owner that has run for months would then stop beside one wrong replica, and the runbook could not read a minority. |
| Every new owner waits for a match | Not built. It delays each failover and handover, for a copy that has diverged in the last 5 s, and still leaves an owner that diverges while it serves. |
| **Only an owner that is unconfirmed since its restart waits** | Chosen. In a steady state it adds 2 bytes to one reply in 5 s. |

The experiment's last two rows, three runs each, on a busy machine:

| Next event | Wrong reads | All reads |
|---|---|---|
| The copy is the owner's, and all three nodes restart together | 0, 0, 0 | 4,911, 5,371, 5,696 |
| The same, but one replica stays down | 0, 0, 0 | 0, 0, 0 |

In those three runs of the second row the correct copy had become the owner. That is the cost: of two copies that differ, the right one waits too.
The changed copy was the owner in five of eight runs of `TestDivergedOwnerDoesNotServeAfterARestartBesideAnAbsentMember`, and answered no read.

Two cases remain: a copy that diverges in a running process (`TestCopyThatDivergedSinceItsLastComparisonServesNoWrongValue`), and a follower that matches because it has just copied the wrong entry or snapshot, which was [narrowed later](bugs/copied-fault-confirms-waiting-owner.md).
The rule only withholds service, so the models are unchanged.

## A vote from an earlier epoch

After a failover from an outvoted owner, one more mismatch made the count two: the recorded outlier, and the replica that reported it. That outvoted the correct
successor, and cleared the real outlier. A recorded outlier that has not joined the present epoch now has no vote. The replica is a suspect while it reports
the mismatch, but the record stays as it is. `TestMismatchFromBeforeClusterVersion3BlamesNoCorrectCopy` passes with that rule alone.

## Records of release 0.3.0

Release 0.3.0 could [store the wrong outliers](bugs/stale-mismatch-blames-the-new-owner.md) when it raised a cluster to version 3. With an exclusion, such a record
would bar the correct copies.

The first plan was to delete all records at the change to version 4. That has two faults. The diverged copy is a candidate until the next comparison. And a record can know
more than a comparison: if a lost replica was rebuilt from the diverged owner, the wrong copies are the majority.

So in a cluster that began below version 3, the change to 4 waits until both replicas of each such partition have compared their hashes. The same command replaces the record
with that result. A record stays if it spares the owner and one of its outliers was copied, since an operator has then selected the minority. If the owner is in
a majority that includes a copy, the majority wins: that changes no answer that clients get, and `status` still says that no majority is proven.
