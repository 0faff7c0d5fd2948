# A move ends etcd watches that require a leader

## Found by

An independent test of namespaces, by a model.

## Symptom

The watch ends with `no leader`, although its namespace serves.
Trigger: The namespace's partition moves while it is quiet. Two of five moves do it.

## Cause

The client repeats a long poll at the new owner with its whole `WaitMs`. If 3 s had passed, the feed's context ends first, which `handlePoll` takes for the lack of a leader.

## Fix

The feed follows a failed poll with a read that has no wait, and reports `no leader` only if that fails within 3 s too. A poll now has 0.5 s beyond its wait, so an outage ends a stream after 3.5 to 9 s.

Lowering `WaitMs` in a repetition lost: it would still take a short outage at the end of a poll for the lack of a leader, and would end every waiting lock's poll early after a failover.
So the client core is unchanged, and its expected failure for that design is removed.

## Test

`TestWatchThatRequiresALeaderSurvivesAMove`, and `TestFeedReportsNoLeaderOnlyIfAReadFailsToo`, which also checks that an outage is still reported.
