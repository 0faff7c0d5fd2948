# `TryLock` failed with an expired outcome after a restore

## Found by

The project's own CI: `TestRunningWorkersWaitForTheRestoreAndTheLongestTTL` failed on a busy machine.

## Symptom

An acquisition that waited for a restore ended with "the partition no longer stores the outcome", long before its timeout.

## Cause

A crash had left an attempt in doubt, and the restore then raised the partition's versions above its seen version. `Lock` started
again in that case, and `TryLock` did not.

## Fix

Every acquisition without an idempotency key starts again. The earlier attempt can no longer apply. It may have applied, so a
later failure is unknown.

## Test

`TestAcquisitionStartsAgainAfterItsOutcomeHasExpired`

## Cost

None.
