# A cancelled waiter had an unknown outcome on servers of 0.2.0

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

`lock --wait` on a held key exited 5 instead of 3, and a signalled waiter 5 instead of 143.

## Cause

[An earlier fix](failed-lock-was-granted.md) took only the ticket in the answer to LOCK_CANCEL as proof of no grant. Owners up to 0.2.0 return none.

## Fix

After a successful LOCK_CANCEL without a ticket, the client reads the key. A token below the version of the cancellation belongs to a lease
that has outlasted it, so it has removed a waiter.

## Test

`TestCancelledAcquisitionGivesBackWhatItGot`; `TestFailedAcquisitionIsUnknownIfItMayHaveBeenGranted` for reads that prove nothing

## Cost

One read, within the same 500 ms. On such an owner, the outcome is still unknown if the lease ends between the cancellation and the read.
