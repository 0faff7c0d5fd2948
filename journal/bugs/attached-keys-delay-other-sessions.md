# After a change of owner, locks outlasted their sessions by 45 s

## Found by

An independent test, by a model.

## Symptom

A partition with 200,000 keys of a live session moved. The locks of 20 other sessions, which were closed 2 s later, were free after up to 48.7 s.

## Cause

Each record asked for itself. The owner queued 4,096 questions, and postponed every due record by 750 ms, whether it had asked or not.
The notice of an end reached no record that the new owner had not asked about.

## Fix

The owner asks once for each session: see [the design](../asking-once-for-each-session.md). All 20 locks were then free after 0.2 s.

## Test

`TestNewOwnerAsksOnceForEachSession`.
