# Two regressions at full size

[The last run on 48 nodes](target-size.md#where-the-time-goes-with-the-changes-of-050) failed 84,278 calls after a zone's loss, where 0.4.0 had failed 2. And it stored its records in 300 s instead of 189.

## The questions, before any machine was borrowed

1. Why was the bulk load slow? On one machine, twelve nodes with stalls took 35 s against 39 s of 0.4.0, since its CPU time was the limit. The borrowed machines were mostly idle, and their tunnels have a delay
   that this kernel cannot imitate. Twelve nodes with a quarter of the calls in flight are the smallest cluster with the same load for each node.
2. Should a failover give partitions to a slow node, if its healthy peer would otherwise own far too many? The simulator's nodes absorb twice their share by batching, and real ones, whose limit is packets, did not.
   Twelve nodes with two slow ones in a surviving zone give the other zone about the load that failed at full size.

The two clusters took 71 core-hours. On both, real-time busy loops took 40 to 60% of the cores of two nodes, in bursts of 6 ms, as steal time does.

## The bulk load

| 30 loaders, 16 GB | The median loader, s | Calls over 0.5 s |
|---|---|---|
| 0.4.0 | 101 | Not counted |
| Before | 200 | 0.5 to 4% |
| [With the fix](bugs/pause-outlasts-reads.md) | 127 | None in the 40 s that we sampled |

Each is one run. Without the busy loops, a third of the data took 26 s with 0.4.0 and 24 s before the fix. The two later builds lacked profile-guided optimization, and we did not trace the remaining quarter.

The nodes were faster than with 0.4.0 in every stage, so we counted the loader's waits, and then traced them: one node's answers asked for a pause of 3 s. In short loads that happened in 4 of 10 runs before the fix,
in 1 of 4 with 0.4.0, and in none of 6 afterwards. **So it was no regression of the link window, but an old fault that 0.4.0's one run had missed.**

## The zone's loss

The controller's log has the partitions that each survivor gained. The mean is 5.5.

| Run on 48 nodes | The four largest gains | Slow or limited survivors | Saturated afterwards |
|---|---|---|---|
| 0.4.0 | 9, 9, 8, 8 | 3 slow | None for 37 s |
| The first attempt with the new build | **11, on a slow node;** 9, 9, 9 | At least 2 slow | That node, with 1.9 s of delay, and one with 0.3 s |
| The run that failed 84,278 calls | **19, 14, 13, 11** | 2 slow, at least 2 limited | The first two, with 2.3 s, and a third |

**The failover was the cause.** A node has about four peers in each other zone, and a failover avoided a slow or limited one at any price. The node that gained 19 had three such peers. The other two saturated nodes
were the peers of two that had been limited 16 s earlier, for the backlog of a reconnection. And a limit counted like a mark, which is probably why a slow node got 11 partitions in the first attempt.

0.4.0 has the same rule, but seldom a limit. Eight nodes had got one in the minute before the loss, at least five from [the relief by mean delay](bursts-of-steal-time.md).

The other suspects did not act: the failovers began within a second, so no congestion held them, and the saturated nodes were not marked, so the rule for an absent zone did not apply. The restart had left the zones with 161, 178 and 173 owners, which is nearly even.

### The options

| Rule | Most partitions of a healthy node, in 13 random states of 48 nodes | Failed calls on twelve nodes | Renewal p99 under 1 s after, s |
|---|---|---|---|
| 0.4.0 | | 38,670 | 3, and twice more later |
| Before: avoid slow and limited nodes | 19 to 24, and over 21 in eight | 230,420; 2,057,290 | 10; never |
| Capacities only for limited nodes | | 323,920; 61,326 | 5; 7 |
| **Capacities for all** | 19 to 23, and over 21 in two | **88; 1,039** | 6; 2 |

The twelve nodes had 1.3 times the target's load. At the target's load no call failed with any of the three rules, and the kept one had the longest wait: 7.4 s against 2.5 and 3.4.
Those runs are few and noisy. One of the two slow nodes was also a slow machine, with delays of 5 s in every cold start, and the run with two million failures had already lost leases in that start.
We lost the results of five more runs. By their controllers' logs, that node had delays of 16 and 38 s in one with the kept rule and one with 0.4.0.

A failover also counts the partitions that a candidate is about to get for lack of another. That took one partition off the busiest node in 4 of the 13 states. It has no run of its own on separate machines.

### Costs

**A node that can hardly follow is worse off.** In the simulator, whose healthy nodes bear any share, four of 48 nodes had a quarter of their CPU time. The longest renewal rose from 2.1 to 5.6 s, with no failed call.
On 24 nodes it rose from 1.3 to 2.2 s with 30% of the CPU time, and stayed the same with 50%. Marks carry no estimate of the capacity that would tell these cases apart.

### What stands in the way

- **The relief began 5.8 s after the loss.** A delay must last for three seconds, and over half of the nodes must have room, which takes until the failover's own backlog has left their reports.
- **A node that its pauses or its link window hold at 80 to 100 ms does not count as saturated,** although its clients' reads can time out. We did not see whether that happened.
- **Nothing here has run at full size.**
