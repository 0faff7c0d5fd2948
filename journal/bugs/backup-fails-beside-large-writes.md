# `backup` failed beside a stream of large writes

## Found by

An independent test of backup, restore and upgrades, by a model.

## Symptom

With four concurrent puts of 1 MiB into a partition of several pages, every `backup` exited 1 with "watch history lost".

## Cause

The command brings its earlier pages to the last page's version from the watch history, values included. The history keeps 8 MiB, and the writers outran one reader.

## Fix

Once it has lost the history, the command pages through a snapshot of the owner, which keeps each record that a later write replaces. That needs at most the size of the partition, however fast the writes are. The history is still tried first, because it needs no memory and survives a failover.

## Test

`TestBackupIsAtomicBesideWritesThatOutrunTheHistory`, `TestSnapshotPagesShowOneVersion`, `TestBackupSucceedsBesideLargeWrites`.

## Cost

The replaced records take [memory in the owner](backup-snapshot-exceeds-quota.md).

## What failed

Watching only keys and reading the changed ones again was worked out on paper. It never ends for a tag that is rewritten continuously and exceeds one transaction's size.
