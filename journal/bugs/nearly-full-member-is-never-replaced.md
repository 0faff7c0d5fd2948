# A member whose disk is too full for its copy is never replaced

## Found by

An independent test of the core, by a model.

## Symptom

The partition stays on two copies, although a node is idle and every node is `up`.
Trigger: A member needs a snapshot, and its disk has room for only a part of it.

## Cause

Each failed transfer frees its space, so the disk never counts as stalled. The planner has no rule for a member that stays behind.

## Fix

**Open.** Proposed: Report a member whose snapshots have failed `maxSnapshotCount` times, and treat it as missing.

## Test

`TestMemberWhoseDiskCannotStoreItsCopyIsReplaced` is an expected failure.
