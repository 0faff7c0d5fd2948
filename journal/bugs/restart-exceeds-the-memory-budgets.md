# A restart needed many times the memory and time of normal operation

## Found by

Independent tests of storage and of replication, by models.

## Symptom

Up to 4.5 GB and 58 s for 170 MiB of data: after a member's absence, with many partitions, or after splits.

## Cause

Replay freed entries only as far as the absent member had them, gave each copy 1 MiB of history, and ran an ancestor's log once for each descendant.

## Fix

Replay trims logs and history to the node's budgets. Copies with the same files share one loader, which is split where the log's records show the split.

CI then still measured 538 MiB against 219 MiB. Replay held a running node's 128 MiB of entries beside its 64 MiB of segments, and a whole
segment's garbage arose within one concurrent collection, which counted it as live. Replay now keeps 8 MiB of entries, and leaves the rest
in the archive. It works in batches of 2 MiB, and waits for a collection between two of them if the heap exceeds its goal.

## Test

`TestReplayObeysTheMemoryBudgets`, `TestRestartAfterSplitsNeedsNoMoreMemory`, `TestRestartAfterAMembersAbsenceNeedsNoMoreMemory`, `TestRestartWithManyPartitionsNeedsNoMoreMemory`.

## Cost

A restart reads two segments at a time, not three, and waits for some collections. A follower that lags after it is served from the disk.
