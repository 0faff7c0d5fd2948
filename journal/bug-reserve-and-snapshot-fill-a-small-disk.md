# Overwrites of a large partition fill a small disk below its quota (open)

## Found by

An independent test of storage, by a model.

## Symptom

One client overwrote 200 MB in one partition, on file systems of 1,000 MiB. All three nodes got `ENOSPC` at once, in 9 episodes, and
renewals waited up to 2.5 s. This is a regression: with 0.2.0 the longest wait is 0.1 s. With 265 MB on 860 MiB, where nodes of 0.2.0 exit,
1 of 3 runs took no further write until it ended, over 30 s later.

## Cause

`getLogLimit` and `checkDiskSpace` give the log the quota less the data or the finished snapshots. Neither counts
[the reserve](bug-overwrites-fill-the-disk.md), nor the snapshot that is being written beside its predecessor. Each is about as large as the largest copy.

## Fix

None yet. The next things to try are omitting the watch history from snapshots under disk pressure, and charging the reserve to the quota.

## Test

`TestOverwritesOfALargePartitionBelowTheQuotaFillNoDisk`, an expected failure.

## Cost

None yet.

## What failed

A larger reserve, with a second segment and room for the growth of all snapshots and their history, broke `TestOverwritesThatOutrunCompactionFillNoDisk`.
