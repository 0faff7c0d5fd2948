# A node that is slow, but not dead

## Problem

One of six machines added 100 ms to its packets, and the cluster's p99 went from 24 to 262 ms and stayed there. The failure detector
had two states, and a round trip within 500 ms was healthy. Every fault test checked for service within seconds, and none compared latencies.

TiKV has each store score itself, and evicts the leaders of a store with a high score. Its issue threads gave three requirements:
balancing must not undo the eviction, more than one store can be slow, and the recovery time must count from
the last symptom, not the first.

## Design

[operations.md](../docs/internals/placement.md#slow-nodes) has the rules. Only ownership moves, because a write needs any two copies and a read any one replica.

- **The measurement adds no packet.** Each peer message has a timestamp, and echoes the peer's plus its holding time.
- **A node reports one delay, that to its median peer.** A round trip cannot say which end is slow, but only the slow node has a slow median.
- **A delay must recur.** A mean hides a stop of 200 ms in each second, and a maximum reacts to a single pause. The node reports
  the lowest maximum over all spans of 1.25 s in 4 s. That takes three stops.
- **It is compared with the others' peaks,** which rise sooner and fall later. Reports differ in age by up to a second, so comparing
  like with like would mark the first or last node to report a delay that all have.
- **The judgment is not replicated.** A new leader forms it from the first reports, before balancing starts.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Round trips only | A node that ran for 20 ms of each 100 ms was detected after 9 s in 1 of 10 seeds. Heartbeats have the same period, and can miss the pauses. | A gap between the node's own ticks counts too. 60 of 60 seeds pass. |
| Load as requests served | A flood on one key marked its owner as slow in 3 of 6 seeds: it spent its time on rejections, and served 271 requests a second. | Load is the requests received. |
| The handover alone | On six machines, detection took 3.3 s, but renewal p99 stayed at 163 to 245 ms for 5 s more. Each worker sent its next renewal to the slow node, for a redirect. The scenario's four busy clients had hidden that. | A node that owns nothing any more pushes the new routes to its clients. In `slow-node-fleet`, p99 of seconds 5 to 10 fell from 102 ms to within twice the earlier 1.7 ms. |
| Asking both replicas to confirm each read | A simulated node with a fifth of its processor fell 6.7 s behind as a mere replica, and p99 was 2.1 to 2.4 times its earlier value in 4 of 4 seeds. | An owner skips a lagging replica while the other confirms within 50 ms. All 4 are within twice. |

## Measurements

`epochkv verify --scenario slow-node`, on a shared machine with a load average of 74 to 116 on 32 cores. Both runs of the new code predate the last change above.

| Fault | 0.1.0: p99 before, and after 5 s | Handover | Now, run 1 | Now, run 2 |
|---|---|---|---|---|
| 100 ms on each packet | 39, 202 ms | 3.2 s | 28, 45 ms | 18, 45 ms (over twice) |
| Stopped for 200 ms of each second | 32, 167 ms | 3.6 to 3.7 s | 50, 28 ms | 16, 21 ms |
| Runs for 20 ms of each 100 ms | 25, 76 ms | 3.0 s | 34, 17 ms | 21, 13 ms |

Nothing moved while all nodes were slow. Both runs still failed, because the Go client shed calls. In the run with a timeline, that was
while all nodes delayed their packets: the client took the constant 300 ms for a queue.

## Limits

- A delay below 40 ms is left alone. A simulated node with a fifth of its processor at 40% load batched its way to a p99 of 16 to 21 ms, from 2 to 5 ms.
  A lower default was not tried; the concern is handovers for garbage collections and snapshots.
- Load is a count of requests. A node that a few expensive requests overload can be marked. Its successor then is too, up to a third of the nodes.
- The controller does not predict whether the other nodes can carry the load. It only requires that they are not overloaded already.
- Clients of 0.1.0 get no pushed routes.
