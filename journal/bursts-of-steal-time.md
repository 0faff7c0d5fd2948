# Bursts of steal time

## The problem

At full size the read p99 was 4.3 times that of two echoes, and [about four of 48 machines had over 45% steal time](target-size.md) at any moment. `bench/run --stall-ms N` reproduces that:
it stops one node for half of the time, in bursts of 0.5 to 1.5 times N. All figures without another note are from the wide profile at 260,000 ops/s, half of its capacity, on a 32-core guest.

Where the tail goes in release 0.4.0, as the p99 of each stage in ms. The bursts start with the 60 s of measurement. Each row is one run with under 1% of steal time; the calm one lasted 20 s, and is of a later commit.

| Bursts | Reads | Renewals | Client's queue | Client's hold | Node's input | Confirmation | Commit | Response | The slow node |
|---|---|---|---|---|---|---|---|---|---|
| None | 6.8 | 6.0 | 0.1 | 3.1 | 2.0 | 3.5 | 4.0 | 1.0 | |
| 10 ms | 40 | 37 | 0.1 | 6.9 | **55** | 13 | 18 | 1.9 | Keeps its partitions |
| 50 ms | 14 | 6.6 | 0.1 | 2.7 | **32** | 3.5 | 4.4 | 1.0 | Hands them over after 5 s |
| 200 ms | 6.8 | 6.3 | 0.1 | 2.9 | **23** | 3.2 | 4.2 | 1.0 | The same after 4 s |

The stages' histograms are coarse, and they count requests, of which reads can share one.

- **The tail is the slow owner's input.** Half of its capacity is all that it has left, so a queue forms behind each burst.
- **A slow follower delays nothing.** An owner asks both followers, and takes the first answer. With bursts of 200 ms and the node a mere follower, the confirmation's p99 was the calm one.
- **Short bursts are the worst.** The rule for slow nodes compares maxima: 40 ms at least, and three times the peak of two thirds of the nodes. Bursts of 10 ms stay below the first.
  On busy machines every node has peaks of 50 ms and more, which defeats the second.
- **A marked node can keep delaying reads.** In the run with 50 ms, a third of the later seconds had a read p99 of 12 to 51 ms, while the renewals' was calm. We suspect the reads of a hot key at that replica, but did not trace it:
  it has the lowest load, and the owner's own test for a slow peer also compares maxima.

## The options

One run of 15 to 20 s each, with bursts of 10 ms and under 0.1% of steal time. The figures are the p99 in ms.

| | Reads | Renewals | Verdict |
|---|---|---|---|
| No change | 32 | 37 | |
| A second attempt at a replica after 7 ms, for up to 10% of the reads | 26 | 42 | The replica needs the stalled owner's read index. |
| The same, but the replica answers without asking anyone | 11 | 31 | **16 stale answers.** It only bounds the gain of a protocol in which the two followers form the quorum. |
| **A handover by the mean delay,** from its seventh second on | 5 to 10 | | Kept. Over all 20 s it had 10 and 13. |

[The patch](bursts-of-steal-time/second-attempt.patch) has both second attempts, for `ae307721`. Neither helps a renewal. A read from two followers would need a new safety rule, for a result no better than the handover's, so we did not model it.
With 5,000 packets a second for each node and all of them stalling, the nodes were already at their limit. Second attempts after 60 ms then raised the median read from 116 to 1,674 ms, and 40,524 calls failed where none had.
That network also starved TCP, so the size of this harm is an artefact.

## The design

[The manual](../docs/internals/placement.md#short-stalls) has the rules.

- **The measure is a mean, from the messages that a node receives.** Its peers keep sending while it is stalled, so their timestamps sample its stalls as requests do. That covers a stalled network, which the kernel's
  receive timestamps miss. The peers cannot measure it: the stalled node sends nothing, and then echoes the newest message.
- **Each link has its own floor.** With the zones' baselines, a node that is 3 ms farther away in a cluster without zones would have stayed marked.
- **The suspect's best second is compared with the others' worst,** as for the maxima. That is why a ratio of 1.5 suffices.
- **Half of the partitions go first.** Near the capacity, a tenth more load can multiply a node's delay, and no report tells that from a lack of CPU time. The experiment does: only a stall remains at half of the load.
- **At most a sixth of the nodes are relieved,** and a node that has lately been limited counts half. Without that half, the bulk load of 1.5 million records made four of twelve nodes hand over within 6 s.
- **A marked node announces a request rate of 0,** which already means that it serves no reads as a replica. So owners of 0.4.0 observe it too.
- **A delay that most nodes have restarts no probation.** Otherwise marks accumulate on a busy cluster, and use up the sixth.

## Results

Release 0.4.0 and the new code alternated. A run with bursts lasts 60 s from the first one, so its p99 includes the time until the handover. The calm runs lasted 15 to 30 s.
The new code also has the other changes of its time. Steal time was under 0.5%, except for 2% in the first calm run of 0.4.0. No call failed, and no answer was wrong.

| Bursts | Read p99 of 0.4.0, ms | Now | Over the calm one | Renewal p99 of 0.4.0 | Now |
|---|---|---|---|---|---|
| None | 10.5, 5.8 | 6.5, 6.1 | | 9.7, 5.8 | 6.6, 6.0 |
| 10 ms | 40, 46, 28 | 12.3, 7.8, 7.7 | 1.2 to 2.0 | 37, 37, 30 | 8.5, 7.3, 8.3 |
| 50 ms | 14.2, 7.4 | 8.1, 7.7 | 1.2 to 1.3 | 6.6, 6.5 | 6.9, 6.7 |
| 200 ms | 6.8, 9.1 | 10.3, 9.2 | 1.5 to 1.6 | 6.3, 8.0 | 8.3, 7.2 |
| None, at 500,000 ops/s | 21 | 13 | | 32 | 12 |

The gain is that of the short bursts. The older rules already saw the long ones. Four earlier runs, with 11 to 21% of real steal time on the whole guest, had read p99s of 266 and 54 ms without the rule, and 71 and 110 with it,
for bursts of 10 and 50 ms. They show only that no other node was relieved. The nodes' CPU time for each operation was 33.6 against 31.3 µs in the second calm pair, and 19.0 against 18.7 at 500,000; we did not isolate that.

With 4,000 packets a second for each node, and bursts of 30 ms that also stop the node's link. Each pair ran side by side for 22 to 25 s, with the rule turned off and on.

| Load, ops/s | Stalls | Read p99 without the rule | With it | Handovers by the rule |
|---|---|---|---|---|
| 46,000 | None; 16% real steal time | 48 | 54 | None |
| 56,000 | None; 13% | 75 | 75 | None |
| 34,000 | 14% on all nodes | 100 | 101 | None |
| 34,000 | 50% on one, 14% on the others | 2,079; about 110 after 7 s | 258; about 110 after 5 s | None: the rule for links was first |
| 40,000 | 50% on one | 1,354; 43 after 7 s | 231; 41 after 7 s | 0.2 s before the older rule |

So the rule is quiet under shared congestion, and adds little where a node is so saturated that the older ones see it. The p99 of the last two rows depends on whether the first seconds exceed 1% of the reads, and shows no gain of the rule.
On twelve separate machines it relieved a node at a mean delay of 28 ms beside 16, whose peaks were 44 to 60 ms.

## The confirmation

A confirmation is one round trip, to both followers at once, so it has no serial round to remove. What exceeds the echo is the two links' hold for fuller packets, which [trades packets for latency](peer-packets.md).

**BBR is the other suspect.** Only connections under 1 ms [replace it](busy-node.md#bbr), and the separate machines have 2 ms. We passed three nodes' TCP through a tunnel with 1 ms of delay and random batches,
at the target's bytes for each link. One run of 25 s each, with up to 2% of steal time:

| Mean round trip, MTU | BBR: read p99, p99.9 | Reno |
|---|---|---|
| 7 ms, 1,500 | 22, 31 | 21, 25 |
| 11 ms, 1,500 | 49, 103 | 45, 56 |
| 17 ms, 1,500 | 97, 165 | 89, 107 |
| 16 ms, 9,000 | 54, 65 | 56, 69 |

Single seconds stand out with BBR, presumably for its probe of the round trip. We left `maxLocalRoundTrip` at 1 ms: the gain is 8% at p99, none with large packets, and Reno yields to the losses of a reconnection, which BBR does not.

## What stands in the way

- **The first 3 to 5 s.** A delay must last for three seconds, so that a snapshot or a collection moves nothing. Those seconds decide the p99.9 of a minute, and raise its p99.
- **Stalls on all nodes.** With 14% on each in bursts of 30 ms, the read p99 is 55 to 60 ms with or without the worst node. Only a read that needs no particular node could lower that.
- **A node that is slow only under load returns after each probation,** and is relieved again.
- **Clusters of under six nodes, or under 1,000 requests a second for each,** have only the older rules.
