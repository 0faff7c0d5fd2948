# One cut link keeps the keys of an ended session held

## Found by

An independent test of sessions, by a model.

## Symptom

The attached keys stay held for as long as the cut lasts, although every partition serves.
Trigger: The owner of a key does not reach the owner of its session's partition.

## Cause

`sessionChecker` uses only the direct link between the two owners. Both partitions keep their quorums, so the controller moves neither.

## Fix

**Open.** Proposed: Send an unanswered question through a replica, or let a replica answer it.

## Test

`TestEndedSessionFreesItsKeyAcrossACutLink` is an expected failure.
