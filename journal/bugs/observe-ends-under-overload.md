# `Observe` ended with `ErrTooManyRequests` in a failover

## Found by

An independent test of the Go client, by a model.

## Symptom

An observer ended during an outage of 3 s, in which its client had started 100,000 other reads a second.

## Cause

Its read is subject to `MaxPendingRequests` and shedding, and it repeated only after a timeout or a lost history.

## Fix

It also repeats after `ErrTooManyRequests`, within 500 ms.

## Test

`TestObserveWaitsWhileTheClientHasTooManyRequests`

## Cost

None.
