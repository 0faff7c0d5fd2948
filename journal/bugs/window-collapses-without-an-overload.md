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
The rest of a first slow answer's delay counts as distance, until an answer exceeds the target. In the simulator, a path that became 1.1 s longer
for 30 s had failed 21,500 of 30,000 calls, and now fails none.

**Partly open.** At 1.5 s, 2,400 fail instead of 23,200. Probably the window starts too small, because a silent owner gets no calls.
In a simulated repair at 70% of capacity, the nodes ask for pauses of up to 2 s, and 4,600 to 7,600 calls are shed. That needs a slower repair, not another window.
The pauses of a saturated survivor still shed calls: at 90% of capacity, 8 of 12 seeds of
`TestNoCallOfABusyClusterFailsInFailoversDuringADrain` had 28 to 3,518 failed calls, and no lost lease. The cold start with TLS was not run again.

## Test

`TestDelayThatTheClientDoesNotCauseShedsNoCall`, `TestPathThatGetsASecondLongerFailsNoCall` and `TestStallBeforeAnOverloadDoesNotCountAsDistance`.
`node-return`, `slow-node`, `TestPathThatGetsMuchLongerFailsNoCall` and `TestNoCallOfABusyClusterFailsInARepair` are expected failures.
Two full runs of `slow-node` had no failed call in about 656,600 each, and missed two limits on p99 and one.

## Cost

If a stall precedes an overload by one client, that client's calls can queue 500 ms longer.
Counting distance changed no goodput in 12 seeds of each simulated flood, CPU starvation and renewal overload.

## What failed

Adding the whole delay to the target kept a stall's length in the queue of a later overload: after a stall of 2 s, renewals waited 2 s instead of 0.7 s.
Bounding it only while calls are shed left that cost for a closed loop.

## Outcome

The client no longer derives a window from latency: [the node grants it](../scheduler.md). `TestPathThatGetsMuchLongerFailsNoCall` passes, and `TestNoCallOfABusyClusterFailsInARepair` on nine seeds in ten.
`TestNoCallOfABusyClusterFailsInFailoversDuringADrain` still failed calls on 4 of 30 seeds, and lost no lease.
