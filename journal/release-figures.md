# The one-machine figures of 0.4.0

The manual had figures of 0.2.0, 0.3.0 and development builds. This series replaced them. Each group of runs had a new 32-core AMD EPYC guest, whose host had other tenants.
Latencies are in ms. \* marks an invalid run: 1% of steal time or more, or a generator lag p99 of 2 ms or more.

"0.3.0" is the servers of `53f6f53`, and "the first version" those of `4dddc0e`. Both ran under the generator of `d76616d6`, which is 0.3.0's client with the newer harness.

## The series

`34c0c703` alternated with 0.3.0, for 60 s after a warm-up of 6 s. The cells have the worse p99 of each run. Every answer was checked. The rates were fixed beforehand, so none is an exact maximum.

| Load | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|
| `fleet` | 650,000: 15.9\*, 10.8, 11.7 | 900,000: 44\*, 95\*, 25 | 1.5x: **missed.** Neither is within 10 ms at these rates. |
| `fleet`, on another guest | 620,000: 11.6\*, 9.1, 9.6 | 850,000: 38\*, 10.8, 8.3 | 1.5x: **missed,** with 1.37x |
| With TLS | 480,000: 14.0, 9.6, 7.5; 1,013 to 1,080 MiB | 800,000: 31, 8.5, 7.5; 657 to 771 MiB | 1.75x and 600 MiB: **missed,** with 1.67x |
| 520,000: read p50 | 3.37, 3.88, 3.77 | 2.79, 2.60, 2.72 | 0.6x: **missed,** with 0.72x |
| 520,000: renewal p99.9 | 14.1, 20.9, 14.2 | 8.7, 8.7, 9.3 | 0.6x: **missed,** with 0.61x |
| 520,000: µs/op; MiB | 15.8, 16.9, 16.8; 535 to 559 | 18.3, 17.8, 18.3; 575 to 609 | Worse by 9% and 10% |
| Wide | 240,000: 14.2, 12.9, 12.4; 47 µs/op | 500,000: 13.5, 12.3, 12.8; 18 µs/op | 2x: 2.08x at an equal p99. Both have room below 25 ms. |
| `batched`, 16 clients | 1.9 million: 9.9, 9.3, 10.1 | 2.2 million: 434\*, 13.9, 12.3 | 1.25x: **missed.** 1.16x is not within 10 ms, and its p99.9 is 190 against 15 to 20. |

6 of these 36 runs were invalid. Only 0.3.0's invalid run at 650,000 had failures: 119,861. A further run of 10 s with TLS at 800,000 recorded its history, with a p99 of 6.9. `check` linearized all 14.6 million operations, and found no violation.

An earlier round had 12 to 27% of steal time, so all its 8 runs were invalid. 0.3.0 had a p99 of 1.9 s at 650,000, 75 ms with TLS at 480,000, 2.3 s on `batched` and 50 ms on the wide profile.
0.4.0 had 16 to 18 s at 900,000, with TLS at 850,000 and on `batched`, with millions of failures, and 73 ms on the wide profile at 520,000.

**We had expected 900,000 to hold,** because [runs of 20 s](thread-pool.md#the-result) had a p99 of 6.4 to 9.9, and one of 60 s held 950,000. The median has also risen since, from 3.2 to 4.6, and 0.3.0's p99 at 650,000 from 8 to 11.
So the host explains at least a part. We did not run that build beside this one, and cannot exclude a regression.

## A build of 0.5.0 beside 0.4.0

`fleet` with TLS ran at 800,000 ops/s on one quiet machine, alternating with 0.4.0, three times each. The build was `8cb3374b` or near it: the exact commit was not recorded.

| Build | Read p99 of the valid runs | Of the invalid ones |
|---|---|---|
| 0.5.0 | 9.1 | 23\*, 42\* |
| 0.4.0 | 9.0, 10.2 | 327\* |

Those are too few valid runs for a conclusion.

## Choosing the rates

Single runs of 10 to 15 s, with `ce433024` and the new build profile. The cells have the worse p99.

| Load | 0.3.0 | 0.4.0 |
|---|---|---|
| `fleet` | 700,000: 11.4; 760,000: 12.1 | 950,000: 136\*, 45, 10.7; 1,030,000: 27 |
| With TLS | 530,000: 13.2 | 920,000: 140\* |
| `batched`, 16 clients | 2.1 million: 23\* | 2.5 million: overloaded\*; 2.6 million with 10 clients: 129\* |
| Wide | 280,000: 100 | 500,000: 22, 15, 29; 580,000: 24 |

## The first version and etcd

Alternating runs, all valid. etcd 3.7.5 had 120,000 leases, which favors it, and 10,100 clients.

| | Rate | Run | Renewal p99 | Read p99 | µs/op |
|---|---|---|---|---|---|
| `4dddc0e` | 40,000 | 3 x 60 s | 13.1, 22.3, 11.8 | 8.5, 14.5, 7.4 | 170 to 178 |
| | 60,000; 80,000 | 10 s | 18.5; 27.7 | 13.7; 23.3 | 122; 96 |
| etcd | 10,000 | 3 x 60 s | 13.0, 16.1, 9.0 | 17.4, 21.3, 12.0 | 521 to 557 |
| | 12,000; 16,000 | 10 s | 10.6; 34 | 15.4; 45 | 466; 381 |

**Neither stayed within 10 ms at the lowest rate that we tried,** so these rates only bound their best from above. Earlier, shorter runs had both within the limit at these rates.

## The build profile

The old `default.pgo` predated the thread pool. The new one merges `fleet`, wide and `batched` profiles, recorded at about a tenth of the published rates on four shared cores with over 30% of steal time.
Alternating runs of 12 s:

| Load | Old profile: worse p99; µs/op | New |
|---|---|---|
| `fleet` at 950,000 | 6,287\*, 136, 12.7; 10.7\*, 11.2, 11.2 | 136\*, 45, 10.7; 10.7\*, 11.1, 11.2 |
| Wide at 500,000 | 22, 25, 18; 19.8, 19.3, 19.4 | 22, 15, 29; 19.4, 18.5, 19.7 |

It is no worse, and shows no gain in CPU time. The host became quieter during the first row, which favors the second run of each pair.

## The other figures

These ran on `0003fb43`, before the last changes to the client's behavior after an outage. † marks `1face91a`. The manual has those that are not repeated here.

| Figure | 0.3.0, or etcd | 0.4.0 |
|---|---|---|
| A new worker's CPU time, 12 nodes | 12.95\*; earlier 11.8\* | 3.45\*, 2.91, 2.86\* |
| The same, 48 nodes | Earlier 20.2 | 7.21, 7.32 |
| A node's KiB for each worker: 12 nodes; 48 | 22.6; earlier 9.1 | 2.0 three times; 1.7 twice |
| Renewal p99 during a mass expiry | | 15.9, 17.3, 15.8 |
| Sessions' CPU time over that of separate renewals | | 0.78, where the target was 0.2. [sessions.md](sessions.md) has the cause. |
| Lone renewal p50 | 0.75, 0.75, 0.74 | 0.70, 0.63, 1.12 |
| Lone read p50 | 0.33, 0.30, 0.34 | 0.30, 0.34, 0.47 |
| Idle node, % of a core; the first three on `ce433024` | 1.9, 2.8, 2.7, 2.6, 2.0, 3.2 | 3.1, 2.6, 3.6, 2.9, 3.2, 4.2 |
| Idle node, MiB | 29 | 35 |
| Java's server CPU time over Go's, at 50,000; at 200,000 | | 0.92, 1.19, 1.15; 1.35, 1.31, 1.35 |
| Kubernetes' updates: the worse p99 of updates and events | 6,000†: 8.2, 9.9, 8.5. 7,000: 12.9, 11.3, 10.2. 9,000: 23\*, 13, 21\* | 10,000†: 11.6, 9.1, 10.4. 12,000: 10.6, 12.8, 10.2. 14,000: 17, 15\*, 16 |
| gRPC: µs/op, unary; streams | | 133\*, 121, 130; 97\*, 89, 102\* |

- **An idle node got worse,** by about 0.5% of a core and 6 MiB. It was higher in five of six pairs. We did not find the cause.
- **A namespace takes twice etcd's updates within 10 ms, if only the updates count.** Its events arrive about 1 ms later in the median and 2.5 ms at p99, which puts them just over the limit at 10,000 as at 12,000.
- **Python was not measured again:** `pip` could not reach its registry from these guests. The manual keeps [this release's earlier runs](python-client.md#measurements). The Go client's side of that script gave 550, 275 and 119 µs, against 514 to 620, 271 to 279 and 124 to 127 then.
- The floods on separate machines, the flood of one tenant and the bursts were not repeated. Their figures moved to [earlier-figures.md](earlier-figures.md#removed-from-the-manual-for-040).

## Failures at peak load

No run was both valid and a pass, so **the highest rate that passes both scenarios is unknown.** 0.3.0 [passes `fleet-reconnect` up to 14,387](peak-scenarios.md#the-scenarios). No run lost a lease, and no history had a violation.

| Scenario | Commit | Rate | Invalid because of | Result |
|---|---|---|---|---|
| `zone-loss` | `0003fb43` | 180,000 | Steal 8% | Every check held: no failed call, and a longest renewal of 2.4 s |
| `fleet-reconnect` | `0003fb43` | 180,000 | Steal 17%, late packets | All renewed after 4.3 s, against a limit of 3; 29,160 failed calls; a p99 of 9.4 s when it should have recovered |
| `fleet-reconnect` | `34c0c703` | 150,000 | | All renewed after 2.2 s; 467 failed calls. It failed only the recovery, with a p99 of 41 ms after 18. |
| The same with `--workers 130000 --zone-cores 4`: 1,950,000 leases | `1face91a` | 200,000 | Full generator cores, lag p99 5.5 s | A renewal waited 11.5 s, against a limit of 8; 31,243 failed reads; 5 needless failovers; a p99 of 30 ms before and 9.4 s afterwards |

## What separates the figures from the roofline

| Profile | [Roofline](roofline.md), µs/op | Measured | The difference |
|---|---|---|---|
| `fleet` | 2.7 | 11.8 at 900,000; 13.2 with TLS at 800,000 | [The shards take 4.1 and responses 2.9](thread-pool.md#what-separates-it-from-the-roofline), of which two thirds of the packets are single renewals |
| Wide | 3.5 to 7.8 | 18.1 at 500,000 | [Clients' packets take 6.2, and iterations 5.2](wide-cluster.md#what-separates-it-from-the-roofline) |

Those profiles are of earlier builds. At 800,000 with TLS and at 900,000 without, the nodes use 10.6 of 12 cores, so a stall drains slowly: the median stays under 5 ms while the p99 varies from 7 to 95.
On `batched`, the p99.9 of 190 ms in both valid runs suggests one such stall in each minute. We did not trace it.
