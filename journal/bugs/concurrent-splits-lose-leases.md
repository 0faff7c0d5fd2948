# Concurrent splits stopped partitions for over 20 s

## Found by

An independent test of the core, by a model. The fix of [another bug](split-causes-a-failover.md) had caused it.

## Symptom

16 partitions on three nodes reached 256 MiB together. Their children served nothing for up to 21.7 s, and 25 of 100 leases were lost.

## Cause

The controller began all splits within a second, but a node divides the records of one partition at a time, in 1.2 s. The controller could
not see that queue, so it could also make a node the owner that had many missed splits to do.

## Fix

A copy's report tells whether its records are still to be divided. A split, also an operator's, waits while a working member has such a copy
or another begun split. A handover waits for the new owner's records, and a failover prefers a member that has them. A node first divides the
partitions that it owns, which shortens the wait if no other member qualifies, or the controller's leader runs 0.2.0.

## Test

`TestConcurrentSplitsDoNotQueueOnANode`, `TestNodeThatMissedSplitsOwnsNoUndividedPartition` and `TestNodeThatMissedSplitsDividesItsOwnPartitionsFirst`.

The simulator and the scripts had never seen a copy wait for its records: their checkers read its state hash, which finished the split. They now leave it waiting.

## Cost

Splits that share a node take turns, so a partition can exceed the split size for longer. Reports have one more field, which earlier releases ignore.
