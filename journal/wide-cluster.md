# The speed of a wide cluster

This continues [pacing.md](pacing.md) and [peer-packets.md](peer-packets.md). [roofline.md](roofline.md) has the limits.

## Problem

Twelve nodes with one core each carried 219,000 to 268,000 ops/s within 25 ms. Their cores were busy from under half of that rate on.
A profile of six such nodes at 33,000 ops/s each showed why:

| Part | Share of the core |
|---|---|
| Clients' packets: sending, receiving, sessions | 37% |
| Iterations: evaluation, replication, apply | 24% |
| Writes to four peers, and reads from them | 13% |
| Log writes and other disk jobs | 11% |
| Context switches, 15,000 a second | 7%, partly within the other rows |
| The Go runtime's monitor thread | 3% |

The node had two event loops and a log thread on its core. Each loop slept and woke by itself, and the members' loop wrote to every peer up to 4,000 times a second.
A request waited for the kernel to switch between them at each stage.

## The changes

1. **One thread on one core.** The clients' loop and the members' loop keep their own queues, and share a thread, an epoll instance and a round.
   The round reads the members last, so that their messages are the freshest when the shard runs.
2. **The round's interval follows its fixed cost.** It grows with the number of busy links, to 1.75 ms with eight peers. With two peers it is 250 µs as before.
3. **The log thread passes the Go scheduler every 8 ms.** The monitor thread takes the processor of a goroutine that has not done so for 10 ms, and then polls
   50 times at 20 µs. That lowered the monitor's context switches from 2.7% of the core to 0.35%.
4. **A client holds up to four reads for longer,** at most 8 ms, once the queue delay exceeds 1 ms. A read has fewer hops than a renewal, so it has latency to spare,
   and a millisecond of holding saves more than a millisecond of a round, which a request waits for four times.
5. **A node answers a packet with one packet.** Different peers confirm the reads of one packet in different rounds, which had split its responses.
6. **A client releases held requests whenever it runs.** With a timer for each link, the p99 of a hold of 8 ms was 14 ms.
7. **A round takes twice as many requests,** and a batch's sessions and keys are loaded ahead.

[Tickets](tickets.md) and the [scheduler](scheduler.md) arrived in the same hours. Tickets took the TLS connections out of the nodes' heaps, which shortened
a garbage collection from 100 to 250 ms to 10 to 50 ms. They have a large share in the result.

## The result

`bench/run --wide --rates N -- --duration 20s` on a 32-core AMD EPYC guest, alternating with 0.3.0 (`d76616d6`), each with its own generator. Each round moved
along fixed rates until the verdict changed. No call failed. \* marks 1% of steal time or more. No run lasted 60 s.

| Round | 0.3.0: thousands of ops/s, and the worse p99 in ms | Within 25 ms | Now | Within 25 ms |
|---|---|---|---|---|
| 1 | 245: 68; 220: 31; 200: 20 | 200,000 | 600: 24.98; 660: 82 | 600,000 |
| 2 | 245: 34; 220: 43; 200: 28; 180: 18 | 180,000 | 600: 29\*, 26; 540: 15 | 540,000 |
| 3 | 245: 20; 270: 25.3 | 245,000 | 600: 18; 660: 45 | 600,000 |

**The medians are 200,000 and 600,000, a ratio of 3.0, and the worst pair has 2.4.** 0.3.0 did worse here than the 219,000 to 268,000 of [its own series](peak-scenarios.md).
Against that median the ratio is 2.5. And 600,000 is at the edge: it passed twice in four runs.

| At the highest rate | 0.3.0 | Now |
|---|---|---|
| Server µs/op | 47 to 64 | 16 to 17 |
| A node's peak RSS, MiB | 303 to 319 | 149 to 152 |
| Read p50, ms | 2.9 to 3.3 | 5.6 to 6.8 |
| Generator cores | 6.8 to 8.0 | 12.9 to 13.6 |

A separate run at 560,000 ops/s recorded its history. `check` linearized all 11.7 million operations, and found no violation. The runs above checked each answer, but kept no history.

## Each change

These are single runs of about 10 s. The host's other tenants changed the speed between runs by up to 15%, so only large differences and packet counts mean much.

| Change | Setting | Without | With |
|---|---|---|---|
| 1 and 2, before tickets | 500,000 ops/s, 10 to 12% steal time: read p50; failed calls | 68 ms; 378,000 | Only 1: 29 ms; 44,000. Both: 34 ms; 86,000 |
| Rounds of up to 2 ms instead of 1 | 500,000: µs/op; packets/op; read p50 | 20.2; 1.77; 4.0 ms | 16.5; 1.51; 6.5 ms, with a slower poll in the generator too |
| 5 | Six nodes, 220,000: packets/op | 1.97 | 1.89 |
| 4, in a first form | The same | 1.89 | 1.71, 1.90 |
| 7, the round | 680,000: read p99; p99 of `node_input` | 55; 118 ms | 41; 68 ms |
| 7, loading ahead | 680,000: the core's share for reading packets | 7.6% | 6.8% |

A series that switched off each change in the final build had over 30% steal time, and showed nothing. **So the gain of the single thread in that build is not known.**

A node with a short round uses all of its core at any high rate, because its batches shrink to fit. So CPU time shows the room for a stall, and not the capacity.

## Costs elsewhere

| Case | 0.3.0 | Now |
|---|---|---|
| Three one-core nodes at 200 ops/s, two pairs with up to 2.4% steal time: renewal p50; read p50, ms | 2.9, 2.4; 1.4, 1.1 | 2.7, 1.9; 1.3, 0.9 |
| The same: server µs/op, which is mostly the idle cost; RSS, MiB | 2,400, 2,268; 32 | 2,480, 2,352; 35 |
| `fleet` on 3 x 4 cores at 700,000, one pair, before the scheduler: read p50; p99; µs/op; packets/op | 4.8; 12.3; 14.0; 0.98 | 5.5; 11.3; 12.7; 0.87 |
| `fleet` at 650,000 in the final build, three pairs, all invalid: steal time, % | 13, 5, 8 | 12, 9, 9 |
| Those runs: read p99, ms; µs/op | 1,054, 25, 21; 14.6 to 15.5 | 200, 69, 48; 12.4 to 13.1 |
| 700,000 in the final build, three pairs with 15 to 41% steal time: thousands answered each second | 484, 321, 216 | 559, 127, 165 |
| Those runs: read p99, s | 1.6, 2.4, 1.4 | 4.1, 15.7, 15.1 |

- **Three nodes do not reach a million operations a second.** Before the scheduler they saturated at 790,000 under that load, in one run, and carried 850,000 with TLS at a p99 of 17 ms.
  With it, runs at 750,000 had a p99 of 14 to 15 ms. The nodes then use only three of their four cores: a shard waits 0.7 ms for a thread, and the node's tick stops all shards 100 times a second.
- **No valid series shows that three nodes have not lost.** They use a tenth less CPU time, but two of the three pairs at 650,000 had a worse p99, with more steal time.
- **The median read is slower,** on three nodes and on twelve.
- The last two rows are an overload of the generator too. Reads now queue where they were rejected. We did not find why two of the runs answered fewer.
- The larger round, in the short forms of two scenarios with one seed: `cpu-starvation` failed with the smaller bound, and failed and passed once each with the larger.
  `read-flood` failed in all three runs. The two scenarios ran side by side, and only one run had a quiet host. Failover times were not compared.

## What lost, and what was not built

| Option | Evidence | Verdict |
|---|---|---|
| [Huge pages for the heap](wide-cluster/huge-pages.patch) | At 680,000, iterations took 26% of the core instead of 30%. Three nodes with TLS at 850,000: p99 14 ms instead of 17. Three other comparisons showed nothing. RSS rose by 7 to 18%. | Not kept: about 4% for more memory, and it must parse `/proc/self/maps`, since Go has no hook for new heap mappings. A kernel with `transparent_hugepage=always` should do the same. |
| Holding up to six reads for 12 ms | 7% less CPU time at 680,000; the hold's p99 was 14 ms | Too much of the 25 ms |
| Two copysets for each node instead of four | 500,000: p99 14 ms, as with four. 700,000: 29 ms, within the 29 to 48 of four. With half the links the interval shrinks, so the peers' packets fell by only 12 to 18%. | Four stay. The gain is latency, 1 to 2 ms at the median, and [repair](repair-time.md) would have half the sources. |
| `GOMAXPROCS` of 3 instead of 6 | The same collections and the same p99 | No gain |
| No reads at replicas | Zipf 0.99: no difference. Zipf 1.4 at 680,000: read p99 26 ms and 10 handovers, against 20 ms and 5 with them. | They stay. That is one pair, but agrees with [separate machines](hot-keys.md). |
| One confirmation for a pair, from one replica | Not built. At 1.75 ms nearly every link has an append or an acknowledgement in each round, so it would save bytes and no packet. | It would also lose the faster of two answers. |
| Peer messages as datagrams | Not built. A message costs 10.9 µs both ways, and a datagram 7. Most exceed one packet, and TCP's acknowledgements already ride on them. | At most 3% of the core, for a second retransmission scheme |
| Three nodes: clients' loops that run shards at once, and write after 200 µs | 750,000: read p50 5.9 instead of 6.2 to 6.5 ms, the same p99, 7% more CPU time | Not kept |

The rows without a patch are changes of one constant. No safety rule changed, so no model did.

## What separates it from the roofline

At 680,000 ops/s a node's core, of which an operation has 17.6 µs, went to:

| Part | Share | µs/op | The roofline, with 2 reads in a packet |
|---|---|---|---|
| Clients' packets | 35% | 6.2 | 4.6 |
| Iterations | 30% | 5.2 | 0.3 |
| Peers' sockets and the log | About 15% | 2.6 | 1.8 |
| Idle | 14% | 2.4 | |

- **The store's own logic** is the largest gap. Its profile is flat: requests 9.5%, apply 6.5%, the rest of the flush 7%.
- **Reads share a packet in twos,** not fours, because the hold follows the queue delay, which is short on most nodes.
- **The first 17 s of a cluster set the p99.** Until the log has 256 MiB, each node writes the zeros of a new segment every 2 s, all at once on one disk. Those seconds had a p99 of 30 to 70 ms
  at 680,000, and the others 14. After a warm-up of 30 s the pattern was gone. The cause is inferred from that and from the period. Spreading those writes over the segment's life is the next step, and is not built.
- **Collections** take 10 to 50 ms of a single core's time, while the heap grows. The disk reserve allocated a quarter of the garbage, and no longer does.
- **The generator** needs 20 µs for each operation, so we estimate that its 19 cores end near 850,000.

Nothing here ran on separate machines, with delay between zones, or with 48 nodes. A node with several cores gets changes 2 to 7, but was measured only with two peers.

## What we had wrong

- **"One thread and a longer round will double the rate."** They did not: at 500,000 the core was saturated by the cost of each packet, 14 µs for an exchange, whatever the interval.
- **"The slow seconds are collections."** They remained with `GOGC=off`. Their period of 2 s is that of the segments.
- **"The peers are the problem."** They were, at 250 µs. At 1.75 ms clients cause over nine tenths of the packets.
