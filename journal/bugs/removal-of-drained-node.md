# Removing a drained node left two working nodes

## Found by

An independent test of the controller, by a model.

## Symptom

With one of four nodes down, `node remove` retired the only node that could take the repair.

## Cause

Only the start of a drain counted the working nodes, and not for a node without copies.

## Fix

The removal counts them too, from their reports. Only a silent node without copies is exempt.

## Test

`TestRemovalOfADrainedNodeLeavesThreeWorkingNodes`.

## Cost

None.
