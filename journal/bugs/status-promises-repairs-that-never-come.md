# `status` promised repairs that never came

## Found by

Independent tests of zones and of the core, and a review of the project's records, by models.

## Symptom

- The remedy of a degraded partition was "none needed" or "wait", although no node could take the copy, the owner reached none, the member's disk was too small, or an overload postponed the repair.
- A drain without any receiver had no problem.
- `memory` was `yes` for a zone although the free space was in pieces that were smaller than the partitions.
- A zone whose disks had all stalled was `up`, so no zone alert fired, and its repair could fill the other zones' quotas.
- After a rollback of the controller, `partition list` showed an earlier epoch without any sign of it.

## Cause

The remedy counted the working nodes of the whole cluster, and not those that the partition could use. The memory check compared sums.

## Fix

`findObstacle` examines each node for the partition, and names what stops the one that is nearest to a transfer. Repairs and drains share it.
Its first form examined every link: with 600 overloaded nodes and 2,040 degraded partitions in the model, one `status` held the leader for 2.3 s. It now examines a link only if that can change the answer.

The memory check places the zone's copies with the planner's own search. That took 25 ms for each zone of 2,040 copies, and runs in each `status` and each scrape. So it is skipped where the space is ample, and limited to 1,024 copies.
Above that, it says `yes` only if the sums hold with room for the largest copy left on each node, and otherwise `unknown`.

A stalled node counts toward a zone that is down. A partition in [doubt](../doubt.md) has a `change` that says so. The controller cannot show the later epoch before a member has reported it.

## Test

`TestPlacementInvariantsHoldUnderRandomFaults`, `TestStatusExplainsADrainBesideFailedNodes`, `TestStatusPromisesNoRepairThatAnOverloadPostpones`, `TestMemoryCheckCountsNoSpaceThatIsSmallerThanACopy`,
`TestMemoryCheckOfALargeZoneLeavesAMarginOfOneCopy`, `TestZoneWhoseDisksStallIsDown` and `TestPartitionListMarksAnEpochThatMayBeOutdated`.
