# A restart in another zone makes a drain leave its zone

## Found by

An independent test of zones, by a model.

## Symptom

Partitions have two copies in one zone until after the drain.
Trigger: A member of a moving partition crashes or restarts, even with the approval of `safe-to-stop`.

## Cause

`noteAbort` avoids the learner for 10 s, whichever node has caused the abort. The drain then takes the best remaining node at once.

## Fix

Only a learner's own failures count against it, and a drain waits for up to 90 s for a node that would keep the copies further apart. [The invariants](../placement-invariants.md) have the design and the costs.

## Test

`TestDrainKeepsTheCopiesInTheirZoneBesideAnotherZonesRestart`, `TestDrainWaitsForTheOtherNodeOfItsZoneOnlyForALimitedTime` and `TestRepairLeavesItsZoneIfTheTransfersThereTimeOut`.
