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

Two gaps remain. A copy that has never been compared can become the owner, and serves until both replicas have outvoted it. And, by reasoning only: after such a rollback,
a replica that promises a later epoch before its first report no longer reports the mismatch.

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
