# A third copy that has missed writes does not outvote a waiting owner

## Found by

An independent test, by a model.

## Symptom

A restarted owner with a diverged copy waited for a match. The third member returned and caught up. Both replicas were correct, yet the partition was still down when the test ended, after up to 42 s.
Without missed writes it served within 1 s. Release 0.4.0 returned the wrong values instead.

## Cause

The catch-up raises `CopiedIndex`, so `FindDependentVoter` discards the vote. Here the source was the owner against which the member votes, so the copying cannot explain the vote.

## Fix

Open, and not attempted. A copy does not record its sources, so the controller cannot tell this from a copy of the other replica, whose vote must not count.
A fix needs those sources in the durable state and the report, and a check of the changed safety rule. The guarantees and the runbook now state the exception.

## Test

`TestWaitingOwnerIsOutvotedByACopyThatHasCaughtUpFromIt`, an expected failure.
