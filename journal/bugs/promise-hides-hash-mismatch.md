# A promise hid a replica's mismatch from a controller that had lost it

## Found by

[The project's own journal](../diverged-successor.md#a-rollback-of-the-controller-beside-a-restart), by reasoning.

## Symptom

After a rollback of the controller, a diverged replica that promised a later epoch before its first report could become the owner.

## Cause

A node reported a mismatch only while it had promised the epoch of that comparison, [so as not to blame a new owner](stale-mismatch-blames-the-new-owner.md).

## Fix

The report also names the epoch of the mismatch, and the controller counts it while that epoch is active. Under a later epoch, the copy ranks like one that has not been compared.

## Test

`TestReplicaThatPromisesALaterEpochBeforeItReportsItsMismatchIsNoSuccessor`, `TestMismatchIsReportedOnlyInItsEpoch`.
