# A program that exits after a cancelled `Lock` leaves its waiter queued

## Found by

A review of the project's own records, by a model.

## Symptom

The waiter later gets the lock for 4 s. `epochkv lock` avoids that, but can take 5 s to exit after a signal, also after a second one.
Trigger: The withdrawal takes over 500 ms, as in a failover, and the Go program then exits.

## Cause

A withdrawal needs up to two commits. The library waits for 500 ms and continues in the background, which an exit aborts.

## Fix

**Open.** Proposed: Let `Close` wait for the withdrawals.

## Test

`TestCancelledLockReturnsAfterItsWithdrawalInAFailover` is an expected failure. [The journal](../unreliable-tests.md) has the times.
