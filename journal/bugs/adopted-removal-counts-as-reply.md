# An adopted removal let two stale copies seal

## Found by

An independent test, by a model, on real processes.

## Symptom

A partition had the members A, B and C. A failed and was replaced, and C was retired with `node remove`. After a power loss, the controller and B returned with images from before both changes.
A and B then served old values, and acknowledged a write that was lost when the real members returned. Only one disk was old, and nobody had run `--lost`. `controller recover` gave the same result.

## Cause

The leader adopted C's removal from a node without copies, and listed C as lost in the next epoch. A seal in [doubt](../doubt.md) needs the replies of all members that are not lost, so it took those of A and B.
But C alone had known of the later epochs. The model had declarations of loss only without an old disk, as two lost copies, and no removal of a member that had already been replaced.

## Fix

In doubt, a member whose removal is adopted is awaited, in the active epoch, in a pending move and in a first epoch. The partition serves once two `current` copies reply, or a node reports a later epoch.
`node remove --lost` replaces the adopted removal by a declaration, and `accept-loss` overrides it. `status` names the command.

An adopted `--lost` is treated alike: that node too can have been replaced before it was declared lost. So if it had not been replaced, and the two others restart in doubt, the operator must repeat the declaration.
A node that the active epoch itself lists as lost is not awaited. It has had no part in that epoch, so every later seal has needed both other members.
The record is then that of an image from just after the activation, whose declaration counts anyway. This exception is argued, and not modelled.
Without it, `TestNodesWhoseDeclarationOfLossIsUndoneDoNotServe` waited for a second declaration.

## Test

`TestAdoptedRemovalDoesNotLetTwoStaleCopiesSeal`, `TestAdoptedRemovalDoesNotCompleteTheSealOfAPendingMove`, `TestPartitionServesOnceAnAdoptedRemovalIsDeclaredAgain`.
In `spec/rollback.pml`, `REMOVAL` passes in 2,248,448 states, and `MUTANT_ADOPTED_REMOVAL_COUNTS_AS_REPLY` fails. The first epoch has no test of its own.
The two scenarios of random rollbacks passed 250 new seeds each before that exception, and 100 each with it.
