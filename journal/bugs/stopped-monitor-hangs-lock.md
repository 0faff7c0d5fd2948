# A stopped signal monitor could hang `lock`

## Found by

`TestLockKillsEscapedDescendantsBeforeNextHolder`, once [the query of the monitor](lock-repeats-group-signal.md) took longer.

## Symptom

The job was stopped just after its start, and only `lock` was resumed. It never exited. The supervisor had ended the command in time.

## Cause

`lock` sent SIGCONT to the monitor only before its query, so a stop during the query left it waiting for the answer.

## Fix

It sends SIGCONT whenever the answer takes 20 ms.

## Test

That test, which hits the interval only by chance.
