# A Python lock with a huge timeout hung

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

`lock(timeout=threading.TIMEOUT_MAX)` never took a free lock.

## Cause

The deadline overflowed in grpcio, which failed each attempt at once.

## Fix

An attempt with more than a year has no deadline.

## Test

`test_lock_with_a_huge_timeout_takes_a_free_lock`

## Cost

None.
