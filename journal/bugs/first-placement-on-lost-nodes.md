# A partition that was first placed on lost nodes never served

## Found by

An independent test, by a model, on real processes.

## Symptom

Three nodes registered and stopped for good before the first placement. After they were declared lost, the partitions on them did not serve, and no command repaired them.

## Cause

Without a report from a member, the next epoch kept one lost member, as it does for an active partition. But a first epoch needs all three.

## Fix

Before the first activation, every member that is declared lost is replaced.

## Test

`TestPartitionThatIsFirstPlacedOnLostNodesServes`.
