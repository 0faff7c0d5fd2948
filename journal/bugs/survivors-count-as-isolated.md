# Two survivors that shared no partition both counted as isolated

## Found by

An independent test of the controller, by a model.

## Symptom

After two of four nodes were declared lost, nothing recovered, and `accept-loss` was rejected.

## Cause

`isIsolated` counted lost peers as cuts, so neither survivor could take a copy.

## Fix

For a node that reports, only partitions with another member that is not silent count.

## Test

`TestSurvivorsThatSharedNoPartitionRepairEachOther`.

## Cost

None.
