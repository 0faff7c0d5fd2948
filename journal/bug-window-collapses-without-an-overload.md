# A window collapsed without an overload

## Found by

The project's own fault scenarios. An independent stress test, by a model, found the cause.

## Symptom

Clients shed calls beside a slow node, and at a node's return.

## Cause

The window was scaled by target over delay, also if the delay did not depend on it. It fell to 32, the backlog grew, and shedding lowered
the target to 200 ms, which kept it there. An answer within the target could shrink it too, if its call had been the first of a batch.

## Fix

The delay of an answer to at most 32 attempts, without a pause, is added to the target, up to 500 ms. An answer within the target shrinks no window.

**Partly open.** A delay of 1 s still collapses the window, and the pauses of a saturated survivor still shed calls: at 90% of capacity, 8 of 12 seeds of
`TestNoCallOfABusyClusterFailsInFailoversDuringADrain` had 28 to 3,518 failed calls, and no lost lease. The cold start with TLS and the repair were not run again.

## Test

`TestDelayThatTheClientDoesNotCauseShedsNoCall`. `node-return` and `slow-node` stay expected failures.
Two full runs of `slow-node` had no failed call in about 656,600 each, and missed two limits on p99 and one.

## Cost

If a stall precedes an overload by one client, that client's calls can queue 500 ms longer.
