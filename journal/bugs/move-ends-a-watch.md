# A watch gets `HISTORY_LOST` after a move

## Found by

The independent audit. The promise was then reworded.

## Symptom

A cursor that was one write behind failed after a move to a node without a copy. So did one from before a restarted copy's snapshot.

## Cause

Snapshots had no events, so a loaded copy's history began at its snapshot.

## Fix

At cluster version 3, a snapshot has the changes, renewals and ended leases. Its cursor reads them from the live history, and saves none:
if the source drops one first, the snapshot gets the source's new floor. A loaded store gets its history limit at once.

## Test

`TestWatchResumesAfterAMoveToANodeWithoutACopy`, `TestSnapshotHasEveryEventThatItsSourceKeeps`.

## Cost

A node's snapshots grow by its history, about 40 MiB in all. Deleted values stay in them while they are in the history.

## What failed

The first design relied on a new copy following the log before it owns. That serves only cursors from after its snapshot.
