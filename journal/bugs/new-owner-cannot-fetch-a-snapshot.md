# A failover never ended if only a survivor that needed a snapshot reached the controller

## Found by

The project's own journal.

## Symptom

The owner was dead, one survivor had every write but no link to the controller, and the other lacked more than any log held. The partition never served.

## Cause

Only the lagging survivor could be made the owner, and a fetch carried only entries. Each epoch stalled.

## Fix

A stalled owner asks its source for a snapshot, installs it, and fetches the rest. The seal and the choice of the log are unchanged: the snapshot
holds only committed entries, and replaces only a log that lacks its position. The owner still reports the stall, so the controller first tries a
better member. After three attempts it waits while chunks arrive. A source of an earlier release sends no snapshot.

## Test

`TestFailoverEndsIfOnlyTheSurvivorThatNeedsASnapshotReachesTheController`, `TestNewOwnerThatFetchesALongSnapshotIsNotSuperseded`.
In 10,000 new seeds of `random`, new owners installed 265 such snapshots.

## Cost

If a better member returns after the third attempt, the transfer still runs to its end.

## What failed

The failover still lasts as long as the copy (`TestFailoverIsBoundedIfASurvivorNeedsALargeSnapshot`). Before that, only one disk could hold a write.

## Outcome

The expected failure remains, for [these reasons](../disk-space-and-copies.md#a-received-snapshot).
