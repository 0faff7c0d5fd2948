# `lock` killed a command that released its own lease

## Found by

An independent test of the command line, by a model.

## Symptom

`lock job -- sh -c 'work; epochkv lease release job'` exited 3 in 27 of 30 runs. `lock --wait 100us` also exited 3 on a free lock.

## Cause

The command's context derived from the lease's, which the client ends as soon as its watch shows the release, so the 250 ms never applied. `--wait` also bounded the first round trip.

## Fix

The context is separate, and ends 250 ms after `ErrLeaseLost`, or at once after any other cause. For a free lock, `--wait` lasts at least a second.

## Test

`TestLockGivesGracePeriodAfterRevocation` and `TestShortWaitTakesAFreeLock`.

## Cost

None.

## What failed

The first fix called `TryLock` on a free lock. An independent test, by a model, showed that `--timeout` then replaced `--wait` during a restore's lease delay.
`TestLockWaitsOutTheLeaseDelayBeyondItsRequestTimeout` covers that.
