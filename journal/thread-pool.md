# The threads of a node with several cores

This continues [shards.md](shards.md) and [wide-cluster.md](wide-cluster.md). Figures are from `bench/run` with `fleet` on three nodes of four cores, on a 32-core
AMD EPYC guest that ran nothing else. Latencies are in ms. "Interval p99" is the median over intervals of 200 ms. \* marks 1% of steal time or more.
The host was often busy: four series had 10 to 58% of steal time in most runs, and showed next to nothing. Later series first skipped a run if steal time was high, which none was.

## Where the time went

Single runs of 8 s, without the profile-guided build. The [roofline](roofline.md) is 2.7 µs for an operation with 8 reads in a packet, and with the store's logic free.

| | 520,000 ops/s | 800,000\* | 1,000,000\* |
|---|---|---|---|
| Read p50; p99 | 4.0; 8.3 | 8.4; 67 | Overloaded |
| Server µs/op | 15.1 | 11.6 | 10.4 |
| Members' loop, % of a core: running; of that in the kernel; waiting for a core | 73; 11; 7 | 64; 9; 17 | 60; 8; 24 |
| Each of three clients' loops | 51; 28; 8 | 69; 32; 13 | 77; 32; 15 |
| Log thread | 21; 15; 9 | 17; 13; 8 | 12; 8; 9 |
| All other threads, running | 18 | 20 | 21 |

The rest of a loop's time was its paced sleep. So a node left 0.9 cores unused while its requests queued.

| Stage at 520,000 | Mean | p99 | Waits for |
|---|---|---|---|
| Generator | 0.18 | 0.4 | Its own round |
| `client_send` | 0.66 | 3.9 | Other reads, for as long as the queue delay |
| `node_input` | 1.01 | 2.7 | A round of the clients' loop, then one of the members' loop |
| `confirmation`; `commit` | 1.63; 2.60 | 3.9; 7.1 | The members' loops of both nodes; and two log writes of 0.47 |
| `response` | 0.49 | 1.9 | The next round of the clients' loop |

At saturation, 9.4 µs/op, the shards had 44% of the CPU time, responses 21%, reading 11%, and the request queue 7%.

## The design

**Not four separate loops.** Steering packets by partition would divide a scheduler's reads among 12 destinations instead of 3. That is the wide profile, which
costs 16 µs/op at its limit, against 11 here. A send costs 6 µs whatever its size, so we did not build it.

**Equal threads.** Each runs the round of a one-core node: it reads its clients and the members, runs its shards, and writes. Packets are still steered by session.
A loop is now a passive object that any thread can lock, which replaced the members' iteration task and the special pair of loops for one core.

- A members' connection was not read again until every shard had handled its last batch. With shards on four threads that would take a whole round, so up to 1 MiB is copied.
- The number of active threads follows the load. A nearly empty round took about 130 µs, so four threads cost more than one, and were slower.
- A thread counted as starved if it was not running 1.5 ms into a round. With a backlog that holds at each preemption by the log thread, and put two loops on one core.
  It must now have had no CPU time for 1.5 ms. The two runs that compared the rules had over 20% of steal time, so this gain is reasoned and not measured.

Separate runs could not rank small changes. So [one build](thread-pool/variants.patch) had each variant behind a variable, and a later form of it switched them every second.

| Load | Variant | Read p50 | Interval p99 | Cores of 12 |
|---|---|---|---|---|
| 50,000 | Threads up to 60% busy; 90%; one thread | 1.7; 1.7; 1.5 | 5.4; 5.6; 3.1 | 4.7; 4.1; 2.8 |
| | One thread, and a log write at most each 1 ms (not kept: renewals took 0.3 longer) | 1.4 | 2.6 | 2.3 |
| 520,000\* | Rounds of 500 µs | 4.0 | 7.9 | 7.5 |
| | And a thread with spare time serves the others' loops | 3.6 | 7.2 | 7.7 |
| | Rounds of 250 µs: without that; with it (kept) | 3.1; 2.9 | 6.9; 6.1 | 9.4; 9.6 |
| 800,000\* | Rounds of 250 (kept); 500; 800 µs | 4.9; 5.9; 6.9 | 11.3; 12.3; 12.3 | 10.6; 10.0; 9.3 |
| | 500 µs, without claimed cores | 6.4 | 16.4 | 9.3 |
| 520,000\*, a later run | Kept; responses not held for their packet | 3.6; 3.5 | 7.4; 7.4 | 9.8; 10.0 |
| | Take another's shard after 0.3 rounds; write after 200 µs; threads up to 60% busy | 4.1; 3.7; 3.7 | 8.2; 8.2; 7.9 | 10.0; 10.0; 9.8 |

Shards without a home thread, each run once in a round by whichever thread came first, could not be told from the kept rule.

## The stalls

At 85% utilization a stall of 30 ms takes several hundred to drain. We marked each interval with collections, new segments, snapshots, steal time and rounds over 8 ms.

- **Collections** had rounds of 20 to 74 ms, and started the longest episodes. The live heap grows by 200 MB in the first 20 s, so most freed almost nothing.
  The headroom is now four times the last growth, up to 192 MiB. With 2, 3 or 1 spare Go processors instead of 5, a forced collection was as harmful.
- **Page faults.** We infer that they made the first seconds of a load slow: one start took 27 µs/op, and such a backlog lasted over 6 s. The heap now grows in huge pages from 64 MiB on.
- **New segments** were written throughout a run with a p99 of 9.6, so their zeros were left as they are.

| Change | Without | With |
|---|---|---|
| Huge pages, four pairs at 850,000 and 900,000 (in one for the generator too): read p50 | 5.2, 4.4, 6.2, 5.7 | 4.3, 4.0, 4.9, 4.4 |
| Headroom, without huge pages, one pair at 850,000: read p99 | 41\* | 10.4 |
| Huge pages on the wide profile at 550,000, one valid pair: read p99; p99.9 | 25; 55 | 45; 174 |

So a process with one core gets no huge pages. The likely cause is the two collections with which the mapping is made. A node with more cores has them too, once; we did not time that.

## The result

Three alternating rounds beside 0.3.0 (`d76616d6`), each with its own generator. `fleet` ran for 20 s after a warm-up of 6 s, at 520,000 for 10 s, with TLS for 15 s,
and `batched` for 8 s with 16 clients. Cells have the worse p99 of each round. All answers were checked, but no history. The one run with 6% of steal time had 558,000 failures, and no other run any.

| Load | 0.3.0 | Now |
|---|---|---|
| `fleet` | 650,000: 18.5\*, 8.1, 7.2. 750,000: not run, 10.9, 10.2. 580,000: 9.1\* | 900,000: 9.9, 6.4, 6.7. 1,000,000: 15.4, 13.1, 8.2 |
| With TLS | 500,000: 13.2, 8.7, 6.5; 951 to 961 MiB | 800,000: 7.5, 7.1, 7.3; 589 to 623 MiB |
| 520,000: read p50 | 3.7, 3.5, 3.1 | 2.5, 2.3, 2.3 |
| 520,000: renewal p99.9 | 26.5, 14.6, 10.5 | 7.6, 10.0, 18.8 |
| 520,000: µs/op; MiB | 15.3 to 16.7; 491 | 17.3 to 17.6; 527 to 537 |
| `batched` | 2.0 million: 12.8, 11.7, 8.4 | 2.2 million: 6.9, 8.8, 7.0 |
| Wide, 12 s, still with huge pages | 220,000: 19.5, 11.1, 10.0 | 550,000: 21, 34, 32 |

One further run held 950,000 ops/s for 60 s, with p99 of 9.2 and 9.5 and 749 MiB. **So three nodes carry about 1.4 times the load of 0.3.0, and miss a million.** The read p50 is
0.66 of that release's, where 0.6 was the target. `batched` fell behind at 2.5 million in its one run. TLS at 850,000 had a p99 of 35 in its one run of 10 s.
The wide profile had 19 before the pool, and 25 with it and without huge pages, in one valid run each; we do not know whether that is a loss.
A run with TLS at 800,000 recorded its history, and was overloaded by 16% of steal time. `check` linearized all 8.1 million operations, and found no violation.

## Costs elsewhere

- Short rounds use the spare CPU time: 8% more than 0.3.0 at 520,000. `batched` took 4.8 µs/op against 4.0 to 4.5.
- At 100,000 ops/s the read p50 fell from 2.0 to 1.4, at an unchanged 45 µs/op. Sessions, whose cost is that of a low load, were not measured again.
- RSS can exceed the live heap by up to 192 MiB after it has grown.
- A lone request takes the same path as before. It, an idle node and failovers were not timed. `default.pgo` predates the pool.

## What separates it from the roofline

A profile of the prototype at 900,000\*, 10.5 µs/op:

| Part | Share | µs/op | What stands in the way |
|---|---|---|---|
| Shards | 39% | 4.1 | A flat profile: requests 20%, apply 12% |
| Sending responses | 28% | 2.9 | Two thirds of the packets are single renewals. A third of the time is delivery on loopback. |
| Reading and routing requests | 12% | 1.3 | 3% was the request queue, which only a backlog uses |
| Peers' sockets | 7% | 0.7 | |
| Log and new segments | 5% | 0.5 | |
| Go's scheduler and monitor thread; claiming cores | 8% | 0.8 | The runtime preempts each loop every 10 ms, and a locked thread needs another to resume it |

At a million the nodes use 10.6 of 12 cores, so the remaining collections and the host's stalls decide the p99.

## What we had wrong

- **"One thread is the limit."** It set the latency. Equal threads alone hardly raised the capacity, which the sum of CPU time sets; the stalls had to go too.
- **"Longer rounds leave room for stalls."** They save CPU time, but batches grow by themselves in a stall. The shortest round had the lowest p50 and p99.
- **"Huge pages gain 4%."** That was the steady state, with pages collapsed after their faults.
