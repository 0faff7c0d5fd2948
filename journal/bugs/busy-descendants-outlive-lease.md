# Busy descendants ran after the next holder had started

## Found by

An independent test, by a model, of [the containment without tracing](../lock-without-tracing.md).

## Symptom

A command had 300 busy workers on two cores, each in its own session and ignoring SIGTERM. With a TTL of 2 s, `lock` was cut off from the cluster.
Workers ran beside the next holder in 13 of 21 rounds, for up to 1,056 ms. With 1,000 workers and the default TTL it was 3 of 3, for up to 5.6 s. 0.4.0 overlapped too, but less, and not with the default TTL.

## Cause

The supervisor gets the CPU share of one worker. Beside 150 workers per core, running for one timer tick of 4 ms costs it a wait of 600 ms.
The kill waited for a mutex that a scan held, and then closed two sockets for each process. The scans and the traversal for SIGTERM used up the share just before. With `namespace`, the kill waited for the exit of each of the supervisor's threads.
This follows from the code and from removing each part of the fix; we recorded no scheduler trace.

## Fix

[The kill is now a few system calls for all descendants, and the supervisor keeps its waits short and subtracts them from its deadline](../lock-kill-switch.md), where the measurements are.

It stays open that a supervisor which gets no CPU kills nothing. `none` still needs a traversal.

## Test

`TestKillDoesNotWaitForTheMutexOfTheGuard` and `TestSchedulingDelayAdvancesTheKill`. No test creates the load, which would disturb the others.
The expected failure `TestCommandEndsBeforeNextHolderIfTheSupervisorGetsNoCPU` withholds the CPU with a ptrace stop instead.
