# Where a request's time goes on separate machines

## Problem

At 11,000 ops/s for each node, a read's median was 3 to 6 times that of an echo to the same machines, although it needs two round trips.
No metric covered the client's queues, the links or the responses. [Now they do](../docs/operations/monitoring.md#stages-of-a-request).

All runs used 4-core guests behind a tunnel, as many generators as storage machines, 400 schedulers and Zipf 0.99. They preceded the
datagram path. The generators checked each answer, and the runs in the tables had no check of their histories.
"Packets" are those that the storage machines received and sent for each operation.

## The breakdown

Nine nodes, so that each has 8 peers as it does among 48. Means in ms, over all the variants of the next section.

| ops/s for each node | Send lag | Client | Node input | Confirmation (its link send) | Response | Client's two hops | Read p50 | Echo p50 from an idle machine |
|---|---|---|---|---|---|---|---|---|
| 11,000 | 0.4 | 0.1 | 1.1 | 8.8 (2 x 0.7) | 0.6 | 6.5 | 16.7 | 4.9 |
| 22,000 | 1.4 | 0.2 | 1.7 | 14.2 (2 x 1.4) | 1.1 | 11.8 | 29.0 | 6.5 |

**We had compared with the wrong echo.** Between two loaded storage machines an echo's median was 8.2 to 9.0 ms, in a run where one from an idle
machine took 5.6 ms, and the nodes' mean round trip 10.2 ms. A confirmation passes a loaded tunnel four times, and the usual echo twice.
The store's own queues are about a quarter of a read. The tunnel's thread used 52% to 63% of a core, the store's threads waited for a core two to four
times as long as they ran, and the hosts took up to 1.4 cores from a guest. `bench/fleet/machine measure` now prints both echoes.

## Method

Two runs of one build, a few minutes apart, had medians of 23 and 30 ms. Our first series of separate runs was therefore useless.
An experimental build then switched its variant each second in all processes. Variants that need their own cluster ran side by side, each loaded in turn
for a second, with a fifth of the workers and leases. The figures are geometric means over intervals of 250 ms, without the first after a switch.
Four identical variants differed by 7% at p50 and 8% at p99.

## What changed nothing

Nine nodes; read p50 and p99 in ms.

| Variant | At 11,000 | At 22,000 |
|---|---|---|
| Unchanged | 16.5, 38 | 29.1, 67 |
| One replica confirms, preferably one that gets a message anyway | 17.8, 37 | 32.1, 69 |
| A commit index without entries is sent only after 100 ms | 17.4, 42 | 29.7, 72 |
| One-way links write at most once in 1 ms | 17.0, 39 | 29.1, 74 |
| Links are not paced | 17.9, 38 | 32.1, 80 |
| Links are paced by the whole queue delay | 17.5, 38 | 31.4, 78 |
| Clients are not paced | 17.5, 40 | 30.1, 72 |
| Clients have no write window | 17.1, 38 | 28.4, 71 |
| Event loops have a time slice of 100 µs | 17.8, 42 | 31.1, 75 |
| Event loops claim no core | 17.1, 37 | 27.8, 71 |
| Event loops are not paced | 17.3, 40 | 30.2, 67 |
| Rounds of 1 ms, without claims | 17.2, 38 | 28.7, 59 |

Confirmation by one replica saved 3% of the packets, because appends keep every link busy, and it loses the faster of two answers.
We guessed that log writes stall the guest's network, but one write in 10 ms left reads at 16.8 against 17.6 ms.
Busy links carry no separate heartbeats. A `client_queue` of 1 ms vanished with a warm-up longer than the renewal period; we take it for
the probes that follow the set-up.

## What was kept

Fifteen nodes; read p50, read p99 and packets. "Eager" paces by half of the queue delay from 1 ms on, until no packet is unacknowledged.

| Variant | At 11,000 | With the eager pacer | At 22,000 | With the eager pacer |
|---|---|---|---|---|
| One-way links | 20.3, 63, 4.20 | 19.9, 63, 3.82 | 47.6, 235, 3.06 | 47.4, 194, 2.95 |
| **One connection for each pair** | 20.0, 66, 4.16 | 20.0, 59, 3.61 | 42.3, 188, 3.04 | 43.0, 165, 2.91 |
| And 2 copysets for each node instead of 4 | 17.3, 67, 3.82 | 17.6, 53, 3.43 | 37.3, 188, 2.93 | 37.8, 192, 2.83 |
| And 1 copyset | 16.1, 57, 3.51 | 16.8, 54, 3.24 | 37.4, 239, 2.81 | 39.8, 257, 2.75 |

**One connection.** We expected it to halve the peers' packets. By itself it saves none, presumably because the old pacer then sent more data packets.
It gains 11% at the higher rate. Links start one-way. After a second the node with the lower address replaces its connection by one that names a
`return_address`, and the other node adopts that as its link. The replacement waits for the greeting, so release 0.1.0 never sees one.
At first the greeting preceded the adoption, and a certificate rotation sometimes counted as a link failure.

**The pacer.** One sample with fewer than two unacknowledged packets switched it off for 50 ms. The eager variant fixes that, but on a shared
connection TCP's mean round trip includes delayed acknowledgements after an idle period, so it could delay a lone caller by 20 ms. The interval now
starts at 1 ms, and doubles or halves with each sample.

| Pacer | At 11,000 | At 22,000 |
|---|---|---|
| Before | 16.8, 47, 4.03 | 29.9, 85, 2.97 |
| Half of the queue delay instead of a third | 17.1, 46, 4.12 | 30.5, 83, 3.04 |
| Eager | 15.7, 43, 3.48 | 29.3, 81, 2.81 |
| Doubling and halving, on links | 16.1, 43, 3.72 | 29.8, 76, 2.81 |
| **And in clients** | 15.9, 44, 3.74 | 29.5, 73, 2.81 |

**Copysets stay at 4**, although 2 gain 13% at p50. When one of 8 racks of 48 nodes is lost, 18 to 23 nodes would hold the surviving copies
instead of 28 to 34, and the busiest 32 of them instead of about 24. [Repair](repair-time.md) has little margin, and we did not measure it with 2.

## Against release 0.1.0

Fifteen nodes without records, 162,500 ops/s, three alternating runs of 6 s with `bench/fleet/machine measure`.

| | Read p50 | Read p99 | Packets | Server cores | Echo p50 between storage machines |
|---|---|---|---|---|---|
| 0.1.0 | 17.3, 22.6, 22.1 | 49, 96, 74 | 4.45, 4.32, 4.24 | 0.62 to 0.68 | 8.5, 11.7, 10.8 |
| Now | 20.8, 20.1, 22.1 | 62, 67, 61 | 3.85, 3.85, 3.68 | 0.80 to 0.82 | 8.5, 8.9, 9.7 |

The target of half the median is missed: it has not changed. Clients caused 2.8 of the packets, which only datagrams reduce.
The servers use more CPU time than 0.1.0 at this rate, which may cancel the gain; we did not isolate the cause.
