# A transaction that deleted 1,280 keys in disjoint ranges was too large

## Found by

An independent test, by a model, on real processes.

## Symptom

128 deletions of 10 keys each, in descending order, were rejected for passing too often over deleted keys. No release had this bug.

## Cause

`Table.Ascend` did not know the end of a range. It skipped and counted the uncommitted deletions after the range, up to the next present record, so the count was quadratic and reached `maxSkippedCount`.

## Fix

`Ascend` takes the end, and stops there.

## Test

`TestDeletionsOfDisjointRangesPassNoDeletedKeys` fails without the fix.
