# The Python client hangs on uvloop

## Found by

An independent test of the native clients, by a model.

## Symptom

No call ends, not even at its timeout.
Trigger: The program uses uvloop.

## Cause

uvloop's `call_later(0, ...)` returns a handle without `when`. `Reviewer._review_calls` raises on it, and no review runs again. The test's loop imitates only that.

## Fix

The reviewer keeps the due time of its timer in a field, on the monotonic clock.

## Test

`test_client_works_on_a_loop_like_uvloop`.
