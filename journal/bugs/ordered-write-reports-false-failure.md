# An ordered renewal or transaction that had applied reported a lost lease

## Found by

An independent test, by a model.

## Symptom

The answer was lost, and the lease ended before the client's own retry. `RenewLease` returned `ErrLeaseLost`, and `txn` exited with 3, although their values were stored.

## Cause

`OrdersWrites` gave each write a random idempotency key, and the owner took the retry for a new call, to which it must not promise an ended lease. A permit's key had the same effect.

## Fix

An ordered write now has [only its request ID](../conflicting-writes.md). The key of a permit is replayed as a success without a TTL.

## Test

`TestRetryIsIndependentOfOrderAndOfAGeneratedKey`, `TestRepeatedTransactionWithAGeneratedKeyPromisesNoEndedLease` and `TestRepeatedAcquisitionWithAPermitStaysASuccess`
