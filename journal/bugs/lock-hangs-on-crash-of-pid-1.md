# Under `lock`, PID 1 of a namespace could not die of a crash

## Found by

An independent test, by a model.

## Symptom

A program under `unshare --pid --fork` had a segmentation fault or called `abort`. It ran for ever, and kept the lock.

## Cause

The kernel lifts the protection of PID 1 for a fault only if it is not traced. It discarded the signal, and the instruction faulted again.

## Fix

The default [no longer traces](../lock-without-tracing.md). `trace` detaches from that thread, so the next fault is fatal, with the usual status. SIGTRAP and SIGSYS do not recur, so for them it sends SIGKILL.

## Test

`TestFirstProcessOfANamespaceDiesOfItsCrash`, in each containment. No test covers SIGTRAP and SIGSYS.
