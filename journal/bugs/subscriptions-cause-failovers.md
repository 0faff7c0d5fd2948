# Subscriptions with old cursors cause failovers

## Found by

An independent test of the limits, by a model.

## Symptom

1,000 valid requests moved all partitions of a node. Sustained, they caused 2,000 epoch changes, and another tenant lost its leases.

## Cause

Each request of 3 KB produced a notification for every pair of prefix and partition, in a call that suspends all shards. Admission counted
only its prefixes.

## Fix

The node counts the pairs, events and notifications of the subscriptions that it starts in each 100 ms. Beyond a limit for the node, and a
quarter of it for a tenant, it answers `OVERLOADED`.

## Test

`TestAdditionsWithOldCursorsAreLimitedForEachCallerAndForTheNode`, which then had another name.

## Cost

Many prefix watches can take longer to resume after a failover.

## The same symptom with streams

The reproduction was adapted to `STREAM`: one tenant opens streams on 8 connections to each node, each with 256 prefix watches in 170 partitions, and with cursors outside the history.
Another tenant renews 64 leases. On busy cores, 7 of 12 runs at `ce433024` had failovers or lost leases, up to 29.

A profile put a third of a node's time in `StartAdditions`. The budget admits an addition for its pairs of watch and partition, but charges eight times as much when they fall back to polls,
which is after the admission. Each period then began at 0. So one tenant got 9 times its budget, and a slow node was always in a new period.
An excess now counts toward the following periods (`TestWorkAfterTheAdmissionOfAdditionsStaysWithinTheBudget`).

The table has the age of the oldest renewal, which is 5.3 s without a delay. The machine's load average was about 200 on 32 cores.

| Cores of the cluster and the flood | Before | Excess carried over | That, and `STREAM` scheduled as a query |
|---|---|---|---|
| Five | 7.4, 8.2 and 6.9 s | 6.3, 6.3 and 6.5 s | |
| One | 36 s, 46 leases lost | 13 and 12 s, none lost | 10 s, none lost |
| One, shared with a busy program | 30 s, 26 lost | 18 s, none lost; 26 s, 19 lost | 25 s, 44 lost |

Every run on one core still had failovers. The last column adds `OPERATION_STREAM` to `IsQuery` in `api/class.go`, so that 16 times fewer rejected additions wait in front of a renewal.
Its gain was within the noise, and it was not kept.

The scheduler has since begun to [charge these requests by their time](slow-requests-delay-other-tenants.md).
