# A `Lock` that failed as not applied had been granted

## Found by

An independent test of the HTTP, gRPC and Python interfaces, by a model.

## Symptom

A `Lock` whose timeout ended near its grant returned status 503. The lease history and watchers showed its caller as a holder.

## Cause

The withdrawal reported the plain cause after any answer, whether LOCK_CANCEL had removed a waiter, released a grant or been
denied. An acquisition that had started again also forgot its earlier grant.

## Fix

The owner returns the ticket only if it has removed a waiter. Without that proof the failure is unknown.

## Test

`TestFailedAcquisitionIsUnknownIfItMayHaveBeenGranted`; `TestLockCancelReturnsTheTicketOnlyOfAWaiter` for the proof

## Cost

An owner of an earlier release gives no proof, so the client [reads the key](cancelled-waiter-is-unknown-on-old-owners.md).
