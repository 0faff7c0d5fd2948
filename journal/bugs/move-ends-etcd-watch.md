# A move ends etcd watches that require a leader

## Found by

An independent test of namespaces, by a model.

## Symptom

The watch ends with `no leader`, although its namespace serves.
Trigger: The namespace's partition moves while it is quiet. Two of five moves do it.

## Cause

The client repeats a long poll at the new owner with its whole `WaitMs`. If 3 s had passed, the feed's context ends first, which `handlePoll` takes for the lack of a leader.

## Fix

**Open.** Proposed: Lower `WaitMs` in a repetition. Or report `no leader` only if a read fails too; the test of the client core then goes.

## Test

`TestWatchThatRequiresALeaderSurvivesAMove`, `TestLongPollThatFollowsAMoveEndsWithinItsWait` are expected failures.
