# Paced accepts outlasted leases

## Found by

The project's own fault scenarios. An independent stress test, by a model, found the cause.

## Symptom

When 10,000 clients reconnected to busy nodes, some waited for a connection until their leases ended.

## Cause

A busy node accepted as few as 640 connections a second, so 8,300 took up to 13 s. UDP is not the cause: the last renewals waited as long
with `--tcp-only`, within a second of their deadline, so chance decided which runs lost leases.

## Fix

A node accepts 64 connections for each round instead of 16. These are all runs, with three nodes on one core of a shared machine, and an outage of 5 s:

| Build | Calls a second | Lost leases | Highest renewal p99 of one second, s |
|---|---|---|---|
| 0.2.0 | 26,000 | 0, 0 | 13.6, 13.6 |
| Before the fix | 26,000 | 0 | 13.6 |
| The same with `--tcp-only` | 26,000 | 11 | 14.7 |
| With the fix | 26,000 | 0, 0 | 12.1, 10.5 |
| 0.2.0 | 36,000 | 299 | 15.1 |
| Before the fix; invalid, because two other clusters ran on its cores | 36,000 | 25,697 | |
| With the fix | 36,000 | 0 | 12.1 |

**Partly open.** The margin is only 3 to 4 s, and a generator with few cores still saturates on its dials.
[A second cause](new-connections-delay-renewals.md) was fixed later.

## Test

`TestBusyNodeAcceptsAReturningFleetInTime`. `verify --scenario reconnect-storm-fleet` stays an expected failure.

## Cost

Thousands of new connections take more CPU time from the established ones. The short `read-flood` passed its one run with a renewal p99
of 393 ms, at a measured capacity of 22,000. That of 0.2.0 had 262 ms at 33,000. The machine was shared, so the difference is not explained.

More reads are shed than with 0.2.0. Most are those of the outage, which the [backlog's window](backlog-of-an-outage-ends-leases.md) now holds in the client,
where 0.2.0 sent them at once. These are all runs of an alternating comparison, with 700,000 calls at 26,000 a second and nodes that were saturated before the outage:

| Build | Failed calls | Lost leases | Longest wait, s |
|---|---|---|---|
| 0.2.0 | 69,812; 41,711 | 0; 0 | 14.4; 13.3 |
| Both changes | 210,982; 251,308 | 0; 0 | 14.7; 15.0 |
| Only the window | 208,551; 39,174 | 1,428; 0 | 15.5; 15.0 |
| Only the faster accepts | 114,616; 90,221 | 0; 0 | 14.8; 12.8 |

## What failed

Without any pacing, the short `read-flood` had a renewal p99 of 0.85 and 1.11 s, against 0.31 s.
