# The watch history in snapshots delayed failovers and blocked full disks

## Found by

CI, in seed 9 of the simulator's `lagging-survivor`, and further seeds of the tests for full disks.

## Symptom

A failover to a survivor that needed snapshots took 9 s instead of 5 s. A node with a full file system often never resumed.

## Cause

[Every snapshot had the history](move-ends-a-watch.md), which can be larger than the records. The reserve had no room for it.
A node that restarted on a full file system also accepted entries until its first tick, and they took the reserve's space.

## Fix

`Cursor.SkipHistory` omits the rest of the history. Transfers to members use it from the start, and local snapshots once the log is under pressure.
Transfers to learners keep the history. A restart on a full file system accepts no entry.

## Test

`lagging-survivor`, `TestFullDiskHasRoomForSnapshotsWithALargeHistory`, `TestSkippedHistoryLeavesNoGap`.

## Cost

As in 0.2.0, a cursor from before such a snapshot gets `HISTORY_LOST` if that copy becomes the owner.
