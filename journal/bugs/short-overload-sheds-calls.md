# An overload of a second shed calls that the cluster could serve

## Found by

The scenario `node-return`. A trace of each shedding decision, by a model, found the cause.

## Symptom

In a node's return at 58,000 calls a second, two of five runs shed 7,888 and 10,173 calls, whose timeout was 15 s.

## Cause

In the first of those runs, one survivor's queue took 450 to 680 ms for a second. Its pauses of up to 1 s outlasted that queue, so the clients' backlogs
grew for a second, which counted as an overload. Clients still shed reads when the queue was down to 8 ms. The packet schedule had no part in it.

## Fix

**Open.** An attempt shed calls other than renewals only once a throttle had held an excess for 3 s without a break.
It was undone: it weakened the promise of quick rejections, needed a looser limit in a test, and showed no gain in a node's return.

Three nodes on one core served 40,000 calls a second, and three times had 30% of their CPU time for 1.5 s.
That failed 103,797 and 69,443 of a million calls, and with the attempt 0 and 0.

These are all runs of a node's return, with the calls that failed from the restart on. They are too few to show a gain. No lease ended.

| Calls a second | Without the attempt | With it |
|---|---|---|
| 58,000 | 7,888; 0; 10,173; 0; 0 | 0; 0, alternating with the last two |
| 66,000, at which the generator lagged by 0.9 to 3.7 s | 65,542; 81,786; 245,565 | 30,863; 205,167; 56,299 |
| 85,000, an overload before the fault | 323,397; 249,582 | Not run |

In the simulated repair, the nodes' queues take up to 2.4 s, and calls are still shed. So they are on a path that gets 1.5 s longer,
where the window is full and needs seconds to grow.

## Test

`TestShortLackOfCPUTimeFailsNoCall` is an expected failure. With the attempt it passed, the simulator's four overload scenarios passed 12 seeds each, and the short `read-flood` its one run.
With 15% of the CPU time, three pairs of real runs lost no lease, and about as many calls failed as before.

## Cost

With the attempt, reads waited about 2 s longer at the onset of a lasting overload before they failed. `TestPauseOnSuccessFormsBatchesAndShedsTheirExcess` therefore
had to allow the reads of its first 3 s to wait 3 s instead of 2 s. In the runs on one core, the longest wait rose from 3.7 s to 4.0 and 4.3 s.
At 66,000 calls a second it was 3.5 to 8.1 s, against 3.2 to 4.6 s.

## What failed

- Shedding at once from a pause of 1 s on kept that test's limit, but failed 155,236 and 19,641 calls on one core.
- Waiting until a held call is 1.5 s old changed almost nothing in the simulator.
- Requiring 4 s of growth for all calls passed two returns at 58,000 calls a second, and the longer path. It was dropped because it also delays the skipping of renewals.

## Outcome

Fixed by [the scheduler](../scheduler.md): the client no longer sheds. `TestShortLackOfCPUTimeFailsNoCall` passes.
