# A replica that received several snapshots needed twice the memory of its data

## Found by

A review of the code, by a model, suspected it. A test with real processes confirmed it.

## Symptom

A node with 1.2 GB in 8 partitions and a quota of 1,300 MiB was paused while all records were overwritten twice. Its catch-up peaked at 2,506 MiB,
above the documented bound of 2,233 MiB.

## Cause

A transfer builds a new store beside the old one, and a node accepted 8 transfers whatever their size.

## Fix

A further transfer is queued if the records, with each store that is being replaced counted twice, would exceed 9/8 of the quota.
One transfer can always run, and one more for which a partition waits. The same test peaks at 1,570 MiB.

## Test

`TestConcurrentSnapshotsStayWithinTheReceiversMemory`.

## Cost

Near its quota, a replica receives large partitions one after another, also in a failover.

## What failed

One partition is still held twice, which matters if a `{tag}` prevents its split (`TestSnapshotOfOneLargePartitionStaysWithinTheReceiversMemory`, an expected failure).
Freeing the old store first was not tried: the copy counts in seals until the new one is durable, so a failed transfer would have to load it from the disk again.

## Outcome

Fixed: a receiver without room [loads the records after it has freed the old ones](../disk-space-and-copies.md#a-received-snapshot). The test now measures memory instead of the incomplete file.
