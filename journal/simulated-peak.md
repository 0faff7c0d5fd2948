# Failures at peak load, in the simulator

## The problem

The simulator's overload scenarios had one cost for every frame, 150 workers, and free connections. None of them lost a lease in a fault, although real clusters do.
A replacement of load control, failure detection and handshakes needs a deterministic test that fails today, for the reasons that real processes fail.

## The costs

| Work | µs | Source |
|---|---|---|
| Full handshake | 2,000 | A new TLS client with 15 reads cost three nodes 8.2 ms, on shared cores. A later measurement under load gave 1.3 ms. |
| Resumed handshake | 1,400 | An assumption. The product has no resumption. |
| TCP packet sent, received | 15, 5 | 15 µs for each `sendto` to a worker; `recvfrom` had a third of its samples |
| UDP packet sent, received | 8, 3.5 | Kernel, AES-GCM and sessions: 6.1 µs for the 1.08 packets of an operation |
| Request | 6 | Routing, decoding, admission, evaluation, and what the profile did not attribute |
| Log entry, on each copy | 8 | Flush, peer messages, apply and disk jobs: 5.9 µs for each operation, of which 23% are writes |
| Byte | 0.002 | An assumption, which matters only for snapshots |

The profile is of `fleet` on 3 x 2 cores at 260,000 ops/s, which took 17.9 µs for each operation.

## Scaling

The simulator handles 10,000 to 20,000 calls a second, and the real job has 200,000 or more. `-slowdown` therefore multiplies the costs and divides the number of clients.
Each client keeps its real rate, leases and timeouts. The Zipf ranks of the full job fold onto the fewer keys, so the hottest key keeps its share.

**Packets between nodes keep their real cost.** Heartbeats and rounds follow the clock, not the number of clients. The older model scales them too, and the last section shows what that did.

The workers use lease handles, which renew every 3.75 s on average and write no value. So a worker makes 4 renewals and causes 13.3 reads a second, where the real generator has 3 and 10.

What does not scale: at a slowdown of 100, one handshake is like 100 at once, and no partition reaches the 1,000 reads a second from which replicas share them.

## Comparison with real processes

Capacity is in calls a second for each core, multiplied by the slowdown. Each figure is one search, with trials of 10 s.

| | Two zones | Three zones |
|---|---|---|
| Simulated, slowdown 10 | 45,300 | 40,200 |
| Slowdown 30 | 37,800 | |
| Slowdown 100 | 24,700 | 23,100 |
| Slowdown 100, free handshakes | 37,500 | 31,800 |
| Real 0.3.0 with TLS, two nodes on each core | 29,000 | At least 23,700 |

So the model is up to 1.6 times too fast. It has no context switches, collections or cache misses. At a slowdown of 100 it is the handshakes that end a trial, so
the scenarios take the capacity without them, and charge them only from the fault on. Relative to a call, the simulated handshake costs twice the real one; `-handshakes 0.5` removes that.

| | Real, one run each at 87,000 to 90,000 ops/s | Slowdown 10 | Slowdown 100, `-handshakes 0.5` | The same, `-handshake-burst 300ms` |
|---|---|---|---|---|
| Permanent zone loss: lost leases, renewal wait | 0, 4.6 s | 0, 7.5 s | 0, 1.7 s | 0, 2.1 s |
| Reconnect: lost leases | 91% (the generators were saturated) | 79% | 36% | 100% |
| Cold start: never acquired | 97% in 80 s | 50% in 80 s | 10% in 30 s | 100% in 30 s |
| Needless failovers in those three | 0, 51, 82 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

**The model's weakest part is how handshakes share a core.** By default they get half of a busy one, as the pacing of accepts intends. A real node waits only 25 ms for its event loop before it
accepts 64 more, so its run queue can probably grow without a bound. `-handshake-burst` stands for that, and the real collapse lies between the two settings.

**It does not reproduce the real needless failovers.** Only `-handshake-burst 600ms` at the full cost caused some in a fault of this table: 10 in the permanent zone loss, which then lost 326 leases.
A change to failure detection needs real processes too.

## Results with the load control of 0.3.0

The short forms have a slowdown of 100, and 129 or 166 workers. These are the ranges of seeds 1 to 5. Every run missed a limit, no history had a violation, and none had a needless failover.

| Scenario | Lost leases | Failed calls | Renewal wait, s | Read wait, s | Handshakes, completed and abandoned | With free handshakes (3 seeds) |
|---|---|---|---|---|---|---|
| Zone loss | 0 | 13 to 23% | 4.8 to 7.7 | 2.2 to 2.9 | 396 to 502, 157 to 233 | Passes |
| Permanent zone loss | 0 | 5 to 13% | 3.7 to 6.7 | 2.0 to 2.8 | 153 to 180, 2 to 43 | Passes |
| Slow zone | 0 | 0 to 10% | 0.7 to 6.1 | 0.6 to 2.3 | 10 to 596, 0 to 190 | The owners stay |
| Lossy zone | 0 | 0 | 1.4 to 1.6 | 0.7 to 1.7 | 47 to 79, 0 | The owners stay |
| Cut zone | 0 | 0 | 0.7 to 1.7 | 0.5 to 0.8 | 36 to 108, 0 | The owners stay |
| Paused zone | 0 | 9 to 12% | 3.7 to 8.4 | 2.4 to 3.0 | 237 to 364, 72 to 171 | 36 to 40 of 42 partitions return within a second |
| Zone restart | 0 | 20 to 24% | 6.1 to 8.6 | 2.5 to 5.6 | 451 to 507, 220 to 275 | Passes |
| Reconnect | 68 to 74% | 27 to 47% | 15.8 | 10 to 15 | 282 to 305, 1,576 to 1,670 | No loss, all renewed in 2.3 s; the reads recover late |
| Cold start | 1 to 3% | 26 to 43% | 15.7 to 17.1 | 15 | 413 to 450, 2,334 to 2,409 | Passes on two seeds |

`-full -slowdown 10` has 1,557 or 2,076 workers. Each run took 75 to 250 s on a shared machine. This is seed 1.

| Scenario | Lost leases | Failed calls | Renewal wait, s | Read wait, s | Needless failovers | Recovery, s | Handshakes, completed and abandoned |
|---|---|---|---|---|---|---|---|
| Zone loss | 0 | 216,632 | 12.6 | 5.9 | 0 | Over 60 | 14,154, 11,721 |
| Permanent zone loss | 0 | 70,722 | 7.5 | 3.3 | 0 | 25 | 2,617, 389 |
| Slow zone | 0 | 104,738 | 4.9 | 4.1 | 0 | 5 | 7,191, 1,198 |
| Lossy zone | 0 | 14,663 | 4.5 | 1.6 | 0 | 21 | 6,228, 522 |
| Cut zone | 0 | 64,045 | 4.8 | 4.0 | 2 | 7 | 688, 0 |
| Paused zone | 0 | 144,576 | 6.9 | 3.1 | 0 | Over 60 | 12,229, 9,268 |
| Zone restart | 12,383 of 23,355 | 869,666 | 17.3 | 15 | 0 | Over 60 | 10,782, 45,902 |
| Reconnect | 24,642 of 31,140 | 802,886 | 16.0 | 15 | 0 | Over 60 | 5,400, 41,127 |
| Cold start | 927; 15,561 never acquired | 963,327 | 15.8 | 15 | 0 | None in 80 | 5,967, 48,613 |

## Causes

[The patch](simulated-peak/ablations.patch) has the switches, which `EPOCHKV_EXPERIMENT` selects. A cell has seeds 1 and 2 of the short form.

| Change | Zone loss: failed calls | Renewal wait, s | Reconnect: lost of 2,490 | Handshakes completed |
|---|---|---|---|---|
| None | 11,615; 7,413 | 6.6; 7.6 | 1,694; 1,782 | 305; 282 |
| Resumption at 1.4 ms | 4,103; 6,411 | 4.2; 5.8 | 1,383; 1,454 | 704; 677 |
| Handshakes at 0.4 ms | 406; 213 | 2.7; 2.7 | 8; 11 | 1,936; 1,950 |
| At 0.1 ms | 0; 0 | 0.9; 0.9 | 0; 0 | 1,816; 1,829 |
| `noshed`: the client sheds nothing | 0; 0 | 6.3; 8.6 | 1,697; 1,781 | 314; 287 |
| `longdial`: a dial timeout of a minute | 7,921; 6,903 | 6.6; 8.6 | 1,829; 1,840 | 286; 301 |
| `noredial`: a silent connection is kept | 11,615; 7,413 | 6.6; 7.6 | 1,515; 1,617 | 507; 484 |
| Both | 7,760; 6,836 | 6.6; 9.2 | 1,316; 1,319 | 1,071; 1,071 |
| `noquerydial`: no dial only for a query | 9,929; 8,995 | 6.7; 6.1 | 1,614; 1,714 | 355; 338 |
| `nosilentquery`: no other node is asked about a silent owner | 7,373; 6,377, and 34 lost leases | 15.8; 15.8 | 1,698; 1,780 | 300; 296 |
| `handshakeslast`: 5% of a busy core | 2; 129, and 2; 30 lost leases | 15.3; 15.7 | 1,795; 1,903 | 187; 173 |
| `handshakesfirst`: bursts of 128 ms | 23,009; 26,944 | 8.6; 10.2 | 2,436; 2,413 | 954; 948 |

1. **Handshakes cause every lost lease, and nearly every long wait, of the short forms.** In a traced zone loss they took half of the survivors' CPU time for 4 s, and the main job a third.
   The return was worse than the loss: the controller moved 44 partitions in 2 s, after which each worker needs about three new connections. Resumption at 70% of the cost is far from enough. A new owner must cost about 0.1 ms.
2. **Clients waste most handshakes.** In a reconnect, five of six are abandoned after the server's first half. The dial timeout and the redial rule each do it alone, so removing one changes little.
   Without both, half of the leases still end: the work exceeds a TTL.
3. **Closing unused connections sustains the storm.** After a pause of one zone for 8 s (`-full -slowdown 50`, 259 workers), handshakes took 27 to 56% of all CPU time for the next minute, with almost no further epoch.
   Clients closed 2,462 connections as unused, 2,312 of them to nodes that owned none of their keys. That rule acts after 2 s, which is less than a renewal period, so we infer that relays are dialed again for each renewal.
   With `noclose` there were 418 handshakes instead of 2,252, and the cluster recovered in 2 s instead of over 60. Part of that gain is that the connections to the paused nodes stayed open.
4. **Every failed call of a zone loss is the client's own shedding.** Without it none fails, and reads wait 6 to 8 s.
5. **Handshakes must not become background work.** With 5% of a busy core, reads are served and leases end, because their renewals wait for a connection.
6. **A slow zone hides itself.** A node's delay is the round trip to its median peer, and half of a healthy node's peers are in the slow zone. In four traced seeds, exactly the healthy nodes with more than half
   of their peers there reported 110 ms: two to six of eight. The controller needs two thirds of all nodes to be fast, which is all eight. In the fifth seed each had exactly half, and the owners moved.
7. **A cut between two zones moves no owner,** since each has a quorum through the third. Calls fail when a cut of 30 s ends, because the catch-up precedes all requests.
   The model may exaggerate this: it charges entries in bulk as much as single ones.

## The waits of 15 s after a client outage

`TestBusyFullSizeClusterRecoversFromAClientOutage` uses the older model. Switching off shedding, pauses, the window, the packet schedule or failure detection had not shortened its waits.
**Their main cause is that model.** Each frame costs over 1 ms there, heartbeats included, so messages between nodes take 70% of the CPU time before the outage.
An iteration handles all of them, but only 8 requests, where a real one handles 512. A longer queue therefore brings no larger batch. The traced nodes answered 30 to 50 requests a second with 300 waiting, beside an offered 35.

| Change, seeds 1 and 2 | Longest wait, s | Failed calls |
|---|---|---|
| None | 15.1; 15.0 | 13,935; 13,442 |
| No packet limit (seed 1) | 15.0 | 14,689 |
| `noredial` | 15.1; 15.0 | 14,036; 13,562 |
| `freeroutes`: route queries bypass the queue at no cost | 12.0; 14.7 | 7,992; 8,732 |
| Twice the CPU speed | 6.7; 6.8 | 4,494; 4,431 |
| **`longiteration`: 64 requests in an iteration** | **5.0; 6.0** | **0; 15** |

With 64, the test passes on seeds 1 to 6, with no epoch and no lost lease. With 8, it fails on all six. We left the test as it is.

The product adds to it. For seconds after the outage, route queries and probes were over half of what those nodes answered, and the workers' had the priority of renewals.
A scheduler sends no call to a suspected owner before its query is answered, which took up to 8 s in the ordinary queue. One redialed twice, lost its position each time, and sent its first read 17 s after the outage.

## Size

A worker on 48 nodes takes about 74 KB of heap, of which about three quarters are the client core's peers, routes and leases. In a profile with 5,000 workers, clients had a tenth of the time, and the nodes two thirds.

These are reconnects on 48 nodes with 512 partitions, on a shared machine. **The target's 130,000 workers are out of reach,** and 1,625 at a slowdown of 20 stand for them.

| Workers | Slowdown, reads | Wall time | Memory | Result |
|---|---|---|---|---|
| 1,625 | 20, all | 4 minutes | 1.8 GiB | Complete: 18,872 of 24,375 leases lost, no needless failover |
| 32,500 | 1, 2% | 14.5 minutes | 13.7 GiB | Stopped 15 s after the cut, when the first 1,008 leases had ended. Each second of the fault took 40 s. |
| 130,000 | 0.25, 2% | 14 minutes | 21.9 GiB | Stopped before the fault, in its first 12 simulated seconds |

## What we had wrong

- We expected the loss of a zone to be the hard part. Its return, and any planned move of many partitions, costs more handshakes.
- We blamed the dials for route queries for the lasting storm. Without them it lasted as long.
- The first cold start failed even with free handshakes. No renewal is due for 2.5 s after the acquisitions, so the offered load itself fell. The check now counts only calls that are active.
