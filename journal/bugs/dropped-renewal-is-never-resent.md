# A renewal that a cut had dropped was never sent again

## Found by

An independent test of 0.4.0, by a model.

## Symptom

15,000 workers held 75,000 lease handles on three nodes that shared one core, and were cut off for 5 s. Up to 19,269 leases ended, although the nodes could serve two renewals in each TTL.
Of 395 traced losses, 374 had no attempt at all after the cut.

## Cause

A client resends once a ping shows that the node no longer has the request, which takes the delay that the node reports plus up to 2 s. That delay included the wait of `ROUTES` and `PROBE`,
which get an eighth of the turns. The fleet's queries stayed queued, so the delay grew as fast as the clock.

## Fix

1. A node leaves queries out of its delay, and out of the renewals' window. That also helps the Python and Java clients, and those of 0.4.0.
2. The Go client resends a renewal after a third of its remaining time, and at least 3 s, whatever the node reports. A suspected node still gets only pings.
3. The success of any attempt ends a renewal. Only the oldest counted, and that is the one that the cut drops.

We first landed 1 alone, and expected it to suffice. On a busy machine, 0.4.0 then lost 1,518, 1,167 and 0 leases, and that build 0, 1,662 and 0. Other work shared the cores of the last two pairs.
These runs alternated on a quiet machine, without steal time. The three loads ran at once, on separate cores.

| Leases lost | With 1 | With 1 to 3 |
|---|---|---|
| One core, 65,000 ops/s | 5,069; 0; 0; 0 | 0; 0; 0; 0 |
| One core, 80,000 ops/s | 718; 0; 153; 0 | 24; 0; 0; 0 |
| 12 nodes with 3,000 packets a second, 30,000 leases | 10,215; 20,448; 10,810; 14,127 | 19,337; 13,147; 21,363; 19,199 |

The 24 were not traced. The last row is the cost: where the network is the limit, the fleet's return starves replication with either build, and the resends probably make that worse.
[The invariants of a recovery](../recovery-invariants.md) have since ended those losses, and extended 2 and 3 to every write: 1% of the acquisitions of a cold start had been dropped once, and never sent again.

## Test

`TestPingReportsTheQueueDelayOfRenewalsButNotOfQueries` and `TestRenewalIsResentByItsDeadlineWhateverTheNodeReports`
