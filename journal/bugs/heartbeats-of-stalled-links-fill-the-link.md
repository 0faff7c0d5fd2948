# The heartbeats of stalled links kept a node's link full

## Found by

`TestClusterAtAPacketLimitRecoversFromAClientOutage`, by counting each second's packets by their sender.

## Symptom

60 workers without UDP were cut off for 8 s from three nodes whose links carry 130 packets a second. They lost up to 884 of 900 leases, in seven of eight seeds, and in three calls still failed 15 s later.

## Cause

TCP delivers the backlog of all connections at once, and the full queue drops a segment of every link between the nodes. Each stalled link then carried a datagram in every tick:
100 a second, so 200 for each of these nodes, 1,100 with 12 nodes and 4,700 with 48. The queue stayed full, each retransmission was dropped again, and TCP's timeout doubled. Commits stopped for 6 s or more.

We had blamed the clients. They do send each renewal up to five times on a connection that loses none, but in the first 3 s their new packets were under a third of those that the links carried.

## Fix

A stalled link carries a datagram every 50 ms while its last echo is under 250 ms old. Without such an echo it carries one in each tick, as before, so random loss still has 25 chances before the timeout.

| Interval with a recent echo; without | Seeds of 12 that lose a lease | With a needless failover | With a failed call |
|---|---|---|---|
| 10 ms; 10 ms (8 seeds) | 7 | 5 | 8 |
| **50 ms; 10 ms** | 0 | 3 | 1 |
| 100 ms; 10 ms | 0 | 4 | 2 |
| 50 ms; 50 ms | 0 | 4 | 0 |
| 100 ms; 100 ms | 0 | 4 | 0 |

With 30% of all packets lost between the nodes, 17 of 150 seeds change an owner, against 18. With 10%, the failover of a paused owner exceeds 750 ms in 8 of 150, against 13.

The remaining failovers follow a link that has stalled for 3 s. The simulator has no fast retransmission and does not replace such a connection after 2 s, as a real node does, so they may be its own.

## Test

`TestStalledLinksCarryFewDatagramsWhileThoseAreAnswered`, and the test above, which is no longer an expected failure.
