# The target on separate machines

## The questions, before any machine was borrowed

One machine has 32 cores for nodes and generators together, and its packets cross no network. It ran 130,000 workers only at a slow renewal period, and that run was invalid. So it cannot answer these:

1. Do tickets, windows and the zone rules work when every packet crosses a network with a limited packet rate? 12 nodes at a quarter of the load have the same packet rate for each node as the target, so they are the smallest cluster that shows it.
2. Where does the time go at full size: 48 nodes with 4 cores, 130,000 workers, 1,950,000 leases, 65 GB and TLS? How far is that from the limit of these machines?
3. Does that cluster keep every lease when a zone fails with the controller's leader, when the zone returns, and when all clients reconnect?

## The machines

The nodes had 4 cores and 16 GiB, the generators 3 cores, and the controller's three members 2. All were KVM guests on AMD EPYC hosts with other tenants. Their packets pass a tunnel in user space,
which costs each guest more CPU time than the store does. An idle round trip takes 2 ms, so we added no delay between the zones. TLS was on, and all settings were the defaults.

**No run is valid by the benchmark's rule.** Steal time was 14% on the mean machine, and over 45% on about four nodes and five generators at any time. That turned out to be the useful part.

## Twelve nodes at a quarter of the load

`5e3b1cbf` with 32,500 workers, 81 schedulers, 16.7 GB and 422,500 ops/s, on 18 generators. Each row is one run.

| Case | Result |
|---|---|
| Steady, 20 s | Renewals 27 / 61 ms (p50 / p99), reads 30 / 71, an echo between nodes 6.4 / 19. A node received 21,600 packets a second. |
| Cold start | No call failed. Waits of up to 10 s. |
| All clients cut off for 5 s | No lease lost. 3,857 reads timed out, although newer ones were prompt. |
| Reads double the load | No lease lost |
| A zone and the leader lost, twice | Failovers in 0.8 s. No lease lost, but renewals waited up to 5 s: owners rejected them for their commit delay. |
| The zone returns, twice | No lease lost, but renewals waited **10 and 12 s**, and 108 and 67 of 128 partitions were still degraded after 45 and 55 s. |

The history of the first fault run has 69 million operations, of which 71% were linearized, and no violation.

The return was the surprise. The share of background work halved whenever a request had queued for 8 ms, and this network's calm p99 is 15 ms. So catch-up ran at its minimum
on nodes with 60% of their cores idle. Followers fell off the log and needed a second snapshot, for which the owner throttled its renewals. No local scenario had shown that, since they have little data and short queues.

## Where the time goes at full size

`bba4c170` with 48 nodes in three zones, 512 partitions, 66 GB, 130,000 workers with 1,950,000 leases, 325 schedulers and 96 generators. Each figure is from one run, with every answer checked, but no history.

| | Steady, 1,690,000 ops/s | Cold start at that rate | All clients return after 5 s | A zone is lost, at 1,690,000 | The same at 790,000, with all renewals |
|---|---|---|---|---|---|
| Took | 1,682,000 ops/s. The median generator: renewals 72 / 406 ms, reads 82 / 828 ms (p50 / p99) | The backlog ended after 20 s | The backlog ended after 13 s | Never recovered: 1,450,000 ops/s | Renewal p99 of 5 to 10 s throughout |
| The limit | Two echoes: 50 / 172 ms under this load, and 4.4 ms idle | 2.5 s: 3.7 million exchanges for joins and acquisitions, at 1.5 million a second | 1.3 s to renew every lease, at that rate | 0.5 s to detect it. Then 53,000 exchanges a second for each survivor, unless reads share packets. | 25,000 for each survivor |
| Half, 90% and all were done | Read p50 by generator: 82, 147, 14,100 ms | Generators with both medians under 400 ms: 12, 33, over 35 s | The same: 7, 24, over 25 s | Partitions that serve again: 0.8, 2.2, 3.8 s | The same: 0.8, 1.8, 8.0 s |
| Leases lost | 192, all in the warm-up's cold start | 178 | 40 | **180,104**, with the return | **4,047**, with the return |
| Why the last were last | Five generators lagged by seconds | One node had a queue of 2.2 s; 75 generators lost 1 to 6 leases each | The slow generators | Three nodes had 27 to 50% steal time, and all others were near their limit | One node with 54% steal time, and its peers |

The limit of this hardware is packets. A typical node moved 35,000 to 45,000 a second each way with its cores 80% busy, and a slow one 25,000 to 33,000. We count 31,000 exchanges
a second for each node, or 1.5 million in all, which leaves room for the peers' packets. A bare echo from all generators reached 1.63 million, but had too few messages in flight to saturate the network.

A node's four cores in the steady run, from `top` on all 48 and profiles of four:

| Share | Use |
|---|---|
| 32% | The tunnel's two processes |
| 5% | Other work of the kernel |
| 28% | The store. Of that, 36% evaluates, replicates and applies; 24% sends; 14% receives; 11% writes the log. |
| 14% | Steal time |
| 1% | Idle, waiting for the disk |
| 20% | Idle otherwise |

A read's mean of 125 ms, on the 76 generators whose lag p99 was under 50 ms:

| Stage | ms | It waits for |
|---|---|---|
| The generator's lag, and the client's hold | 3 | |
| The client's queue | 13 | The windows of the few overloaded nodes |
| The client's two hops, and the packet's other reads | 31 | The tunnels; this is the remainder |
| The node's input | 18 | A core: 129 ms on the slowest node, and under 10 on most |
| The confirmation | 58 | The tunnels, and 14 ms in which the two links collect fuller packets |
| The response's queue | 2 | |

So the machines were busy, with packets and not with the store. And the tail belongs to a few slow machines. That gave three tasks:

1. **Fewer packets.** Twelve nodes had the same rate for each node and a third of the latency, with 21,600 packets a second against 30,000. A scheduler has a quarter of the reads for each of 48 nodes, so they hardly shared packets.
2. **Move work off slow nodes, above all in a zone's loss.** The failover gave 16 partitions to a node that had just been relieved of all for being slow, and no rule moved them while the zone was down.
3. **No rejection of renewals.** Owners whose only follower was slow rejected 102,000 renewals a second, whose retries doubled their packets.

## Fewer packets for reads

A client already held four reads for up to 8 ms. Now, if two samples in a row show a longer queue delay, it holds up to 32 for the excess. A hold counts from the previous write, and is shorter than
the latency, so callers that wait for their answers are never held. Twelve nodes with all 325 schedulers, and no records, alternately without and with it:

| Run | Steal time of the nodes: mean, worst | Packets for each node: in, out | Renewals, p50 / p99 ms | Reads |
|---|---|---|---|---|
| Without | 24, 64% | 31,500; 29,400 | 52 / 257 | 53 / 344 |
| With | 29, 61% | 23,400; 27,000 | 57 / 490 | 70 / 682 |
| Without | 18, 57% | 30,800; 30,000 | 35 / 355 | 37 / 608 |
| With | 16, 58% | 28,500; 30,300 | 34 / 169 | 36 / 221 |
| A zone's loss and return, without | 12, 31% | 27,100; 27,700 | 49 / 675 | 51 / 2,132 |
| The same, with | 14, 57% | 21,800; 26,300 | 53 / 1,310 | 74 / 13,222 |

It saves 7 to 26% of the received packets, and hardly any sent ones, because four values fill a response. The latencies follow the worst machine, and show nothing about the hold.
In the last row one survivor had 55% steal time and kept its partitions; 139,000 reads timed out. Neither zone's loss ended a lease.

At full size the gain was plain. These are consecutive runs at 1,690,000 ops/s on the same nodes, one each, with the median generator's latencies:

| | Packets for each node: in, out | Echo, p50 / p99 ms | Renewals | Reads |
|---|---|---|---|---|
| With | 23,600; 27,700 | 23 / 70 | 53 / 215 | 62 / 262 |
| Without | 30,100; 28,400 | 29 / 108 | 68 / 402 | 69 / 606 |

## Where the time goes after those changes

`fe436fd8` on new machines of the same kind, with 13% steal time on the mean node and 45% on the worst. It has the hold, the relief of saturated nodes, renewals that wait instead of being rejected,
a faster catch-up, and one pool of threads. **They arrived together, so only the hold has a gain of its own here.** The simulator has the others'. Each figure is from one run, and the limits are those above.

| | Steady, 1,690,000 ops/s | A zone is lost, at 1,690,000 | The same at 790,000 | All clients return after 5 s, at 1,690,000 |
|---|---|---|---|---|
| Took | 1,679,000 ops/s. The median generator: renewals 53 / 215 ms, reads 62 / 262 ms | The full rate after 3 s. The median generator's renewal p99 was under 1 s after 12 s. | Its renewal p99 was about 1 s after 10 s | The backlog ended after 14 s |
| The limit | Two echoes: 45 / 140 ms | 0.5 s | 0.5 s | 1.3 s |
| Half, 90% and all were done | Read p50 by generator: 62, 135, 6,500 ms | Partitions that serve again: 1.3, 1.4, 1.6 s | The same: 0.8, 1.1, 2.0 s | Generators with both medians under 400 ms: 5, 13, over 20 s |
| Leases lost | 1,262: 1,250 of them on one generator that stalled | **0**, also in the return | **1**, and none in the return | **1,304**, on all generators |
| Leases lost in that run's cold start | Included above | 12 | 2 | |
| Failed calls | 839,000, nearly all on five generators | 129,000, then 737,000 in the return; 1,000 and 2,100 on the median generator | 54,000, then 221 | 1.8 million; 3,400 on the median generator |
| Why the last were last | Five generators lagged by 2 to 20 s | Those generators, and the joins with new owners | | 6.5 million reads of the backlog share the tunnels with the renewals |

The run at 790,000 recorded its history: 98.7 million operations, of which 74% were linearized, with every final read and no violation. The others checked each answer.
The four clusters of this entry took 320 core-hours.

A node's cores in the steady run: the tunnel 29%, other kernel work 5%, the store 26%, steal time 13%, waiting for the disk 2%, idle 26%.
A read's mean of 74 ms, on the 71 generators whose lag p99 was under 50 ms: lag and queue 2, the hold 6, the client's hops and the packet's other reads 25, the node's input 5, the confirmation 34, the response 1.

The brief's load, 520,000 ops/s from 40,000 workers, had reads of 20 / 137 ms beside an echo of 5.7 / 26, with no failed call. Its p99 is 2.6 times two echoes, and the target is 1.5.

## What stands in the way

- **The steady latency is the network's.** The median read takes 1.4 times two echoes, and its p99 1.9 times. The tunnel takes more of a node than the store does.
- **Responses need most of the packets now,** 28,000 to 45,000 a second. Four values fill 1,400 bytes, so holding reads for longer cannot lower that.
- **A reconnection at the full rate still ends leases,** and more than before these changes: 1,304 against 40. That run came 40 s after a zone's return, and its generators lagged more.
  In its first 8 s the nodes sent 40,000 to 45,000 packets a second, which is their limit, and one renewal in a hundred waited 7 s beyond the cut's end. A node orders its requests, but the queue is in the
  network, where a stale read equals a renewal. The nodes' own queues are then short, so no window closes. The pause that a node can ask for did not prevent this.
- **The generators are the largest source of failures.** They have the same slow machines, and no way to move their work. A valid run needs machines without steal time.

## What we had wrong

- **"Twelve nodes at a quarter of the load show the packet limit."** They do only with the full number of schedulers, and they rarely include a very slow machine.
- **"Failovers should spread evenly."** Machines that are alike on paper differed by a factor of two for minutes.
- **"The generators' set-up scales."** It lets 128 workers connect at a time, and had not finished after 45 s. All full-size runs therefore start cold.

## The question for release 0.4.0

Does the release keep every lease at full size through every fault, the owner's pause, the split, the rack's loss and the read flood included, with checked histories? And what are its latencies in three runs of 60 s?
The generators get more room this time: 120 machines with 4 cores.

## Where the time goes in release 0.4.0

The build was `cf928088`, on which the behavior was frozen. [The manual](../docs/reference/scale.md#48-nodes) has the results. The generators' lag p99 was 11 to 42 ms, so they no longer
confound the figures. The nodes still do: 10 to 19% steal time on the mean one, and 42 to 58% on the worst. The limits are those counted above.

| | Steady, 1,690,000 ops/s | A zone is lost, at 1,690,000 | The same at 1,040,000 | All clients return, at 1,690,000 | The same at 1,040,000 |
|---|---|---|---|---|---|
| Took | Reads 70 / 494 ms (p50 / p99) | Renewal p99 under 1 s after 6 s | After 3 s | Renewal p99 under 1 s, 15 s after the cut's end | After 6 s |
| The limit | Two echoes: 34 / 116 ms | 0.5 s | 0.5 s | 1.3 s | 1.3 s |
| Half, 90% and all were done | | Of 178 partitions, 113 still waited after 1.3 s, 9 after 2.5 s, and none after 3.6 s | 45 after 1.3 s, none after 2.5 s | | |
| Leases lost | 0, except in a start's aftermath | 0 | 0 | 11,307, and 828 later | 0 |
| Why the last were last | Slow nodes and their peers | The survivors are at their packet limit | | Not traced | |

In the second steady run a read's mean of 91 ms had these parts: lag and queue 3, the hold 7, the node's input 6, the confirmation 42, the response 1, and 32 for the client's hops and the packet's other reads.
The nodes' machines were 73% busy, of which the store took 25 points and steal time 14. They waited for the disk for 2%.

- **The reconnection at the full rate is not solved.** [The client's changes](reconnection.md) ended the losses on twelve nodes, and this run at 1,040,000 has none. But at 1,690,000 it lost more than any earlier run: 11,307, against 40 and 1,304.
  The losses are spread evenly over the generators, and equal a third of one node's leases, so we suspect one node with 50% steal time. We did not trace it, and did not run the earlier client on these machines. So this run does not show that the changes help at that rate, and cannot exclude that they hurt.
- **A start of all clients is the only event that lost leases at both rates.** An acquisition is an ordinary call, and can take most of its 15 s. The generator then renews on its fixed schedule, where a handle would renew at once. That may explain the few. It does not explain the run with 4,047.
- **Reads fail while a zone is down, at the full rate.** They began 35 s after the loss, shortly after 18 partitions had left three nodes that were marked as slow. We did not trace whether that overloaded the others.
- **The flood ended no lease,** although 3,000 new clients doubled the load. Its reads were 96 to 98% served.
- **The steady p99 is twice that of the median generator in the runs above,** which lasted 25 s. These last 60 s, and include several reliefs of slow nodes.

This cluster took 331 core-hours.

## The questions for release 0.5.0

One machine models the packet limit with a token bucket, which costs the nodes no CPU time, and it has neither the tunnel's delays nor machines of unequal speed. So:

1. Do the rules for a reconnection, the larger packets and the faster failover help where the limit is real? Twelve nodes with all 325 schedulers have the target's load for each node, so they are the smallest
   cluster that shows it. 0.4.0 and the new build take turns on the same machines.
2. Only if they do: does the full size keep every lease in a cold start and a reconnection, and how long do its recoveries take? A worker's packets grow with the number of its owners, so twelve nodes cannot show that.

## Twelve nodes with the changes of 0.5.0

Twelve nodes, 325 schedulers and 28 generators, with TLS, an MTU of 9,000 and no records. Steal time was 4 to 8% on the mean node, and 10 to 51% on the worst. These machines were faster than the earlier ones,
so the last four runs have 48,000 workers, which is 1.48 times the target's load. Each is a cold start, a cut of 5 s and a zone's loss, in 95 s. The rows are in the order of the runs.

| Build | Workers | Renewal p99 under 1 s after the cut, s | Cold start's backlog ends, s | Failed calls | Leases lost | Packets for each operation |
|---|---|---|---|---|---|---|
| `535b685d`: the recovery's rules and the path's MTU | 32,500 | 7 | 8 | 1 | 0 | 1.71 |
| 0.4.0 | 32,500 | 11 | 7 | 315 | 0 | 1.66 |
| `535b685d` | 48,000 | 4 | 14 | 10,571 | 0 | 1.36 |
| 0.4.0 | 48,000 | 4 | 14 | 16,317 | 1 | 1.36 |
| 0.4.0 | 48,000 | 3 | 10 | 2,598 | 0 | 1.42 |
| `878fbb25`: also fuller packets, and seen versions in the accept | 48,000 | 3 | 14 | 3 | 0 | 1.03 |

The first two had one process for each generator, whose lag of 2 s decided their p99. The others had three.

- **The larger MTU alone gained nothing.** A steady run needed 1.89 packets for each operation with either build, because a scheduler's packet holds about 1.25 reads. We had assumed that full packets were the limit.
- **The holds that save packets cost the median.** With them it was 1.48 packets, and the median read took 29 ms instead of 21.
- **Owners rejected many requests of the cold start for their commit delay,** and some reads waited for a timer of 8 s beside idle nodes. [Both were then fixed](cold-start.md).

## Where the time goes with the changes of 0.5.0

48 nodes, 66 GB, 110 generators with three processes each, TLS, an MTU of 9,000, and 1,690,000 ops/s. 0.4.0 ran first, and then `386f402e` for the steady load and `8cb3374b` for the faults, on the same machines. Each figure is from one run,
with every answer checked but no history. Steal time was 5 to 6% on the mean node, half of that in the earlier runs, and 44 to 51% on the worst.

| | 0.4.0 | New | Limit | Target |
|---|---|---|---|---|
| Steady renewals, p50 / p99 ms | 38 / 142 | 29 / 106 | | |
| Steady reads | 43 / 209 | 39 / 187 | | |
| Two echoes beside that load | 35 / 84 | 16 / 50 | | |
| Read p99 over that of two echoes | 2.5 | **3.8** | 1 | 2 |
| Packets for each operation | 1.64 | 1.35 | | |
| Failed calls; lost leases, in that run and its start | 12,050; 1 | 16; 0 | | |
| Cold start: the medians; both p99 are under 1 s after, s | 6; 11 | 2; 10 | 2.5 | 10 |
| Its failed calls; lost leases | 6,806; 0 | 0; 0 | | 0 leases |
| After the cut: the medians; the renewal p99; the read p99 are under 1 s, s | 2; 5; 11 | 1; 3 to 4; 10 | 1.3 | 5 for renewals |
| Its failed calls; lost leases | 18,653; 0 | 793; 0 | | 0 leases |
| Zone loss: all partitions serve, by samples of the status, s | 0.9 to 1.9 | 1.6 to 2.2 | 0.5 | 2 |
| Its renewal p99 is under 1 s after, s | 3, and once more at 12 | **13** | 0.5 | |
| Its failed calls in 45 s; lost leases | 2; 0 | **84,278, or 0.11%**; 0 | 0 | 0.01% |
| Storing the records took, s | 189 | **300** | | |

A read's mean of 50 ms, against 55: the generator's lag 1, the client's queue 3, its hold 7, the node's input 4, the confirmation 17 (24 before), the response 1, and 17 for the client's hops and the packet's other reads.
The nodes' machines were 64% busy, of which the store took 22 points and steal time 5. They waited for the disk for 2%.

- **0.4.0 lost no lease in the reconnection either.** So these machines do not show that the loss of 11,307 is fixed. Only the [packet limit on one machine](recovery-invariants.md) does.
- **The zone's loss is worse, and was [traced only later](relief-at-full-size.md).** All failures began in its first 10 s. The controller found three survivors saturated, two with queues of 2.3 s, and moved their partitions over about 10 s.
  The suspects are the new rules that keep partitions in place during congestion and a zone's absence, and the load of three nodes that had been relieved for their mean delay. But the run also followed a restart of all nodes by under a minute,
  because a time limit of ours had ended the first attempt, and that of 0.4.0 did not.
- **The tail's ratio rose because the echo fell.** Fewer packets halved the tunnels' delay, but a read spends the gain in holds and in the client's queue, which an echo has not. What stands in the way is that trade: without the holds the packets return.
- **The bulk load took 1.6 times as long.** We suspected the windows that now close on a link's queue, [wrongly](relief-at-full-size.md#the-bulk-load).

The two clusters took 295 core-hours.
