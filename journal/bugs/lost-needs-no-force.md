# `node remove --lost` removed the last full copy without `--force`

## Found by

An independent test of the recovery commands, by a model.

## Symptom

An owner was cut off from both replicas, one of which had restarted empty. `node remove OWNER --lost` succeeded, and an acknowledged key was gone.

## Cause

`hasLostCopy` assumed that a serving owner refills an empty member, even if it could not reach that member or was the node to be removed.

## Fix

An empty member counts as a lost copy until it is rebuilt, whoever serves.

## Test

`TestLossOfACutOwnerNeedsForceBesideAnEmptyDisk`, `TestLossOfAReplicaNeedsForceWhileAnEmptyDiskIsRefilled`.

## Cost

While a copy is being refilled, `--lost` for another member needs `--force` or a wait.
