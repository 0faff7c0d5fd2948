# Overwrites below the disk quota filled every disk

## Found by

An independent test of storage, by a model.

## Symptom

With 20 MiB of data at 23% of the quota, all three nodes exited with `ENOSPC`. Most restarts failed too.

## Cause

Nothing restrained a log that outgrew its compaction. One snapshot started in each tick, and the pace of snapshots ignored the padding of frames. The log can shrink only after a snapshot, for which a full disk had no room.

## Fix

The pace counts padded bytes. Above its limit the log first makes snapshots run unpaced and back to back, then rejects ordinary writes, and then all entries. A reserve file gives a full disk room for the snapshots, and a spare segment that does not fit is no longer fatal.

## Test

`TestOverwritesThatOutrunCompactionFillNoDisk`, `TestNodesRecoverFromFullDisks`, `TestLeaseClockStopsWhileBothReplicasLackDiskSpace`.

## Cost

Up to 288 MiB of disk, written once. Writes that outrun compaction get `OVERLOADED`. A disk that an earlier release has filled has no reserve, and needs free space first.

## What failed

- The reserve was too small for [snapshots with their watch history](snapshot-history-delays-recovery.md). A larger one recovered more often, but itself filled small disks.
- Replicas that dropped entries still kept their owner's lease clock running. Their heartbeats now tell it.
