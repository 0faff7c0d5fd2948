# A split and a move hide the end of a session

## Found by

An independent test of sessions, by a model.

## Symptom

The attached keys of an ended session stay held.
Trigger: Nodes lack the whole map, as above 2,048 partitions. The session's partition splits and its half moves, while the key's node asks about sessions of the other half at least once a second.

## Cause

`unansweredSince` is indexed by the partition of the stale map. Each answer for the other half resets it, so the node never asks for the route.

## Fix

Unanswered questions are counted for each session, and a repeated one queries the route. Answers about other sessions no longer matter.

## Test

`TestEndedSessionFreesItsKeyAfterASplitAndAMove`.
