# An upgraded cluster was placed a second time

## Found by

An independent test, by a model, on real processes.

## Symptom

Release 0.4.0 had created the cluster, which was then upgraded to version 5. The controller returned to images from just after `bootstrap`, and three new nodes started before the old ones.
They served empty partitions, and `status` was healthy. With one controller member absent, the old nodes also deleted 6 to 9 of their 12 copies.

## Cause

The [fix of the second placement](second-placement-deletes-all-copies.md) rests on the [doubt](../doubt.md), and the images were of version 4, which has none. The leader took its election as proven.
It then raised the version without a doubt, since every registered node supported it. A placement before that raise had the ID 0, like the real one, so the nodes could not tell the two apart.

## Fix

- Below version 5, a leader places partitions only after a `bootstrap` in its own term. It holds that in memory, because a member of 0.4.0 would skip a command.
- The raise to version 5 raises a doubt if the map is empty. The state machine decides that when it applies the raise. A flag in the command would also apply if a registration had voided the raise, and leave a doubt at version 4.
- No placement is proposed behind a version change. Its doubt would void the placement, which a leader proposes only once.

So a cluster without partitions needs `bootstrap` again after its upgrade, and at version 4 after an election. `status` says so.

## Test

`TestLeaderOfVersion4PlacesOnlyAfterABootstrapInItsTerm`, `TestRaiseToVersion5WithoutPartitionsRaisesADoubt`. No model covers the placement.

## A repeated bootstrap below version 5

That still gave the ID 0, so the real copies could be deleted. A leader now places partitions below version 5 only beside a node of 0.4.0, and otherwise waits for the raise
(`TestNodesThatSupportVersion5GetNoPlacementWithoutAnID`). A placement ID at version 4 is impossible, because a leader of 0.4.0 would omit it from later epochs. Such a leader also places as before.
