# A new epoch confirmed a waiting owner that had diverged

## Found by

An independent test, by a model, on real processes.

## Symptom

A restarted owner had a wrong entry, and the third member had copied it. The owner [waited](copied-fault-confirms-waiting-owner.md) beside the correct replica.
The sole controller member then rebooted, and the owner served the wrong values until an operator acted.

## Cause

What a follower had copied, and whether it differed, lasted for one epoch. The end of the doubt began another with the same owner. The third member copied nothing in it, so its match confirmed the owner at once.

## Fix

An unconfirmed owner keeps both facts for its later epochs, through splits too. A mismatch can now be known before that replica has joined the epoch, when it would reject the fetch of its entries.
The owner therefore fetches only once it has the epoch-start entry. A correct owner would otherwise take the rejection for a difference.

**Open:** the facts are in memory, so the owner's next restart erases them, and the replica that has matched can still succeed it.
Sending the follower's durable `CopiedIndex` and `CopySource` with its match would outlast a restart, and was not built. Nothing lowers that index on a node, so the range to compare would often precede the logs,
and a correct owner would wait beside any wrong replica.

## Cost

A new epoch no longer ends the wait of a correct owner whose only matching replica has needed a snapshot beside a wrong one. That takes `partition move`, as it did within one epoch.

## Test

`TestCopyOfAWrongEntryConfirmsNoOwnerBesideAReplicaThatDiffers`, `TestOwnerComparesEntriesInALaterEpochOnceTheDifferingReplicaHasJoinedIt`.
`TestCopyOfAWrongEntryConfirmsNoOwnerThatRestartsAgain` is the expected failure.
