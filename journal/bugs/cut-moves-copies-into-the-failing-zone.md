# In a cut between two zones, repair put two copies into the failing one

## Found by

An independent test of 0.4.0, by a model.

## Symptom

Zone z2 lost its path to z1, and failed altogether 55 s later. Up to 12 of 36 partitions stopped, and after `accept-loss` up to 34 acknowledged writes were gone, although z1 and z3 never had a fault.

## Cause

An owner in z2 missed its member in z1 for 30 s, so the controller replaced that member, although it ran and reached the third. Placement rated z2 and z3 alike. Two copies in z2 then acknowledged writes alone.

## Fix

`FindDispensableZone` names the owner's zone while the two replicas, in other zones, reach each other. No replacement goes there. A second copy in the third member's zone adds no risk, because that zone's loss stops the partition during the cut anyway.

The cost: if only the owner's zone has a spare node, the partition stays on two copies until the cut ends or the member fails, and `status` says to repair the network.
An independent test, by a model, measured that on zones of 2, 1 and 1 nodes: after a cut of 55 s, the third zone's node was killed, and all 60 keys were unreadable, against 33 with 0.4.0. None was lost.
Racks keep the earlier rule. Without zones, one cut link is likelier than a failing rack, and a third copy is worth more.

## Test

`TestRepairInACutMakesNeitherEndIndispensable` and `TestRepairInACutWaitsIfOnlyTheOwnersZoneHasASpareNode`. In the original case, 0 of 36 partitions stop, and 0 of 1,600 writes are lost.
