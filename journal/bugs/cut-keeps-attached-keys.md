# One cut link keeps the keys of an ended session held

## Found by

An independent test of sessions, by a model.

## Symptom

The attached keys stay held for as long as the cut lasts, although every partition serves.
Trigger: The owner of a key does not reach the owner of its session's partition.

## Cause

`sessionChecker` uses only the direct link between the two owners. Both partitions keep their quorums, so the controller moves neither.

## Fix

A repeated question also goes through one of the replicas, in turn, and the answer and any later notice return by the same path.
A replica does not answer by itself: a diverged copy could then end a live session.
If the cut begins after the last question, the notice of a close is lost, and the keys are free after the next question, within 15 s.

## Test

`TestEndedSessionFreesItsKeyAcrossACutLink`.
