# A replica that had copied a wrong entry confirmed the waiting owner

## Found by

[The project's own journal](../diverged-successor.md#a-restarted-owner-waits-for-a-match).

## Symptom

A restarted owner had a wrong entry on its disk, and waited beside a correct replica. The third member returned, took that entry or a snapshot, and matched. The owner then served the wrong value.

## Cause

Any match ended the wait, and the owner did not learn of a mismatch.

## Fix

A follower also acknowledges a mismatch. If a follower has lacked entries [since the owner's start](new-epoch-confirms-waiting-owner.md), or the owner has fetched from it, its match counts only at its repetition 50 ms later.
If another follower differs by then, the owner fetches the copied entries from that one, and compares them with its own. If they are equal, the difference lies before them, where the matching follower is independent.
The members keep their logs until the owner serves. A match after a snapshot never counts beside a mismatch.

The first version made no such comparison. On real processes, with one wrong disk and a third member that had missed writes, the correct owners of half the partitions then waited for an operator.

**Open:** with the third copy absent, the match counts. After a power loss one of two copies usually lacks an entry, and nothing but the other's disk has it, so the alternative is to wait for the absent member each time.
The owner also forgets who has copied from it at its next restart, and the replica that has matched can succeed it. Both then have two equal copies against one, like a correct majority.

## Cost

A restarted owner whose only running replica was behind serves 50 ms later. A correct one waits for `partition move` if one replica is wrong, and the other has lacked the entry in question or needs a snapshot.

## Test

`TestCopyOfAWrongEntryConfirmsNoOwnerBesideAReplicaThatDiffers`, `TestCopyOfEntriesThatADifferingReplicaAlsoHasConfirmsTheOwner`.
