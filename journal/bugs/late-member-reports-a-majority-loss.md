# A member that joined a new cluster late reported the loss of a majority

## Found by

The simulator, in seed 1799473553001276 of `random`. A model found the two opposite errors while it read that code.

## Symptom

No disk was lost, but the partitions became `partition_unverified`. One whose member was absent then could not fail over.

Two real losses left records verified: that of a second disk while the first member was below its floor, and one in which a damaged member had the longest log.

## Cause

The replies of one round date from different times. An early one said that its sender was empty, as all are at the bootstrap, and a late one had the first commits.

The check ran only for the first floor, although later rounds can lower it. It also ignored the member's own log.

## Fix

A member that sees a loss repeats the round with the same fence, and decides on those replies. That equals a delay of the replies, which the models include.
In a real loss, the first member to finish still sees the others as empty.

The check also runs whenever the floor falls, and the unverified index covers the member's own log.

## Test

`TestMemberThatJoinsANewClusterLateDetectsNoLoss`, `TestMemberThatLowersItsFloorAfterASecondLossMakesTheMapUnverified`, `TestUnverifiedIndexCoversTheLogOfADamagedMember`.

## Cost

One more round trip after the loss of a majority.

## What failed

Nothing. A member that has never caught up still counts as an empty disk if another one is lost, because it cannot know that it had no earlier disk.
