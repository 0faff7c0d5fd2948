# An interrupted `node remove` only drained the node

## Found by

An independent test of the controller, by a model.

## Symptom

The command said that the operation goes on, but the node was never removed.

## Cause

The controller stored only the drain. The removal needed the command's next poll.

## Fix

The controller stores the intent, and the leader finishes the removal. `node undrain` cancels it.

## Test

`TestRemovalFinishesWithoutItsCaller`, `TestUndrainCancelsARemoval`.

## Cost

It needs cluster version 3.
