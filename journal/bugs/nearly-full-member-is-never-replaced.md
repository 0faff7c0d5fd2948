# A member whose disk is too full for its copy is never replaced

## Found by

An independent test of the core, by a model.

## Symptom

The partition stays on two copies, although a node is idle and every node is `up`.
Trigger: A member needs a snapshot, and its disk has room for only a part of it.

## Cause

Each failed transfer frees its space, so the disk never counts as stalled. The planner has no rule for a member that stays behind.

## Fix

The owner reports a follower that is still behind after `maxSnapshotCount` snapshots, in `stuck_followers`. The planner takes such a member to be missing, and replaces it 30 s later. `status` names its disk.
Its node is then avoided, for twice as long after each failed transfer, because balancing would otherwise move the copy straight back. It is not excluded: it may be current, which would end each exclusion at once.

The controller cannot infer this from the lag, since a member can also wait for minutes behind other partitions' transfers. An owner of 0.4.0 reports nothing, and behaves as before.

## Test

`TestMemberWhoseDiskCannotStoreItsCopyIsReplaced`.
