# A zone's loss and return at a packet limit

## The problem

[At full size](target-size.md#where-the-time-goes-in-release-040), all partitions served again only 3.6 s after a zone's loss, and 1.3% of the calls failed while it was down. The failures began after 35 s.

## The set-up

Twelve nodes in three zones ran on four cores, with 128 partitions and 400 MB. Each link carried 3,000 packets a second each way, at an MTU of 1,500, behind a queue of 100 ms.
2,000 workers with 30,000 leases and 20 schedulers sent 26,000 ops/s, without TLS. A zone and the controller's leader fell silent for 45 s, and the run ended 35 s after the return.
The survivors then send 2,700 to 2,950 packets a second. Every answer was checked, and none was wrong. **Each row below but the last is one run,** and old and new did not alternate three times, since one takes two minutes on seven cores.

The set-up was wrong twice, and both times it looked like the product:

- **A bridge floods the packets for a port that has left it.** The survivors got 10,000 packets a second, and served nothing. Drop a node's packets inside its namespace.
- **A queue in the sender's own kernel starves TCP.** A packet in it still belongs to its socket, and TCP small queues allow each connection two or three. `ss` showed a window of 71 segments, 2 in flight, 142 KB unsent
  and no loss. One link's commits fell behind by 0.4 s in each second, in three of seven runs. We first blamed BBR. A tunnel's device takes the packet from its socket, so the queue now gets a clone.

## The failover

Seconds from the fault, for half, 90% and all of 45 partitions. The nodes logged each phase for this.

| Phase | Half | 90% | All | It waits for |
|---|---|---|---|---|
| A new leader | | | 0.48 | The election timeout |
| The replicas miss the owner | 0.49 | 0.50 | 0.50 | The heartbeats' timeout, beside the election |
| The epoch is committed | 0.50 | 0.51 | 0.51 | A hint and a report |
| The new owner has the map | 0.51 | 0.52 | 0.52 | One hop |
| Sealed | 0.53 | 0.54 | 0.59 | A round trip |
| Prepared | 0.56 | 0.59 | 0.65 | A round trip, and a write |
| Activated | 0.58 | 0.62 | 0.67 | A report, and a commit |
| Serving | 0.59 | 0.65 | 0.71 | One hop |
| Renewal p99 of the worst second | | | 2.4 | The clients' new routes, joins and resends; 1.3 to 1.7 s in four other runs |

The last partition served after 0.7 to 1.0 s in five runs, before and after the changes. Twelve separate machines with TLS agree: in six runs at 1 to 1.5 times the target's load for each node, the last epoch began
0.04 to 0.34 s after the election. In the five without a later handover, it was activated after 0.17 to 0.72 s.

**So 3.6 s did not reproduce, and the failover is no faster than before.** After the first 0.5 s it has no fixed timer, and eight hops in a row.
It takes long only where the links drop packets: at 2,200 packets a second, which did not carry the load even before the fault, and still with the starved TCP, half were activated after about 1 s, and the last after 20 s or more, with 34 and 55 superseded epochs.
[Shared congestion](congestion-and-owners.md) now delays that, and fewer packets for each operation keep the links from that state.

Nodes now also stay connected to the controller's followers. On the separate machines the new leader had to dial some nodes. That saves at most the 0.04 to 0.34 s above, and **was not measured:** in this set-up the links of the bootstrap were still open.
Shorter or linear retransmission timeouts for the members' connections were not tried.

## The failed calls

They reproduced at the same second as at full size.

1. **After 30 s the zone's repair begins,** and its pace followed only the CPU time. The least share was 25 MB/s, which is half of a real node's packets at this MTU.
2. **The sender's link drops packets, so it is marked as slow,** 35 to 36 s after the loss in three runs. Its 16 partitions go to the few peers that share them, which are at their limit too. It stays in each of their quorums, so nothing gets faster.
3. **The return is worse.** All partitions catch up at once. Commits that are 500 ms late made an owner send its whole backlog, which made them later. The idle nodes that had returned made each busy survivor an outlier.

| Build | Failed calls while the zone is down | From its return on | Lost leases | Highest renewal p99 in the repair | Degraded partitions at the end |
|---|---|---|---|---|---|
| Before | 470 | 485,617 | 16,274 | 2.8 s | 0 |
| [A rate for the catch-up](../docs/internals/load-control.md#background-work), and no handover from a slow survivor | **0** | **0** | **0** | 0.16 s | 118 |
| Before, with fewer packets for each read and the relief by mean delay | 7,003 | 218,454 | 10,754 | 1.6 s | 0 |
| The same two changes | **0** | 112,849 | 7,105 | 0.16 s | 0 |
| And a slow start unless the links are idle, and no release of the backlog beside a queue | **0** | 51,086 | 2,979 | 0.17 s | 10 |
| **And no relief or handover for speed until the zone has caught up,** three runs | **0** | **0** | **0** | 0.11 to 0.16 s | 69 to 85 |

The changes in one row were not measured apart, and the last row also has shorter holds of links and responses. Fewer packets made the return worse at first: the links had almost no queue, so the catch-up started at full speed.

**The first rate [followed only the shortest round trip](zone-at-a-packet-limit/rate-by-shortest-round-trip.patch),** and did not prevent the mark. A link at 95% of its limit still empties several times a second.
The rate now also follows the mean, against its value before the catch-up. In a model of one link, doubling the rate up to the limit queued 320 ms, and growth by an eighth near it 200 ms, so it grows by a sixteenth there.

A snapshot's newest chunk was also repeated four times a second while the first copy was still queued: 512 KB/s, more than a congested connection carries. That timeout now doubles. It was found by reading, and has no test of its own.

## Costs

- On links that are not idle, a catch-up starts at 128 KiB/s, and needs 2 to 8 s to reach its full speed. `TestZoneWithMuchDataReturnsSoonToBusyNodes` still takes 10 s.
- While the requests alone keep a queue, a copy gains only a quarter of its partition's writes, and 128 KiB/s for the node. A return then takes four times as long as the outage, and a repair far longer.
- A path that becomes longer [counts as a queue for 3 s](bugs/catch-up-slow-after-route-change.md), and one with much jitter for good.
- A slow survivor keeps its partitions for as long as a zone is away, unless it is saturated.

## What stands in the way

A returning copy always gets 5/4 of its partition's writes, in all partitions at once. By our count that is a tenth of a survivor's packets at this MTU, and a survivor can have less to spare. The last three runs failed no call, but the renewal p99 of the return's worst second was 0.4, 0.8 and 5.0 s. In the third, two nodes were still marked as slow for their links. No owner can move until a copy has caught up.
The remedy is probably to catch up one partition at a time and to hand it over, so that each frees packets for the next. The others would fall further behind meanwhile, and could need snapshots. That was not built.
At an MTU of 9,000 the same bytes take a sixth of the packets, which was not measured.

## A zone on probation

`TestPeakCutZone` was at its limit: a p99 of 30.4 ms against 31.2, which these changes moved to 33.5 for its seed. Two other seeds had 25 to 28 ms with and without them.
The owners of the other two zones were evened out only while the marked zone had a symptom, so after a short cut one kept twice the other's share. That now goes on throughout the probation,
which took the busiest node from about 75% to 67% of its core, and the p99 to 27.7 ms, for 13 more handovers.

The test stays near its limit by its design. It allows twice the calm p99 from 5 s after the cut, but the probation lasts for 30 s. Two zones then still own everything, and the busiest node uses 62 to 72% of its core instead of 42%.
Four seeds met the limit 0 to 1 s after the cut's end.
