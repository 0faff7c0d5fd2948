# `lock` exited with 1 after a SIGTERM during its start

## Found by

An independent test of the commands, by a model.

## Symptom

About 1% of early signals gave "context canceled" and status 1, instead of 143. No lease remained.

## Cause

`Main` caught the signal before `lock` had registered its own channel, and the context did not tell which signal it was.

## Fix

The cause of the context holds the signal.

## Test

`TestSignalDuringTheStartOfLockGivesItsStatus`

## Cost

None.

## What failed

A second channel beside `signal.NotifyContext` lost a signal between the two registrations, so that `lock` kept waiting.
