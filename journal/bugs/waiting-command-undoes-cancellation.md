# A command that still waited undid its cancellation

## Found by

An independent test of the operator's commands, by a model.

## Symptom

`node undrain` exited with 0, and a waiting `node remove` then removed the node. A waiting `controller add` likewise undid `controller remove`.

## Cause

Both commands polled by repeating their request. The fencing token orders only the attempts of a command that has exited.

## Fix

`node remove` polls the node's status, which shows whether the removal is still intended. Only below cluster version 3 does it repeat its request, once it has seen the node drained. A change of the group is repeated with the member's ID, which is never reused.

## Test

`TestWaitingNodeRemovalDoesNotRepeatItsRequest`, `TestWaitingNodeRemovalTellsALaterDrainFromItsOwn`, `TestWaitingGroupChangeNamesItsMemberID`, `TestRepeatedGroupChangeDoesNotUndoALaterOne`.

## Cost

Two fields in replies. The second fix needs an upgraded leader.

## What failed

A flag that marks a repetition would be atomic, but controllers of 0.2.0 reject unknown fields in a request. The first fix always repeated the request after the drain,
which a second test defeated with `undrain` and `drain` between two polls. Below cluster version 3, which stores no intent, a cancellation must still last for one poll:
100 ms, or as long as the command is suspended. `TestWaitingNodeRemovalTellsALaterDrainFromItsOwnBelowClusterVersion3` is an expected failure.

## Outcome

The case of earlier releases has ended: the controller removes no drained node below cluster version 3, so the command never repeats its request. See [the oldest supported release](../oldest-supported-release.md).
