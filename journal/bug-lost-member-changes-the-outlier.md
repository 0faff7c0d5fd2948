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
