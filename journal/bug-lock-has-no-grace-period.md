# `lock` killed a command that released its own lease

## Found by

An independent test of the command line, by a model.

## Symptom

`lock job -- sh -c 'work; epochkv lease release job'` exited 3 in 27 of 30 runs. `lock --wait 100us` also exited 3 on a free lock.

## Cause

The command's context derived from the lease's, which the client ends as soon as its watch shows the release, so the 250 ms never applied. `--wait` also bounded the first round trip.

## Fix

The context is separate, and ends 250 ms after `ErrLeaseLost`, or at once after any other cause. With `--wait`, a free lock is tried first.

## Test

`TestLockGivesGracePeriodAfterRevocation` and `TestShortWaitTakesAFreeLock`.

## Cost

None.
