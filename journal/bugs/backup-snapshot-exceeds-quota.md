# A backup takes an owner over its memory quota

## Found by

An independent test of the storage fixes, by a model.

## Symptom

With 50 MB of large values being overwritten under a quota of 80 MiB, `backup` failed, and 7 to 14 acquisitions got `QUOTA_EXCEEDED`.

## Cause

[The snapshot](backup-fails-beside-large-writes.md) kept replaced records even of pages that were read, counted toward the quota, and was dropped only once the node was over the quota.

## Fix

A request for a page releases the records before it. The rest count toward no quota. They may take what the memory quota leaves and 64 MiB more,
beyond which the node drops its largest snapshot.

## Test

`TestSnapshotKeepsNoRecordOfAnEarlierPage`, `TestReadersOfOneVersionKeepTheirSnapshots` and `TestBackupSnapshotTakesNoQuotaAndIsBounded`.
In the case above, on real processes, 3 of 3 backups and all 143 acquisitions succeeded.
`TestBackupReadSurvivesOverwritesBeyondTheOwnersMemory` is an expected failure, for one of the ten reads.

## Cost

Up to 64 MiB beyond the quota. A backup still fails if, in each of its ten reads of a partition, more than that is replaced ahead of it.

## Outcome

The test passes since [the snapshot is a stream](../backup-stream.md).
