# Survivors that cannot bear their share

## The problem

At full size, the loss of a zone ended 4,048 leases at 790,000 ops/s, although most survivors had a queue of 2 to 5 ms. Three to five of the 48 machines had up to 55% steal time.
One of them had a queue of 3 s for the whole outage. As the only follower, it also delayed the commits of three healthy owners, which rejected up to 37,000 renewals a second.

- **The failover gave 16 and 10 partitions to nodes that were marked as slow.** The zone had held the controller's leader, and the marks were only in its memory.
- **No rule could relieve them.** A mark needs two thirds of all nodes to be fast, which the loss of a third prevents. Load balancing stops while a zone is impaired, and compares rates, in which a straggler is low.
- **A node's delay ignored its links,** because that needed samples from over half of its peers. It now counts the reachable ones.

## The design

- **The node carries the judgment.** Each answer to a report has the node's remaining probation or its limit, and the node repeats that. A failover needs the successor's report anyway, so a new leader knows both in its first decision.
  An entry in the controller's log would have done the same, for a new format and a commit at each change.
- **A straggler hands over a share,** and what remains is its limit. That is multiplicative decrease and slow growth, which needs no estimate of a capacity. A full mark would move 16 partitions to about four peers at the worst time.
- **The handover takes the path of a slow owner's,** and is no plan. A plan waits until the successor is in sync, and an owner with a round trip of a second sees none that is.
- **The timeout of an epoch change includes the members' delay.** Five such changes had been superseded after 2 s.
- **A failover looks at limits, but not at the flag of an overload.** At peak load that flag comes and goes on most nodes, and whoever lacked it would get everything.

## Results

In the simulator, one node in twelve has 35% of its CPU time from the zone's loss on, or 25% from 12 s before it. The late p99 is that of seconds 15 to 25.

| Nodes, seeds | Slow from | | Lost leases | Failed calls | Longest renewal, s | Late p99 |
|---|---|---|---|---|---|---|
| 12; 1 and 2 | The loss | Before | 0 | 1,525; 2,126 | 0.9; 1.3 | 15 s |
| | | After | 0 | 0 | 0.9; 1.4 | 30 ms |
| 12; 1 and 2 | 12 s earlier | Before | 0 | 2,256; 3,813 | 3.3; 5.5 | 15 s |
| | | After | 0 | 0 | 1.1; 1.0 | 30 to 40 ms |
| 48; 1 | The loss | Before | 0 | 616 | 4.7 | 300 ms |
| | | After | 0 | 4 | **6.8** | 30 ms |
| 48; 1 | 12 s earlier | Before | 888 of 7,785 | 7,033 | 17.3 | 15 s |
| | | After | 0 | 0 | 2.8 | 40 ms |

The runs with 48 nodes have 40% of the reads. The last one predates the halving at a delay of 1 s, which took the failed calls of the other from 19 to 4. The changes were not measured apart.
**The third case still misses the limit of 3 s.** A delay must last for three seconds before it counts, and four nodes that fail together with the zone build their queues in that time.

## Not done

[Short bursts of steal time](bursts-of-steal-time.md) have a rule of their own.

- **A slow node still gets all its partitions back** within 20 s of its probation. On those machines most marks were the first of their node, so a longer memory would have saved few. [A relapse now slows the return](bugs/coarse-verdicts-on-slow-nodes.md).

## Failovers of saturated owners

With every survivor saturated, 19 live owners were unreachable for over 500 ms, because their heartbeats share the machine's one network queue.
A timeout that grows with the reported delay would also delay the failover of a zone at peak load. But a failed owner sends no report after its replicas have begun to miss it, and a live one does.
So a saturated owner gets 200 ms for such a report, and then 2 s for its links. Only the model of the controller has tested that.
