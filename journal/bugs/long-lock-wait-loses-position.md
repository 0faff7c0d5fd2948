# A lock with an idempotency key loses its position after 10 minutes

## Found by

An independent test of late writes, by a model.

## Symptom

A waiter's node was killed after a wait of 615 s. The repeated call joined at the back, and a later waiter got the lock.

## Cause

The outcome that names the ticket expired after 10 minutes, although its waiter was still refreshed.

## Fix

The outcome's record names its waiter. The owner keeps it for another 10 minutes whenever it expires while that waiter exists.

## Test

`TestOutcomeOfAWaiterLastsWhileItWaits`.

## Cost

The record holds the lock's key once more.
