# The one-machine figures of 0.2.0

[Pacing](pacing.md), [shards](shards.md), [datagrams](datagram-path.md) and the [changes against stalls](stalls.md) had no valid run together beside 0.1.0.
All runs here used `taskset -c 0-30 bench/run --binary FILE` on 32-core guests, a new build profile, and each version's own generator. Latencies are in ms.

## The series

The [published series](../docs/reference/performance.md#the-main-job) alternated 0.1.0 (`c0cf13a`) with `dff924a`, for 60 s after a warm-up of 5 s.
The rule of `bench/series` excluded none of the 18 runs. `tls` is encrypted `fleet`, and `batched` had 10 clients.

| Medians: 0.1.0; 0.2.0; ratio | `fleet` | `tls` | `batched` |
|---|---|---|---|
| Offered and served, ops/s | 600,000; 750,000; **1.25** | 480,000; 600,000; **1.25** | 1,300,000; 2,000,000; **1.54** |
| Renewal p50, ms | 3.3; 4.2; **1.25** | 3.1; 3.8; **1.24** | 2.7; 4.6; **1.70** |
| Renewal p99, ms | 8.0; 8.7; **1.09** | 7.3; 9.1; **1.24** | 9.2; 8.2; **0.89** |
| Renewal p99.9, ms | 21; 22; **1.05** | 24; 48; **2.03** | 14; 43; **3.01** |
| Read p50, ms | 2.0; 4.1; **2.09** | 1.8; 3.8; **2.05** | 1.6; 3.6; **2.29** |
| Read p99, ms | 6.3; 9.0; **1.43** | 6.0; 9.2; **1.55** | 7.7; 6.8; **0.88** |
| Read p99.9, ms | 19; 22; **1.15** | 22; 55; **2.55** | 13; 42; **3.27** |
| Server CPU time for each operation, µs | 16.6; 12.6; **0.76** | 21.0; 14.8; **0.71** | 4.3; 3.9; **0.91** |
| Peak RSS of a server, MiB | 475; 567; **1.19** | 824; 1,025; **1.24** | 421; 493; **1.17** |

0.1.0 exceeded 10 ms in all three cases of its first round. Both versions' medians leave some room, so neither rate is an exact maximum.

| Round | Version | Case | Steal, % | Offered | ops/s | Renewal p50 | p99 | p99.9 | Read p50 | p99 | p99.9 | Failures | µs/op | RSS, MiB | Generator cores | Lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.1.0 | fleet | 0.73 | 600000 | 600028 | 4.235 | 11.423 | 20.879 | 2.581 | 9.367 | 21.855 | 0 | 16.581 | 485 | 11.877 | 0.494 |
| 1 | 0.1.0 | tls | 0.37 | 480000 | 480005 | 3.845 | 10.271 | 32.527 | 2.359 | 8.183 | 34.751 | 0 | 21.253 | 785 | 11.628 | 0.393 |
| 1 | 0.1.0 | batched | 0.03 | 1300000 | 1299988 | 3.661 | 57.407 | 122.495 | 2.291 | 58.815 | 121.983 | 0 | 4.269 | 424 | 6.693 | 0.38 |
| 1 | 0.2.0 | fleet | 0.05 | 750000 | 750063 | 4.167 | 8.847 | 21.919 | 4.135 | 8.983 | 22.607 | 0 | 12.6 | 559 | 13.071 | 0.427 |
| 1 | 0.2.0 | tls | 0.03 | 600000 | 600004 | 3.797 | 9.247 | 52.703 | 3.753 | 9.215 | 55.231 | 0 | 14.801 | 1042 | 11.898 | 0.407 |
| 1 | 0.2.0 | batched | 0.02 | 2000000 | 1999950 | 4.603 | 8.163 | 60.095 | 3.591 | 6.791 | 58.367 | 0 | 3.928 | 493 | 6.137 | 0.487 |
| 2 | 0.1.0 | fleet | 0.04 | 600000 | 599997 | 3.323 | 7.975 | 22.207 | 1.975 | 6.287 | 19.359 | 0 | 16.626 | 474 | 11.249 | 0.325 |
| 2 | 0.1.0 | tls | 0.03 | 480000 | 480001 | 3.019 | 6.779 | 19.055 | 1.793 | 5.343 | 18.159 | 0 | 20.981 | 837 | 10.902 | 0.326 |
| 2 | 0.1.0 | batched | 0.02 | 1300000 | 1300035 | 2.607 | 7.911 | 14.319 | 1.526 | 6.643 | 10.359 | 0 | 4.319 | 421 | 6.131 | 0.265 |
| 2 | 0.2.0 | fleet | 0.03 | 750000 | 749992 | 3.817 | 7.151 | 14.975 | 3.773 | 7.559 | 15.431 | 0 | 12.153 | 567 | 12.294 | 0.403 |
| 2 | 0.2.0 | tls | 0.03 | 600000 | 599988 | 3.675 | 8.383 | 40.255 | 3.649 | 8.279 | 41.727 | 0 | 14.579 | 1008 | 11.494 | 0.403 |
| 2 | 0.2.0 | batched | 0.02 | 2000000 | 2000014 | 4.335 | 7.619 | 29.663 | 3.425 | 6.395 | 28.655 | 0 | 3.671 | 494 | 6.068 | 0.46 |
| 3 | 0.1.0 | fleet | 0.03 | 600000 | 599994 | 3.139 | 7.451 | 19.087 | 1.824 | 5.875 | 16.911 | 0 | 16.565 | 475 | 11.139 | 0.328 |
| 3 | 0.1.0 | tls | 0.03 | 480000 | 480003 | 3.067 | 7.343 | 23.743 | 1.829 | 5.963 | 21.679 | 0 | 20.941 | 824 | 10.982 | 0.329 |
| 3 | 0.1.0 | batched | 0.03 | 1300000 | 1299993 | 2.713 | 9.191 | 14.239 | 1.569 | 7.679 | 12.871 | 0 | 4.333 | 418 | 6.274 | 0.276 |
| 3 | 0.2.0 | fleet | 0.04 | 750000 | 749999 | 4.183 | 8.655 | 22.431 | 4.171 | 8.983 | 22.255 | 0 | 12.564 | 609 | 13.003 | 0.428 |
| 3 | 0.2.0 | tls | 0.04 | 600000 | 600000 | 3.903 | 9.127 | 48.095 | 3.881 | 9.215 | 55.679 | 0 | 14.964 | 1025 | 12.007 | 0.412 |
| 3 | 0.2.0 | batched | 0.02 | 2000000 | 2000012 | 4.691 | 8.215 | 43.039 | 3.671 | 6.915 | 42.047 | 0 | 3.939 | 490 | 6.444 | 0.496 |

## Targets

| Target | Result | Cause |
|---|---|---|
| `batched`: 2.0 million | Met | Its p99.9 is three times 0.1.0's. Each run had one or two slow seconds, with waits over 100 ms, which we did not trace. |
| `fleet`: 1.4x | **Missed: 1.25x** | At 850,000, p99 was 12.6 and 13.3. The nodes used 10 of 12 cores, and the median was already 5 ms. |
| Encrypted `fleet`: 1.5x | **Missed: 1.25x** | 9 to 13 of the 60 seconds had a p99 over 20, against 2 or 3 on 0.1.0. We suspect collections of the larger heap, but did not trace them. |
| Bursts at 385,000: p99 of 60 | **Missed: 116**; 0.1.0 had 153 on another guest | [CPU time](stalls.md#what-stands-in-the-way). The generator's lag made both runs invalid. |
| Owner killed: 0.15 s; paused: 0.7 s | **Missed: 0.30 s; 1.5 s** | Single runs at 560,000, which is 75% of the final rate; lag made the first invalid. Two nodes then have little spare CPU time for the backlog. 0.1.0 had 0.87 and 1.2 s at 420,000, with 1 to 2% of steal time. |
| Renewal p99.9 at 520,000: 15 | Not run again; [last missed with 18](stalls.md#the-result) | |

## Choosing the rates

These are renewal p99 of runs of 7 to 10 s on three guests, before the change below unless marked †. \* marks an invalid run.
A fourth guest had 1 to 25% of steal time, and all its 16 runs were invalid.

| Case | 0.1.0 | 0.2.0 | 0.2.0 with `--tcp-only` |
|---|---|---|---|
| `fleet` | 600,000: 21\*, 21\*, 9.8; 660,000: 11 | 720,000: 13\*; 750,000: 16, 8.8†; 800,000: 32; 850,000: 21\*, 10.2, 21; 950,000: 43\* | 750,000: 26; 850,000: 71 |
| `tls` | 480,000: 12, 6.4; 540,000: 15 | 600,000: 11†; 620,000: 36\*; 680,000: 27†; 720,000: 115\*; 800,000: 67\* | 650,000: 92 |
| `batched`, 16 clients | 1.1 million: 4.6; 1.3: 9.6 | 1.7 million: 7.9; 2.0: 12 | 2.0 million: 13 |
| 10 clients | | 2.0 million: 9.2 | |
| 8 clients | 1.3 million: 31 | 2.0 million: 11; 2.2: 9.5 | |

## Renewals drained slowly after a stall

Near the capacity, renewal p99 was up to three times read p99, although renewals have priority. A round read at most 32 connections, and a worker's has one
request where a scheduler's has many. We inferred that long rounds then barely exceed the renewals' arrival rate. Now up to 96 connections with priority do not count
toward the 32. Alternating runs on one guest:

| Renewal p99; read p99 | Before | After (kept) |
|---|---|---|
| `fleet` at 850,000 | 55; 21, with 12,919 failures | 12.6; 12.6 |
| The same again | 16.6; 14.1 | 13.2; 13.3 |
| Bursts at 385,000\* | 210; 60 | 116; 67 |

Bursts had 117 before the change on another guest, so that gain is uncertain. The short forms of `renewal-overload`, `read-flood` and `cpu-starvation` passed.

## What we left

- **A cold start sheds reads.** With TLS at 720,000 and no warm-up, 859,000 operations failed in the first six seconds, and none later. Schedulers connect and all datagram sessions open
  in that time. That run preceded the rule that a backlogged node opens no session; with it, 999 failed at 680,000. So the series has a warm-up of 5 s instead of 2.
- **A write window of 2 ms instead of 3** gave 19 against 32 at 800,000, and 42 against 21 at 850,000. That shows no gain.
- **With all 32 cores,** the generator's lag p99 was 2.9 s at 800,000. Core 31 handles the disk's interrupts.
