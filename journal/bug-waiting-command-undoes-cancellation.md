# A command that still waited undid its cancellation

## Found by

An independent test of the operator's commands, by a model.

## Symptom

`node undrain` exited with 0, and a waiting `node remove` then removed the node. A waiting `controller add` likewise undid `controller remove`.

## Cause

Both commands polled by repeating their request. The fencing token orders only the attempts of a command that has exited.

## Fix

`node remove` polls the node's status, and repeats its request only once it has seen the node drained. A change of the group is repeated with the member's ID, which is never reused.

## Test

`TestWaitingNodeRemovalDoesNotRepeatItsRequest`, `TestWaitingGroupChangeNamesItsMemberID`, `TestRepeatedGroupChangeDoesNotUndoALaterOne`.

## Cost

One field in a reply. The second fix needs an upgraded leader.

## What failed

A flag that marks a repetition would be atomic, but controllers of 0.2.0 reject unknown fields in a request. So an `undrain` within 100 ms of the drain's end can still lose to the removal.
