# A backup takes an owner over its memory quota (open)

## Found by

An independent test of the storage fixes, by a model.

## Symptom

With 50 MB of large values being overwritten under a quota of 80 MiB, `backup` fails, and 7 to 14 acquisitions get `QUOTA_EXCEEDED`.

## Cause

[The snapshot](bug-backup-fails-beside-large-writes.md) keeps replaced records even of pages that were read, and is dropped only once the node is over the quota.

## Fix

None yet. It should skip those records, and be dropped before the quota.

## Test

`TestSnapshotKeepsNoRecordOfAnEarlierPage` is an expected failure for the first cause.
