# A path to the replicas that grows by 60 to 80 ms throttles all clients

## Found by

An independent test of [the fix for longer paths](longer-path-throttles-clients.md), by a model.

## Symptom

One of three racks was 70 ms away, and a near one was killed. Calls waited about 6 s, and at most 13 s, until the run ended 55 s later.
After a rise of all round trips by 60 to 80 ms, reads were also shed, in one run for all of its remaining 30 s. No lease ended.

## Cause

The [packet schedule](../pauses.md) adopts a new base round trip only if the delay stays above its target of 80 ms for 5 s. With the pacing of writes,
a path of 70 ms has round trips of 70 to about 130 ms. The high ones sustain the rate limit, and each low one restarts the count.

## Fix

None. The limit holds a real queue around the same target, so both causes give similar round trips.
A fix probably has to lower the rate for a moment, and observe whether the delay follows.

## Test

`TestPacketPauseEndsIfThePathGrowsByLessThanTheTargetDelay`, an expected failure.

## Cost

None.

## What failed

| Attempt | Real processes at 70 ms | 24 seeds of `packet-flood`, which all pass without it |
|---|---|---|
| Count the intervals from 40 ms on | The rack's loss cost 1.1 s | 6 fail, because the queue becomes the base |
| The same, but only if 12 of 50 intervals are within 3 ms of their minimum | The rack's loss cost 3.5 s. After the rise of all round trips, reads were still shed | Unchanged |

After that rise, the lowest 12 intervals spanned a median of 7 to 10 ms, and those of a simulated queue as little as 6.5 ms, so a larger tolerance has little margin.
The simulated queue has 400 packets a second. A faster one presumably varies less, and could meet even the tolerance of 3 ms.

## Outcome

A steady round trip now becomes the base from three quarters of the target on, and the test passes. Until then a pause only delays calls, because [nothing is shed](../scheduler.md).
