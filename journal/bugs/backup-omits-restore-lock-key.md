# A backup omitted the key `epochkv/restore-lock`

## Found by

An independent test of the operator's tools, by a model.

## Symptom

A plain key of that name was absent after a backup and a restore.

## Cause

[The lock among restores](resumed-restore-undoes-deletes.md) had that name, and a backup dropped it.

## Fix

The lock's name ends in the file's checksum, so no key of the file can equal it, and a backup drops nothing.

## Test

`TestKeysThatResembleTheLockAreRestored`.

## Cost

A backup is rejected while that lock is held.

## What failed

At first a backup accepted the lock, and so succeeded with only that record between a restore's lock and its marker:
`TestBackupFailsIfARestoreHasBegun`.
