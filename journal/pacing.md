# Pacing the event loops, and sharing a client's writes

This continues [busy-node.md](busy-node.md). All figures are from `bench/run` with three nodes on four cores each, on a 32-core guest that
ran nothing else. Its host had other tenants. Except where stated, runs lasted 4 to 6 s, and they are single unless a cell lists several. "Interval p99" is the median,
over intervals of 250 ms, of the higher of the two p99. \* marks 5 s of steal time or more, which about doubled every latency.

## Problem

An operation of `fleet` cost 19 µs at 520,000 ops/s and 68 µs at 75,000, of which the store's own work is about 3. Every wake-up ran an
iteration with its own peer messages, and nearly every read of a scheduler had its own packet. An idle node took 6% of a core.
Three estimators chose how to run: a request count for the iterations, a read density for polling, and a utilization for the number of threads.
The earlier work had tuned p99 at the highest rate, where batches form by themselves.

## The design

- **One pace for all loops, from the number of concurrent callers.** A rate cannot tell one fast sequential caller from many slow ones,
  and only the latter gain from a pause. Members' connections do not count, so heartbeats never pace an idle cluster.
- **The client spaces writes by the queue delay**: a sampled latency less the lowest one of its kind. A fixed window, or holding until the
  next response, would slow a few blocking callers on an idle cluster; we reasoned that, and did not build either. There is no window for
  responses, since requests that arrive together are confirmed together.
- **The log has its own thread**, woken through an eventfd, with a time slice of 100 µs.
- **A quiet loop waits in the Go runtime's poller.** That nearly halved an idle node's CPU time. That the runtime's monitor thread had spent it, after each
  blocking system call, is an inference from the runtime's design.

## Each change

| Change | Without | With |
|---|---|---|
| Pace of 250 µs, at 520,000/s | 18.8 to 19.0 µs/op | 16.7\* |
| And a window of up to 2 ms | 16.7\* | 16.4\* |
| Pace, at 75,000/s | 68 µs/op, renewal p50 1.7 ms | 51 and 2.3 ms at 250 µs; 45 and 2.6 ms with clients' loops at 500 µs and no claimed cores |
| Log thread, at 700,000/s: time until a write starts, p50 / p90 / p99 | 204 / 829 / 2,770 µs\* | 76 / 116 / 656; 73 / 107 / 168 |
| The same: renewal p50 less read p50 | 1.6 ms\* | 1.0; 0.9 |
| Members' loop at 200 instead of 500 µs, at 700,000/s | Renewal p50 6.4 ms, 12.4 µs/op | 5.4 ms, 13.0 µs/op |
| Waiting in the runtime: an idle node with 100 copies | 5.7% of a core | 3.1%; later 2.4, 3.1, 3.1 |

A sequential caller's p50 stayed within the noise: renewals took 0.58 and 0.67 ms on 0.1.0, and 0.54 to 0.63 ms with these changes; reads 0.24 and
0.26 ms against 0.23 to 0.28.

Variants at 750,000/s, before the log thread, with under 2 s of steal time:

| Members' / clients' interval, µs | Further change | Interval p99, ms | µs/op |
|---|---|---|---|
| 250 / 250 | | 10.8 | 12.0 |
| 250 / 250 | No claimed cores, with yields; with sleeps through the Go scheduler | 12.5; 12.8 | 11.5; 11.7 |
| 250 / 500 | | 9.7, 10.8 | 11.6, 11.7 |
| 250 / 500 | Window of up to 3 ms (kept) | 9.5 | 11.7 |
| 250 / 500 | Two clients' loops | 9.5 | 11.3 |
| 250 / 500 | Short time slices for the loops | 10.5 | 12.0 |
| 250 / 500 | Apply and file jobs at nice 15 | 11.3 | 12.1 |
| 250 / 500 | `GOGC=400` | 10.8, and still a stall of 70 ms | 11.9 |
| 125 / 500 | | 11.8 | 12.3 |
| 250 / 1,000 | | 10.2 | 11.2 |

## The result

Three alternating runs of 6 s, with a profile-guided build that predates the new loop:

| Load | 0.1.0: renewal p99, ms | µs/op | Paced: renewal p99, ms | µs/op |
|---|---|---|---|---|
| `fleet`, 600,000 | 120\*, 9.1, 9.7 | 15.6 to 16.8 | 19\*, 19\*, 9.3 | 14.2 to 14.4 |
| `fleet`, 720,000 | 55\*, 1,188\*, 13.2 | 11.8 to 14.2 | 42\*, 30\*, 12.3 | 12.0 to 12.4 |
| `fleet`, 850,000 | Not run | | 113\*, 79\*, 27 | 10.5 to 11.0 |
| `fleet` with TLS, 580,000 | 356, 34\*, 21\* | 16.9 to 17.7 | 27, 14\*, 439\* | 15.2 to 16.3 |
| `batched`, 12 clients, 1.4 million | 25, 13, 51 | 4.1 to 4.2 | 33, 137, 54 | 3.7 to 3.8 |

CPU time fell, but **these runs show no higher rate within 10 ms**, and `batched` had longer tails. At 600,000/s the renewal and read p50 rose from 3.9 and 2.2 ms to 4.7 and 3.9 ms.

The next series had a new profile, a quiet host, and runs of 4 s. "Half" halves the intervals, and has a window of 2 ms or 16 requests.

| Renewal p99 in ms (median µs/op) | 0.1.0 | Paced (kept) | Half | Paced, no window |
|---|---|---|---|---|
| `fleet`, 680,000 | 165, 10.7, 11.5 (14.7) | 11.2, 10.3, 13.5 (13.0) | 19.6, 9.2, 9.5 (13.9) | |
| `batched`, 12 clients, 1.3 million | 7.2, 26.7, 15.9 (4.48) | 21.7, 6.8, 7.3 (3.86) | 24.6, 13.0, 13.9 (4.50) | 22.3, 13.2, 16.3 (4.11) |
| `fleet`, 75,000 | | 4.3 (49) | 3.2 (58) | |
| `fleet`, 250,000, 2 cores for each node | 8.8 (20.3) | 8.2 (18.4) | | |
| `fleet`, 100,000, 1 core for each node | 10.5 (28.8) | 17.4 (26.8) | | |

"Half" may be better for `fleet`'s p99, but gives back half of its saving and all of `batched`'s. Runs of 60 s should decide.

## Costs elsewhere

- A node with one core had a higher p99 in its one run, above. It has two loops and the log's thread on that core.
- 256 blocking callers on one client (`bench/features throughput`) made 180,000 to 190,000 calls a second, against 212,000 to 216,000 just before these changes.
  Their rate is the inverse of the latency. Through gRPC they made 44,000 to 50,000, against 46,000 to 50,000.
- 10,000 watchers had a p99 of 23 ms, against 26 ms on 0.1.0. Peak RSS at 680,000/s was 422 to 426 MiB, against 415 to 508.
- Values of 1 MiB and wide clusters were not measured.

## One client with 256 blocking callers

One connection with 16 frames in a read started the pace, although its frames share system calls anyway. A connection now counts as at most 15 callers.
These are thousands of calls a second in `bench/features throughput`, in alternating runs of 1.5 s:

| Machine | 0.1.0 | Up to 16 callers for a connection | Up to 15 (kept) |
|---|---|---|---|
| 16 cores of a shared guest | 287, 318, 268 | 228, 269, 291; no pace: 300, 329, 349; no window: 245, 290, 305 | |
| The same, later | 321, 338, 328 | 314, 297, 279 | 364, 424, 329; no window: 372, 340, 299 |
| 32 idle cores | 208, 217, 226 | | 189, 185, 175 |

That removed the loss on 16 cores. **On 32 cores a loss of 15% remains, and we did not find its cause.** The one series there that disabled
the pace and the window had too much steal time to show anything. Two such clients still start the pace.

## Runs of 60 s

The [published series](../docs/reference/performance.md#the-main-job) alternated 0.1.0 (`c0cf13a`) with 0.2.0 at `5732777`, each with its own generator:
`fleet` at 520,000/s and `batched` at 1,100,000/s, and etcd at 10,000/s for 20 s with 120,000 leases. The rule for a valid run was fixed beforehand:
steal time under 1%, and generator lag p99 under 2 ms. The host was busy at first, so the rule excluded 7 of the 15 runs. Latencies are in ms.

| Round | Store | Profile | Steal, % | ops/s | Renewal p50 | p99 | p99.9 | Read p50 | p99 | p99.9 | Failures | µs/op | RSS, MiB | Generator cores | Lag p99 | Valid |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.1.0 | fleet | 20.51 | 523648 | 33.311 | 593.407 | 859.647 | 21.343 | 631.807 | 1251.327 | 26991 | 15.206 | 665 | 12.255 | 48.063 | No |
| 1 | 0.1.0 | batched | 0.50 | 1100009 | 2.817 | 73.919 | 153.343 | 1.688 | 66.559 | 147.455 | 0 | 4.578 | 394 | 3.351 | 27.471 | No |
| 1 | 0.2.0 | fleet | 15.17 | 519967 | 8.879 | 32.015 | 58.047 | 6.599 | 26.703 | 56.255 | 0 | 14.271 | 478 | 10.255 | 2.953 | No |
| 1 | 0.2.0 | batched | 1.36 | 1100091 | 3.823 | 12.383 | 19.471 | 2.589 | 9.951 | 16.223 | 0 | 4.666 | 392 | 3.048 | 1.182 | No |
| 1 | etcd | fleet | 0.95 | 9995 | 2.761 | 18.815 | 27.743 | 3.703 | 24.367 | 36.511 | 0 | 490.566 | 1132 | 2.678 | 0.757 | Yes |
| 2 | 0.1.0 | fleet | 9.18 | 519911 | 4.219 | 62.783 | 92.799 | 2.641 | 50.815 | 82.175 | 0 | 17.399 | 492 | 11.587 | 7.971 | No |
| 2 | 0.1.0 | batched | 1.82 | 1099908 | 4.471 | 25.071 | 65.183 | 2.811 | 26.143 | 64.159 | 0 | 4.516 | 390 | 3.51 | 2.135 | No |
| 2 | 0.2.0 | fleet | 5.74 | 520029 | 4.291 | 22.303 | 51.167 | 3.771 | 17.567 | 48.063 | 0 | 15.199 | 472 | 10.713 | 1.369 | No |
| 2 | 0.2.0 | batched | 0.08 | 1100014 | 2.783 | 10.111 | 30.991 | 1.936 | 9.663 | 29.727 | 0 | 4.427 | 392 | 2.551 | 0.56 | Yes |
| 2 | etcd | fleet | 0.02 | 10000 | 2.561 | 4.939 | 18.591 | 3.343 | 7.083 | 24.975 | 0 | 493.023 | 1109 | 2.609 | 0.385 | Yes |
| 3 | 0.1.0 | fleet | 0.26 | 519994 | 2.975 | 7.779 | 27.407 | 1.692 | 6.063 | 26.127 | 0 | 18.717 | 463 | 11.029 | 0.376 | Yes |
| 3 | 0.1.0 | batched | 0.01 | 1100011 | 2.219 | 5.879 | 10.279 | 1.252 | 4.939 | 9.319 | 0 | 4.498 | 388 | 3.076 | 0.637 | Yes |
| 3 | 0.2.0 | fleet | 0.06 | 519990 | 3.625 | 7.243 | 22.447 | 3.191 | 6.679 | 22.079 | 0 | 15.502 | 471 | 10.697 | 0.373 | Yes |
| 3 | 0.2.0 | batched | 0.01 | 1099991 | 2.701 | 7.667 | 11.807 | 1.882 | 6.919 | 11.191 | 0 | 4.425 | 393 | 2.559 | 0.469 | Yes |
| 3 | etcd | fleet | 0.03 | 10000 | 2.571 | 5.891 | 15.815 | 3.395 | 7.955 | 22.303 | 0 | 498.698 | 1118 | 2.646 | 0.391 | Yes |

0.1.0 has one valid run of each profile, so the latency ratios are weak evidence:

| Medians of the valid runs | `fleet`: 0.1.0 | 0.2.0 | Ratio | `batched`: 0.1.0 | 0.2.0 | Ratio |
|---|---|---|---|---|---|---|
| Server µs/op | 18.7 | 15.5 | 0.83 | 4.50 | 4.43 | 0.98 |
| Renewal p50 | 3.0 | 3.6 | 1.22 | 2.2 | 2.7 | 1.24 |
| Renewal p99 | 7.8 | 7.2 | 0.93 | 5.9 | 8.9 | 1.51 |
| Renewal p99.9 | 27 | 22 | 0.82 | 10 | 21 | 2.08 |
| Read p50 | 1.7 | 3.2 | 1.89 | 1.3 | 1.9 | 1.52 |
| Read p99 | 6.1 | 6.7 | 1.10 | 4.9 | 8.3 | 1.68 |

`fleet` costs 17% less CPU time at about the same p99, and its median read takes nearly twice as long. **`batched` is slower at every percentile,
and saves almost no server CPU time.** The 14% that it saved in the short runs was with 12 clients, and before a connection counted as at most 15 callers.
We did not test which of the two differences removed the saving.

The excluded runs of 0.2.0 had shorter tails than those of 0.1.0, but mostly less steal time too, so they do not show that it tolerates a busy host better.
"Half" was not run for 60 s, and neither version's highest rate within 10 ms was searched.

Three more alternating rounds of `fleet`, on another guest, confirm its ratios. No operation failed.

| Store | Steal, % | Renewal p50 | p99 | p99.9 | Read p50 | p99 | µs/op | RSS, MiB | Valid |
|---|---|---|---|---|---|---|---|---|---|
| 0.1.0 | 4.44 | 4.31 | 17.07 | 52.7 | 2.38 | 12.35 | 18.23 | 473 | No |
| 0.2.0 | 1.54 | 4.21 | 9.17 | 29.2 | 3.66 | 8.36 | 15.87 | 467 | No |
| 0.1.0 | 0.10 | 2.86 | 7.06 | 26.8 | 1.64 | 5.66 | 18.75 | 459 | Yes |
| 0.2.0 | 0.07 | 3.68 | 7.02 | 23.1 | 3.25 | 6.74 | 15.63 | 466 | Yes |
| 0.1.0 | 0.06 | 2.86 | 6.75 | 21.8 | 1.64 | 5.46 | 18.72 | 456 | Yes |
| 0.2.0 | 0.06 | 3.60 | 6.97 | 22.0 | 3.18 | 6.67 | 15.47 | 470 | Yes |

## What we had wrong

- **"Free CPU time becomes a lower p99."** At 720,000/s three of twelve cores are now idle, but the pauses and the window add as much delay as the shorter queues save.
- **The first prototype hung the generator.** It ran `Poller.Run`'s step before the task that installs it, and then waited for input. A smoke run passed by luck, and we had not run the unit tests.

## What stands in the way

- **`fleet`: sends.** At 750,000/s `sendto` is 43% of the nodes' time (5.1 µs/op), `recvfrom` 10%, iterations 25% and applies 6%. Two thirds of a send is the receiver's
  half of TCP, which loopback charges to the sender. A worker's renewal can share no packet. At 850,000/s the nodes use 9.4 of 12 cores, and all four loops of a node compete with the apply
  worker, which runs for 1.3 to 1.8 ms in every 10: one round in a hundred starts 1.3 to 1.6 ms late.
- **`batched`: the one state machine.** Its thread is 92% busy at 1.0 million/s and 99% at 1.5 million, while the three clients' loops together use a fifth of a core. Its profile is flat:
  evaluation 26%, prefetches 17%, `Flush` 24%, writes to peers 9%. Only shards can double that rate.
- **Stalls** of 20 to 70 ms remain in a few intervals of most runs. They survive `GOGC=400`. We did not find their cause.
