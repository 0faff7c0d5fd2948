# A large value at the first key prevents the automatic split

## Found by

An independent test of the controller, by a model.

## Symptom

A partition of 16.5 MB with a split size of 4 MB never split, because of one key of 500 KB.

## Cause

The sample of 32 records always includes the first, and is weighed by size. So that record seemed to be most of the data.

## Fix

A routing key that dominates the sample prevents a split only if its estimated size is also half of the partition. Its largest sample counts
only for itself.

## Test

`TestLargeFirstRecordPreventsASplitOnlyIfItIsMostOfTheData`.

## Cost

None.
