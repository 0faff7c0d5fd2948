# A node that was declared lost ran on with old routes

## Found by

The simulator.

## Symptom

It never learned of its removal if every controller member that it knew had been replaced.

## Cause

Only the controller told it. Its former peers ignored its heartbeats.

## Fix

A node answers a message of a removed peer with that peer's entry in the registry.

## Test

`TestLostNodeExitsAfterEveryControllerMemberWasReplaced`.

## Cost

None.
