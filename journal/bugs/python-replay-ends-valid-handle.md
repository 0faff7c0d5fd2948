# A replayed transaction or delete ended a valid Python handle

## Found by

An independent test of the clients, by a model.

## Symptom

A repeated `commit` or `delete` with an idempotency key ended a handle that was acquired after the first call.

## Cause

The stored outcome showed the key absent, and an absence has no version.

## Fix

With a caller's idempotency key, a read of the key decides.

## Test

`test_replayed_absence_ends_only_a_lost_handle`, `test_replayed_delete_ends_only_a_lost_handle`

## Cost

One more read in that case.
