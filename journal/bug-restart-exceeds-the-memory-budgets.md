# A restart needed many times the memory and time of normal operation

## Found by

Independent tests of storage and of replication, by models.

## Symptom

Up to 4.5 GB and 58 s for 170 MiB of data: after a member's absence, with many partitions, or after splits.

## Cause

Replay freed entries only as far as the absent member had them, gave each copy 1 MiB of history, and ran an ancestor's log once for each descendant.

## Fix

Replay trims logs and history to the node's budgets. Copies with the same files share one loader, which is split where the log's records show the split.

## Test

`TestReplayObeysTheMemoryBudgets`, `TestRestartAfterSplitsNeedsNoMoreMemory`, `TestRestartAfterAMembersAbsenceNeedsNoMoreMemory`, `TestRestartWithManyPartitionsNeedsNoMoreMemory`.

## Cost

A restart reads two segments at a time, not three.
