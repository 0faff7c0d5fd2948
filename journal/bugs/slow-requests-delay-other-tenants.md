# One tenant's flood of counts or route queries ended another's leases

## Found by

[The release checks](../release-checks.md) saw a flood of counts change an epoch, and an independent test, by a model, saw the route queries.

## Symptom

One tenant sent requests without waiting for answers, on 8 connections to a node. Another tenant's renewals took seconds, and its leases of 4 s ended.

## Cause

The queue was fair, but two things went around it.

- **A request's cost followed its size.** An event loop passed up to 4,096 small requests to the strands, which take them in order. That is milliseconds of reads, but seconds of counts.
- **A full queue rejected requests as fast as they were read.** A connection stops being read at 1 MiB, but eight connections with requests of 10 bytes fill the queue sooner.
  The node then spent its time on rejections, which also waited in the strands, in front of the renewals.

## Fix

- The strands measure the mean time of seven operations whose work depends on the data, and each 4 µs beyond the first 8 cost a unit, up to 256. Plain reads, writes and renewals read no clock.
- The event loop sends the queue's rejections itself. A connection with 256 queued requests, whose next is rejected, is not read until half of them have left. A gateway's connection is exempt, since it serves several tenants.

The first attempt only moved the rejections to the event loop. The slowest renewal still took 18.8 s, since reading and rejecting took most of each round.
A fixed weight for each operation was not built: it would slow the light reads of namespaces, which share their operation with counts.

Three nodes shared one core, and the clients had others. The table has the slowest of another tenant's sequential renewals in 8 s; the last two runs of each alternated.

| Flood | Before, s | After, s |
|---|---|---|
| Route queries | 20.9, 19.2, 18.0 | 0.49, 0.81, 0.54, 0.41 |
| Counts of 10,000 keys | 2.1, 2.0, 2.2 | 0.42, 0.86, 0.80 |
| Additions of 256 prefix watches | 1.0, 0.87, 0.60 | 1.3, 1.4, 0.80 |

With the clients on that core too, the first two floods ended 58 and 12 of 64 leases before, and none after. No run had a failover, so the epoch change of the release checks was not reproduced.
The watches gained nothing: about a quarter of their time is the check of their encoding, which precedes the queue.

## Test

`TestRenewalWaitsForFewSlowRequests` and `TestConnectionThatFillsTheQueueIsNotReadFurther` each fail without their part.
`TestFloodOfCountsDoesNotCostAnotherTenantItsLeases` and its two neighbors run the floods on real processes.

## Cost

A mean is shared by all tenants, so during a flood of counts another namespace's light reads get as many turns as the counts, and no more, as before.
The first requests of a flood still have the earlier mean. With 16 event loops, the slowest renewal beside the counts took 0.6 s.

The versions alternated on a shared machine, with two cores for each node:

| Load | Before | After |
|---|---|---|
| 300,000 reads and renewals a second: CPU time for each, µs | 11.1, 13.5, 12.5 | 11.3, 12.9, 12.4 |
| 10,000 updates a second through etcd's API: p99, ms | 22, 13, 19, 10, 18 | 300, 12, 17, 12, 9 |
| Its highest rate, six runs each | 22,800 to 24,600; mean 23,700 | 22,200 to 23,800; mean 23,100 |
| A backup of 200,000 records, all on two cores, s | 1.35, 1.24 | 1.29, 1.22 |

So a saturated etcd listener may serve 3% less. The 300 ms are unexplained; the old version had one such run in the first row.
We guessed that the light calls of namespaces were being charged, but leaving 32 µs free instead of 8 gained nothing (22,200 to 23,100).
A thread that is preempted during a request also raises the mean. A quantile would not show that, and was not tried.
