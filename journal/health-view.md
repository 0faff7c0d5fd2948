# One health view, and one choice of the owner

## The problem

- **A slow zone hid itself.** A node reported the round trip to its median peer, and half of a healthy node's peers are in the slow zone. [Two to six of eight healthy nodes](simulated-peak.md#causes) reported 110 ms.
- **Nothing measured loss,** and a cut between two zones moved no owner, since each had a quorum through the third.
- **Between regions** every node had a delay of 30 ms or more, so none was an outlier.
- **Each combination of cuts had its own rule:** for a silent owner, a cut learner, a slow owner and a stopping one, with exceptions so that they did not undo each other. Three combinations had none.

## Measuring a link

**Delay** is the *shortest* round trip of a second. A queue empties now and then, so load seldom raises that, and a longer path always does.

**The baseline belongs to the peer's zone, not to the link.** A link's own minimum would take a node that is slow from its start for normal, and a link that begins during the fault.
A node without a zone has the baseline 0, as before. We did not give such links a baseline, because a cluster across regions without `--zone` would then have moved its owners after an upgrade.

**Loss** is the gaps in the heartbeat datagrams' sequence. TCP hides most loss of a busy link in 10 ms of recovery. One datagram a second would need a minute to show 5% on one link,
so after any loss a node sends 20 a second on all its links, and asks for echoes. It leaves out a link with a queue, whose loss more packets would sustain.
The datagrams share a port with the clients', so a full receive buffer drops them too. Loss in one direction therefore counts only against a single sender, and never against the receiver.

A node's own delay is now the minimum over its links, and not the median. That alone made the old rule find a slow zone, but only while all eight other nodes were fast. So it remains for pauses and a lack of CPU time.
A node counts as fast only by its median link, which is the cautious choice on both sides of the comparison.

## Blame

A round trip cannot say which end is slow. The view blames a zone if it is an end of every bad pair of zones, and a node if most of its links are bad while those peers' other links work.
A degraded link does not count while an end is overloaded, or has more load than it is known to bear. That test is on the link and not on the verdict.
Otherwise an overloaded zone, with one bad pair so far, would be excused, and its healthy partner blamed.

Links to silent nodes are left out. A dead, paused or restarted zone is thus not marked as slow, and returns after 5 s and not after a probation of 30 s.
Between regions, the return after a pause took 51 s instead of 18 in both seeds, from which we infer that the backlog marked the zone.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Mark the zone, and leave balancing alone | It gave a partition to the zone's last unmarked node, which handed it back 0.6 s later. | Balancing pauses for 5 s after a node of a zone is marked. |
| Also pause while the blame lasts | Loss is noisy, so the blame can flicker. In one of two seeds between regions, load balancing moved three partitions into the lossy zone after 3 s. | It pauses for 5 s from the first bad link. Seeds 1 to 4 pass. A move in the first second of a fault can still be followed by another. |
| No balancing while a zone is slow | In a cut, only the third zone can take over, and it owned two thirds of everything. The short scenario passed, but no cluster is sized for that. | It passes on partitions that have not moved yet. Those then have two copies in sync, not three. |
| Hand over to the member that reaches both ends of a cut | It would own everything in a cluster of three, as [an earlier attempt](bugs/cut-replica-stays-missing-without-a-spare.md) had shown. No test caught that. | It takes what it would own after the loss of a node. |

## The choice of the owner

The old rules asked whether the present owner has a fault, so each needed exceptions against its neighbors. The new function gives every member the defects that it would have as the owner, in one order.
They do not depend on who owns the partition, or on time, so a change cannot be reversed while the situation lasts. Time enters once, as the hysteresis before the change.
We first wanted to count a missing member only once its repair is due. A slow member that alone reaches both others would then have got the partition every 30 s, and handed it back at once.

The tests try all 82,944 combinations of six states of four nodes with their six links. A second test runs the whole leader on model nodes for the 128 combinations of links and a dead replica.

**Not everything is in that function.** The facts that end an epoch, such as a restart or a higher promise, remain a list, and the failover's successor is still ranked by its log.
Two inputs keep a memory: the retained evidence of a cut to a spare node, and the fixed learner of an owner that was the last resort.

## Reports through a peer

Two of the three known combinations had two members that were cut from the controller. In one, no report showed the fault. In the other, no working member could have reported a new epoch. No planner can end those.
A node now sends its reports through a peer after 15 s without an answer, with the relay that the controller's followers already had. Only a repair needs that, so a short outage of the controller sees no new traffic.

The 15 s left `status` wrong for as long. Peers now say in each message whether they lack the controller, which costs no byte while they have it. A node therefore needs no delay to tell its own cut from an outage,
and tries a peer in its first round of attempts through others, after about 6 s. `status` then names it as `node_relayed`.

## Loss in one direction

A full receive buffer and a lossy path into a zone gave the same reports, so the view ignored both. The kernel knows the difference: it counts the datagrams that a full buffer drops.
A node now marks a link's loss as the network's if that count stood still, and the link had no queue. Such a loss degrades the link by itself, and the usual attribution follows.
The count is that of the network namespace, so another program's overflow only brings back the old rule. `TestPeakZoneThatLosesInboundPackets` passed on seeds 1 to 4.

## Results

The short `TestPeak` scenarios of zones, with free handshakes and before tickets. Each row ran all seven.

| Cluster | Seeds | Longest renewal in a loss, s | In a slow, lossy or cut zone | In a restart | Violations |
|---|---|---|---|---|---|
| 12 nodes | 1 to 3 | 1.21 | 0.62 | 0.17 | None |
| 12 nodes in regions 30, 50 and 70 ms apart | 1, 2 | 1.63 | 1.20 | 0.38 | The second move above |
| 48 nodes, 512 partitions, 519 workers, a quarter of the reads | 1 | 1.57 | 1.29 | 0.28 | None |

With all reads, 48 nodes did not sustain the load before any fault. We assume that the owner of the hottest key was the limit.

With tickets and the full cost of handshakes, on seed 1, all seven also passed between regions, and on 240 nodes with 512 partitions. Those had only 120 workers, so they test the controller and not the peak.
Their longest renewal was 2.65 s, in the lossy zone. On 12 nodes, the full `zone-loss`, with its repair and return, and the full cut passed too.

These are the short forms on real processes, at 26,000 ops/s with 2,000 workers, once each on a shared machine. None lost a lease. They predate the last changes to the measurement of loss. After those, the slow and the lossy zone passed again, with 0.53 and 0.82 s.

| Scenario | Longest renewal, s | Return, s |
|---|---|---|
| `zone-loss` | 0.76 | 10 |
| `zone-gray-slow` | 0.51 | 47 |
| `zone-gray-lossy` | 0.81 | 46 |
| `zone-gray-cut` | 0.14 | 45 |
| `zone-gray-paused` | 0.64 | 9 |
| `zone-restart` | 0.29 | |

## Load can still change an owner

In `TestBusyFullSizeClusterRecoversFromAClientOutage`, 48 nodes are limited to 250 packets a second each. A full packet queue is no overload to the node, and hides the requests that it drops.
Nodes are then marked as slow, or become unreachable. These are the epochs that began, for seeds from 1 on, with the balancing that followed.

| Variant | Epochs |
|---|---|
| The median link on both sides, as before; 4 datagrams a second | 26, 20, 7 |
| The minimum on both sides | 25, 11, 13 |
| The minimum for the suspect, and the median for the fast nodes | 15, 15, 0 |
| The same without any probes for loss | 18, 22, 20, 17 |
| **The same with 1 datagram a second** | 2, 20, 18, 18 |

We suspected the probes, and they are not the cause. The differences are within the variation between seeds. The test remains an expected failure.
