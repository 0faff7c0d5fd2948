# An interrupted Java `lock(...).get()` left a lock that renews itself

## Found by

A review of the Java client, by a model.

## Symptom

The thread left with `InterruptedException`, and the acquisition went on. Its handle then renewed a lease that nobody could close.

## Cause

`CompletableFuture.get` does not cancel its future.

## Fix

The future of an acquisition cancels itself when its `get` is interrupted, as Python's `lock` does. If the result has come first, `get` returns it, and the thread stays interrupted.
A program that waits again after an interrupt now gets `CancellationException`, and needs `join`. The timeout of `get` still aborts nothing, because programs poll with it.

## Test

`LeaseTest.interruptedWaitForALockHoldsNothing`
