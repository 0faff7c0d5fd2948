# Watchers of large values took an owner to twice its documented memory

## Found by

An independent test of the node, by a model.

## Symptom

22 clients watched a prefix, and one key of 1 MB in each of an owner's 21 partitions was overwritten once a second. After 50 s that owner had
1,356 MiB resident, where the documentation allows 688 MiB.

## Cause

[The events that are kept for woken watchers](waiting-watch-loses-history.md) had a limit of 64 MiB for each partition, and none for the node.

## Fix

A node's partitions share the 64 MiB. Each tick drops the oldest pinned events beyond that, whichever partition has them.

## Test

`TestPartitionsShareOneBudgetForPinnedHistory` and `TestPinBudgetDropsTheOldestEventsOfAllStores`.

## Cost

A watcher whose response is late can get `HISTORY_LOST` because of the large watched events of other partitions.

## What failed

Nothing. An equal share for each partition was not tried: from 64 partitions on, it holds no event of 1 MiB.

## Outcome

[One limit for all recent events](../push-streams.md) of 64 MiB on a node has replaced the pins and their budget.
