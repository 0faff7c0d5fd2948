# A backup by 0.3.0 made semaphores and the keys of sessions permanent

## Found by

Two independent tests, by models.

## Symptom

After the restore, a semaphore's key was a plain value, so nobody could acquire it. The key of a dead session stayed for good.

## Cause

Only the `backup` command omitted these records, and that of 0.3.0 does not know them.

## Fix

[The servers reject that command](old-backup-omits-namespaces.md). Its existing files have kept the unknown fields, so `restore` now applies the same filter.

## Test

`TestRestoreOmitsTheSharedAndAttachedKeysOfAnEarlierCommand`.
