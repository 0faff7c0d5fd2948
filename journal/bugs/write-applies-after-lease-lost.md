# A write applied after its repetition had got `LEASE_LOST`

## Found by

An independent test of the repairs of write order, by a model.

## Symptom

A gateway paused after its check of a session. The session ended, and the repetition of the transaction at another node got `LEASE_LOST`. Then the first attempt applied. No release has it.

## Cause

The [previous repair](ended-session-consumes-idempotency-key.md) made the outcome provisional. The paused call was not in doubt, so it took a new seen version, and counted as a later call.

## Fix

The outcome is [final for that session](../write-invariants.md#finality-in-an-ended-session).

## Test

`TestAttemptThatHasPassedTheSessionCheckNeverFollowsLeaseLost` and `TestWritesApplyOnceInOrderAndNeverAfterADefiniteFailure`.
