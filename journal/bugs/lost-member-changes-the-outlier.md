# After `--lost` beside a diverged owner, a failover avoided the only correct copy

## Found by

A review of the code, by a model.

## Symptom

Both replicas differed from their owner, and one was declared lost. The other then counted as the outlier, so the owner or a copy of it served on after a failover.

## Cause

The outlier was derived from the present number of differing replicas.

## Fix

The partition's record lists the outvoted members, and those that match them, instead of those that differ from the owner.

## Test

`TestCorrectCopySucceedsADivergedOwnerAfterTheOtherIsLost`.

## Cost

None. Below cluster version 3 there is no such record, and the bug remains: `TestCorrectCopySucceedsADivergedOwnerBelowClusterVersion3` is its expected failure.

## What failed

No complete fix exists below cluster version 3. After the loss, the reports are the same whether the owner or the remaining replica has diverged, so only a record can tell.
A controller member of 0.2.0 would omit that record from its state and snapshots, and as the leader it ignores mismatches when it selects a successor.

## Outcome

The case of earlier releases has ended: the controller decides nothing below cluster version 3. See [the oldest supported release](../oldest-supported-release.md).
