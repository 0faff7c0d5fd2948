# A cancelled `resumeLease` released the caller's lease

## Found by

An independent test of the clients, by a model. Python's blocking client had the same fault, by reading.

## Symptom

About 45% of the Java cancellations that were timed around the answer released the lease. The others left it held.

## Cause

A handle that its caller never gets is released, which is right only if the call has acquired the lease.

## Fix

Both clients detach a resumed handle instead. Go never gave it back.

## Test

`LeaseTest.cancelledResumptionLeavesTheLease`, `test_interrupted_resume_lease_leaves_the_lease`
