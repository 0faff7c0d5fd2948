# Congestion that all nodes share

## The problem

After a cut of its clients, a cluster of 12 nodes at a packet limit stayed overloaded, and the controller added to that: 26 failovers of live owners and 29 superseded epochs in one run, and 145 in a longer one.
The links dropped a tenth to a third of their packets. TCP between live nodes then stalls for over 3 s, which is all the grace that datagrams give a peer. Six of the new epochs took 4 to 31 s to start, because their seals use the same links.

## The design

A node reports the peers with which only datagrams have passed lately, and keeps asking an unreachable peer, so that it knows whether that still answers. `tryBegin` is the one check, and
[placement.md](../docs/internals/placement.md#shared-congestion) has its rule. A failed owner answers no datagram, so its failover takes no longer than before.

| Option | Verdict |
|---|---|
| No failover while a peer answers datagrams | Not built. An owner whose links [drop large packets](bugs/large-packet-loss-prevents-failover.md) answers them too. |
| Most nodes report a stalled link | Not built. All peers of that owner do. |
| The two replicas' link has stalled | Not built. One link is a small sample, and a zone's loss leaves none. |
| The other links have a third of the owner's delay, or have stalled | [Built first](congestion-and-owners/relative-delay.patch). The first 33 s had no change. Then the stalls concentrated on the two busiest nodes, while the others had queues of 100 to 200 ms, which links without zones do not report: 7 failovers. |
| **The other links have stalled, or both their ends are saturated** | Kept. A threshold of 40 ms would hold every handover of a cluster whose normal delay is that. |

The holds of a failover and of a new epoch are bounded, because those partitions serve nothing meanwhile. Balancing toward a node that owns little is not held: its absence can be the cause.

**At first a stall counted for 10 s, and held a failover for as long.** `verify --scenario one-way-cut` then missed its limit of 10 s. On three nodes one link is the whole sample, and it had stalled in the previous cut.
A stall now counts for 3 s, which is the length of the owner's own, and holds a failover for 4 s.

**No rule was deleted.** The 2 s for a saturated owner that still reports also cover one whose peers are calm, and a network that blocks UDP. Load balancing's check for saturation also covers a lack of CPU time without any delay.

## Results

In the simulator, 30% loss on all links for 20 s began 11 and 8 epochs without the check, and none with it.
The cut on real processes, with the earlier clients, then had no failover, no superseded epoch and no slow node in one run. But it also lost no lease, because the nodes' windows and fuller packets had arrived meanwhile.
So the kept rule has not met that overload on real processes.

## Costs

- An owner that drops large packets in a cluster whose other links are congested is replaced after 7 s, and not 3.
- A node sends an unreachable peer 20 datagrams a second, until that has been silent for 3 s.
- Nodes of release 0.4.0 report no stalls, so only their delays count.
