# Overwrites of a large partition fill a small disk below its quota

## Found by

An independent test of storage, by a model.

## Symptom

One client overwrote 200 MB in one partition, on file systems of 1,000 MiB. All three nodes got `ENOSPC` at once, in 9 episodes, and
renewals waited up to 2.5 s. This is a regression: with 0.2.0 the longest wait is 0.1 s. With 265 MB on 860 MiB, where nodes of 0.2.0 exit,
1 of 3 runs took no further write until it ended, over 30 s later.

## Cause

`getLogLimit` and `checkDiskSpace` gave the log the quota less the data or the finished snapshots. Neither counted
[the reserve](overwrites-fill-the-disk.md), nor the snapshot that is being written beside its predecessor. Each is about as large as the largest copy.

## Fix

The log's limit and maximum leave room for both. If the quota is too small for that, snapshots omit the history, and the reserve shrinks
while a large one is written. It grows again once the predecessor is removed.

An independent test of that fix, by a model, still filled disks of 1,000 MiB for good with 295 MiB in one partition: renewals take the log to 1.5 times
its limit, beside two snapshots. The limit now falls until all of that fits into a file system of which the quota is 60%.

Further seeds and leads showed these faults in the same code:

- A new segment took the freed reserve. While the file system is full, new segments have 1 MiB.
- Compaction of a full disk never ended while uncommitted entries filled a segment. It now ends at the log's end as of the `ENOSPC`,
  and an owner whose replicas lack space takes at most 4 MiB of them.
- A crash while `reserve` was created left it empty, which stands for a full file system. It is now renamed into place.
- A log write that did not fit ended the process although the reserve was unused. It now frees the reserve, and is repeated once, if at most 8 MiB are unwritten.
- Each child of a split counted its ancestor's snapshot.
- An excluded or recovering replica counted as accepting entries, so leases expired while the other replica's disk was full.

## Test

`TestOverwritesOfALargePartitionBelowTheQuotaFillNoDisk`, `TestFrameThatDoesNotFitIsWrittenAgainAfterFreeSpace`, `TestSparesKeepTheInitialSizeWhileSpaceIsLow`, `TestCrashWhileTheReserveIsCreatedIsNoFullDisk`,
`TestChildrenCountTheirAncestorsSnapshotOnce`, `TestRenewalsBesideACopyNearTheQuotaFillNoDisk`, `TestLeaseClockStopsWhileTheOnlyCountedReplicaLacksDiskSpace`.
`TestNodesRecoverFromFullDisks` passed 198 of 200 seeds; the others showed [a further bug](spare-segment-takes-the-reserve.md).

## Cost

Near the quota, snapshots are up to four times as frequent, and each large one also rewrites up to 256 MiB of the reserve.

## What failed

- A larger reserve, with a second segment and room for the growth of all snapshots and their history, broke `TestOverwritesThatOutrunCompactionFillNoDisk`.
- The limit leaves 64 MiB for writes in flight. In the simulator, whose segments hold only two appends, a catch-up after renewals at 2 MiB/s exceeds that part.
- Repeating every such write left 10% of the seeds of `TestFullDiskHasRoomForSnapshotsWithALargeHistory` without space for good: the unwritten records took
  the reserve, whereas an exit discards them. So a node with more of them still exits (`TestFullDiskEndsNoProcessThatCatchesUp`).
- Still open: a snapshot logs its copy's uncommitted entries again, and they can exceed the reserve (`TestFullDiskHasRoomForUncommittedEntries`).
  Avoiding that needs the offset of each entry's last record, which the node does not keep.
- Still open: a node without a reserve exits when another program fills its file system (`TestFullDiskEndsNoProcessWithoutAReserve`).
  With a reserve from the first start, it still exited in 4 of 20 seeds, against 16. That was not kept, since each new node would write 32 MiB, also those of `dev` and of tests.

## Outcome

The three open cases are [fixed](../disk-space-and-copies.md): a write that does not fit waits for space, and a node accepts only entries for which it holds space.
