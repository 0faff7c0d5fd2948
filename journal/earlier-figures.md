# Figures of releases 0.1.0 to 0.3.0

The manual states current figures only. These are the comparisons between releases, and the figures of code that has since been
replaced, as the manual of 0.3.0 had them. The machines were 32-core AMD EPYC KVM guests on hosts with other tenants.
[The one-machine figures](one-machine-figures.md) has every run of the first table.

## The main job

The main job has 600,000 leases, with 120 durable renewals for every 400 linearizable reads. The profile `fleet` has 10,100 clients, and
`batched` has 10, which send many requests in each write. Three nodes have four cores each and share 16 partitions. The load is
open loop, and every answer is checked.

```sh
run='taskset -c 0-30 bench/run' # Core 31 handles the disk's interrupts.
bench/series 3 "fleet=$run --rates 750000 -- --warmup 5s" "tls=$run --tls --rates 600000 -- --warmup 5s" \
  "batched=$run --rates 2000000 -- --warmup 5s --profile batched --workers 10"
```

A run is valid if steal time is under 1% of the guest's CPU time, and the generator's lag p99 is under 2 ms. Each cell is the median of three
runs of 60 s, with their range. All nine runs were valid, and none had a failed operation or a wrong answer.

| | `fleet` | `fleet` with TLS | `batched` |
|---|---|---|---|
| Offered and served, ops/s | 750,000 | 600,000 | 2,000,000 |
| Renewal p50, ms | 4.2 (3.8 to 4.2) | 3.8 (3.7 to 3.9) | 4.6 (4.3 to 4.7) |
| Renewal p99, ms | 8.7 (7.2 to 8.8) | 9.1 (8.4 to 9.2) | 8.2 (7.6 to 8.2) |
| Renewal p99.9, ms | 22 (15 to 22) | 48 (40 to 53) | 43 (30 to 60) |
| Read p50, ms | 4.1 (3.8 to 4.2) | 3.8 (3.6 to 3.9) | 3.6 (3.4 to 3.7) |
| Read p99, ms | 9.0 (7.6 to 9.0) | 9.2 (8.3 to 9.2) | 6.8 (6.4 to 6.9) |
| Read p99.9, ms | 22 (15 to 23) | 55 (42 to 56) | 42 (29 to 58) |
| Server CPU time for each operation, µs | 12.6 (12.2 to 12.6) | 14.8 (14.6 to 15.0) | 3.9 (3.7 to 3.9) |
| Peak RSS of a server, MiB | 567 (559 to 609) | 1,025 (1,008 to 1,042) | 493 (490 to 494) |

Short trials chose these rates for a p99 within 10 ms. The next rates tried, 800,000 for `fleet` and 680,000 with TLS, exceeded it.
The rates are 1.25, 1.25 and 1.54 times those of 0.1.0 in the same series. At its own rates, 0.1.0 had lower medians, less memory, and a lower p99.9.
[The journal](one-machine-figures.md) has every run.

These rates need dedicated cores: with more steal time, p99 can reach seconds, and operations can fail. Above them, clients that all start
at once can get `ErrTooManyRequests` for about 5 s.

The table's figures are those of 0.2.0. The fixes of 0.3.0 cost up to 6% more CPU time and 5% more memory.
Their p99 was higher in four of the first seven pairs of runs: by up to 1.2 ms without steal time, and 5.8 ms with it.
These are fourteen alternating pairs of 20 s, from `bench/run --rates 520000 -- --warmup 5s --duration 20s`. Runs with \* had over 1% of steal time.
In the last seven pairs, the load generator's own lag of 33 to 622 ms makes up most of each p99. In five of them it was higher with 0.3.0, for an unknown reason.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Renewal p99, ms | 24.2\*, 11.7\*, 6.1, 5.8, 14.0\*, 11.0\*, 13.6\*, 44.6, 214\*, 611, 37.7, 122, 92.4, 74.1 | 14.6\*, 7.0, 6.5, 7.0, 19.8\*, 15.4\*, 13.5\*, 40.3, 140, 626, 316, 282, 98.9, 270 |
| Read p99, ms | 20.4\*, 10.1\*, 6.4, 6.1, 13.4\*, 10.9\*, 13.7\*, 44.7, 214\*, 611, 38.0, 122, 92.8, 74.3 | 13.0\*, 7.1, 6.9, 7.3, 17.7\*, 15.7\*, 13.6\*, 40.5, 140, 626, 316, 282, 99.3, 270 |
| Server CPU time for each operation, µs | 16.1\*, 16.5\*, 15.8, 15.8, 16.6\*, 16.6\*, 16.5\*, 16.5, 16.8\*, 16.4, 16.1, 16.6, 16.1, 16.1 | 16.6\*, 16.8, 16.1, 16.6, 16.5\*, 17.0\*, 17.2\*, 17.0, 16.5, 16.3, 16.8, 17.0, 16.6, 16.6 |
| Peak RSS of a server, MiB | 586\*, 489\*, 488, 487, 544\*, 492\*, 498\*, 489, 562\*, 487, 490, 530, 493, 491 | 531\*, 514, 508, 510, 557\*, 517\*, 517\*, 510, 515, 509, 507, 510, 510, 517 |
| Failed operations | 177,076\*, 0\*, 0, 0, 0\*, 0\*, 0\*, 0, 0\*, 0, 0, 0, 0, 0 | 0\*, 0, 0, 0, 0\*, 0\*, 0\*, 0, 0, 0, 0, 0, 0, 0 |

## gRPC workers

10,000 workers and 100 schedulers, each with its own connection, offer 60,000 operations a second to three nodes with four cores each.
There are only 40,000 leases, and three alternating pairs of runs of 6 s. No operation failed.

| `bench/run`, with `--interface` | Release | Server CPU time for each operation, µs | Read p50, ms | Read p99, ms |
|---|---|---|---|---|
| `grpc`: unary calls | 0.3.0 | 136, 133, 126 | 13, 12, 12 | 94, 79, 70 |
| | 0.2.0 | 124, 125, 120 | 12, 12, 12 | 81, 65, 60 |
| `grpc-stream`: one `Pipeline` stream for each client | 0.3.0 | 96, 96, 95 | 12, 12, 12 | 53, 52, 43 |
| | 0.2.0 | 84, 85, 83 | 11, 11, 12 | 22, 34, 29 |

Use the Go client for high rates or low latency. [The journal](gateway-connections.md) has the full command.

## Measured on 0.1.0 or shortly before

The figures in this section were not measured again. The event loops, the gateway and the clients have changed since, so use them only as a guide.

### Unusual loads

`bench/tails --peak 550000` offers 385,000 ops/s of `fleet`. Each row is one run, and no request failed.

| Case | Renewal p50, ms | Renewal p99, ms | Read p99, ms | Longest wait, ms | Peak RSS, MiB |
|---|---|---|---|---|---|
| Usual; a restart takes 1.5 s | 2.9 | 8.2 | 5.5 | 165 | 429 |
| 1.25 GB of other records; a restart takes 2.4 s | 3.3 | 10.6 | 5.7 | 74 | 1,924 |
| An fsync of 2 ms | 5.3 | 8.4 | 4.3 | 34 | 409 |
| One very hot key | 2.4 | 7.0 | 6.8 | 36 | 419 |
| Each worker renews all its leases at once | 2.8 | 12.5 | 8.2 | 28 | 406 |
| Uniform reads | 2.5 | 33 | 7.0 | 111 | 418 |
| Values of 16 to 64 bytes | 2.1 | 5.4 | 3.2 | 58 | 223 |
| Values of 1 to 4 KiB, at a quarter of the rate | 1.7 | 3.7 | 1.9 | 12 | 670 |

The high p99 with uniform reads [did not recur](busy-node.md#two-tails) in three further runs.

### Each operation on each interface

These are from `go run ./bench/features interfaces` on 24 cores: p50 in ms, as the median of three runs that differed by up to 75%.
The machine was busy, which about doubled the time of a renewal. Compare the cells with each other.

| | Value | Put | Get | Batch get | List | Transaction | Watch | Delete | Acquire | Renew | Batch renew | Release | Revoke | Lock |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Go client | 16 B | 1.6 | 0.69 | 0.67 | 0.59 | 1.6 | 0.83 | 1.5 | 1.5 | 1.5 | 1.7 | 1.5 | 1.4 | 1.4 |
| gRPC | 16 B | 2.8 | 1.7 | 1.9 | 1.6 | 2.8 | 1.8 | 3.0 | 2.8 | 2.5 | 3.4 | 2.7 | 2.6 | 2.9 |
| HTTP | 16 B | 3.0 | 2.0 | 2.8 | 2.1 | 3.5 | 2.3 | 3.7 | 3.2 | 3.6 | 4.4 | 3.0 | 3.2 | 3.5 |
| Command line | 16 B | 18 | 17 | | 18 | 18 | 17 | 18 | 19 | 19 | | 22 | 21 | 40 |
| Go client | 4 KiB | 1.7 | 0.77 | 1.0 | 0.75 | 1.7 | 0.97 | 1.6 | 1.6 | 1.5 | 2.3 | 1.6 | 1.4 | 1.6 |
| gRPC | 4 KiB | 2.4 | 1.6 | 2.4 | 1.7 | 2.6 | 1.6 | 2.8 | 2.4 | 2.2 | 3.9 | 2.2 | 2.3 | 2.4 |
| HTTP | 4 KiB | 2.9 | 1.7 | 3.6 | 2.2 | 3.1 | 2.4 | 3.6 | 3.1 | 3.0 | 5.6 | 3.0 | 2.8 | 2.9 |
| Command line | 4 KiB | 19 | 17 | | 18 | 19 | 16 | 18 | 19 | 19 | | 21 | 21 | 37 |
| Go client | 1 MiB | 16 | 4.1 | 7.8 | 3.1 | 10 | 3.1 | 2.7 | 11 | 12 | 16 | 3.4 | 3.4 | 11 |
| gRPC | 1 MiB | 16 | 6.5 | 12 | 5.7 | 13 | 5.8 | 4.2 | 13 | 14 | 20 | 3.9 | 3.9 | 14 |
| HTTP | 1 MiB | 14 | 7.4 | 30 | 15 | 23 | 15 | 4.6 | 22 | 21 | 39 | 4.0 | 3.9 | 23 |
| Command line | 1 MiB | 36 | 42 | | 40 | 41 | 41 | 21 | | | | | | |

A batch has 16 requests, or 2 with values of 1 MiB. The command line's times include the start of its process.

### Locks, expiry, watches and lists

The first row is from `bench/compare lock`, and the others from `go run ./bench/features`. Parentheses hold the range of three runs, after their median.

| Case | Result |
|---|---|
| A lock with 1,000 waiters | 572 handoffs/s (522 to 613); etcd 3.7 made 151 (138 to 164) |
| 150,000 leases that expire at once | The last is free after 477 ms (456 to 494). Other leases' renewal p99 meanwhile is 8.0 ms (8.0 to 9.3) |
| 10,000 watchers of one key | A change reaches them after 13 to 15 ms at p50, and 22 ms (21 to 26) at p99 |
| 10,000 watchers with a key each, all written at once | p50 38 ms and p99 87 ms from the first write, in one run |
| A list page of 1,000 keys | p50 1.5 to 1.8 ms at 1 million keys, and 1.7 to 1.8 ms at 10 million |

## The cost of the safety changes and the restructuring

`bench/run --rates 520000 -- --warmup 5s` ran alternately on `53f6f53` and on the new code, for 60 s each, in two series. The first series had `81134238`, and the
second `646365ab` with [a patch](bugs/emptied-former-member-joins-a-former-owner.md) that only changes reports. Steal time was not recorded for 0.3.0 in the first.

| | 0.3.0, first series | New | 0.3.0, second series | New |
|---|---|---|---|---|
| Steal time, % | | 1.8, 3.8, 2.7, 1.8 | 1.85, 0.56, 0.03 | 0.75, 0.08, 0.04 |
| Server CPU time for each operation, µs | 16.97, 17.04, 16.31, 16.52 | 17.14, 17.09, 16.64, 16.44 | 16.90, 16.89, 15.66 | 16.42, 16.22, 15.81 |
| Renewal p99, ms | 463, 345, 32, 29 | 9.2, 67, 201, 54 | 10.1, 7.6, 5.9 | 7.6, 6.6, 6.0 |
| Read p99, ms | 678, 533, 28, 25 | 8.8, 65, 279, 42 | 9.5, 7.7, 6.2 | 7.4, 6.9, 6.3 |
| Failed operations | 187,380, 38,054, 0, 0 | 0 | 0 | 0 |

CPU time follows steal time more than the code. The medians of all seven runs are 16.9 and 16.4 µs, and the quietest pair has the new code 0.9% higher. So no cost shows, but one of 1% could hide.

## The log and restarts in 0.2.0

Measured on a 32-core AMD EPYC KVM guest with ext4 on a virtual disk, while other programs ran, on release 0.2.0. Ranges cover two runs.
The restarts are one run each on an idle guest, with the snapshots in the page cache.

| Measure | Result |
|---|---|
| Commit of 1 KB, p50, with 1 / 3 / 48 logs on the disk | 0.12 to 0.17 / 0.24 to 0.26 / 1.8 to 1.9 ms |
| Throughput of one log, with commits of 64 KB / 1 MB | 240 to 330 / 970 to 1,350 MB/s |
| Restart of a node on 4 cores with 225 MB / 1.5 GB of data and 1 / 2 GB of log, until three copies are current | 1.4 / 2.4 s |

```sh
go test ./internal/storage/wal -run '^$' -bench 'Commit/records=1$' -benchtime 2000x    # also records=64 with 300x, and 1024 with 60x
bench/tails usual records
```

Nodes that were filled to a quota of 256 MiB peaked at 392 MiB resident with 8-byte values, and at 352 MiB with 2,000-byte values.

## Removed from the manual for 0.4.0

### Bursts and failovers under load

Each row is one run of `fleet` on release 0.2.0 for 5 s, and no operation failed. Where the generator's lag exceeds 2 ms, the run is not valid, and its latencies include that lag.

| Case | Flag | ops/s | Renewal p99, ms | Read p99, ms | Longest wait, ms | Lag p99, ms |
|---|---|---|---|---|---|---|
| All renewals within 200 ms of each second | `--renewal-phase burst` | 385,000 | 116 | 67 | 216 | 22 |
| One of the three nodes killed | `--kill-after 7` | 560,000 | 72 | 57 | 298 | 4.6 |
| One paused | `--pause-after 7` | 560,000 | 666 | 1,019 | 1,485 | 0.8 |

Such bursts exceed the capacity while they last. Spread a fleet's renewals over their period.

### Overload

[limits.md](../docs/reference/limits.md#overload) describes what a node does when the load exceeds its capacity.

These figures are of release 0.2.0 on separate machines, whose network passes through a tunnel that uses their cores. Three 2-core nodes sustain about
60,000 ops/s. The main job runs at half of that, and a second `bench` on other machines adds reads for 30 s:

```sh
epochkv bench --rate 30000 --leases 35000 --workers 5000 --schedulers 400
epochkv bench --rate N --leases 600 --workers 8 --schedulers 3000 --ttl 10m --read-share 0.9999 --warmup 0s --duration 30s
```

| Offered, ops/s | Runs | Goodput, ops/s | Renewal p99 in the median second, ms | In the worst second, ms |
|---|---|---|---|---|
| 60,000 | 1 | 56,400 | 205 | 524 |
| 120,000 | 3 | 103,400 (100,900 to 105,400) | 295 (274 to 352) | 1,442 (1,016 to 2,032) |
| 180,000 | 1 | 149,400 | 225 | 1,180 |
| 240,000 | 1 | 189,600 | 205 | 393 |

The six floods followed each other on one cluster, over TCP. No lease was lost, every partition kept serving, and the histories had no violation.
From 4 s after each flood, no call failed. Goodput exceeds the capacity because reads wait for seconds and leave in batches, where those of one key share a request.
Without TLS both loads are one tenant, so the main job's reads wait and fail too.

![Goodput against offered load](earlier-figures/flood-goodput.svg)
![Renewal p99 against offered load](earlier-figures/flood-renewal-p99.svg)

When one of six such nodes added 100 ms to its packets, the main job's renewal p99 rose from about 50 ms to 260 to 440 ms. In each of
three runs the node handed its partitions over, and p99 was under 80 ms after 4 s.

A harsher overload [can end leases](../docs/known-issues.md).

### Light loads

These figures are of release 0.2.0.

| Load | Result | Method |
|---|---|---|
| One sequential Go caller | p50 of 0.54 to 0.63 ms for a renewal, and 0.23 to 0.28 ms for a read | Range of a few runs |
| `fleet` at 75,000 ops/s | Renewal p99 of 4.3 ms, and 49 µs of server CPU time for each operation | One run of 4 s |
| An idle node with 100 partition copies | 1.9% and 2.1% of a core | Two runs on a shared machine |

An operation costs more CPU time at a low rate, because fewer requests share each wake-up and each message.

### gRPC workers

10,000 workers and 100 schedulers, each with its own connection, offer 60,000 operations a second to three nodes with four cores each.
There are 40,000 leases. Each cell has three runs of 6 s on release 0.3.0, in which no operation failed.

| `bench/run`, with `--interface` | Server CPU time for each operation, µs | Read p50, ms | Read p99, ms |
|---|---|---|---|
| `grpc`: unary calls | 136, 133, 126 | 13, 12, 12 | 94, 79, 70 |
| `grpc-stream`: one `Pipeline` stream for each client | 96, 96, 95 | 12, 12, 12 | 53, 52, 43 |

Use the Go client for high rates or low latency. [The journal](gateway-connections.md) has the full command.

### Operator calls

`go test ./client -run '^$' -bench OperatorCalls -benchtime 300ms -lease-count N` runs three nodes in one process, with 64 partitions
and 100 leases for each holder. These are means from one run of release 0.2.0, on a machine that other work overloaded, so only large ratios are significant.

| Call | 1,000 leases | 6 million leases |
|---|---|---|
| `GetLease` | 0.25 ms | 0.18 ms |
| `GetLeaseHistory` | 0.24 ms | 0.29 ms |
| `ListFences`, one fence | 0.76 ms | 0.64 ms |
| `DeletePrefix`, 100 keys | 2.7 ms | 3.1 ms |
| `GetTraffic` | 2.7 ms | 12 ms |
| `ListLeases` of one holder | 1.1 ms | 30 ms |
| `RevokeLeases` | 3.5 ms | 38 ms |
| `ListLeases` of all | 2.0 ms | 6.1 s |

A search by holder scans all leases under its prefix, so its time grows with their number.

### One tenant's flood

One tenant floods one partition from 32 connections without backoff. Another renews a lease in that partition for 5 seconds.
Default limits and TLS; the flooder and all six servers share four cores of a busy 32-core KVM guest. The figures are of release 0.2.0.

| Flood | Other tenant's longest renewal | Failed | Owner's peak memory |
|---|---|---|---|
| Puts of 1 MiB | 0.85 s | 0 | 341 MiB |
| The same through a relaying node | 0.49 s | 0 | 371 MiB |
| Renewals with 4 KiB | 0.59 s | 0 | 259 MiB |
| Small gets | 0.31 s | 0 | 129 MiB |
| Gets of 1 MiB | 0.75 s | 0 | 354 MiB |
| Gets of 1 MiB that are never read | 0.53 s | 0 | 575 MiB |

### Memory and disk in 0.2.0
With 600,000 leases and 610,000 records of 2 KB on three nodes with TLS (Linux, amd64, one run):

```sh
epochkv bench --leases 600000 --workers 200 --schedulers 10 --records 610000 --rate 20000 --duration 60s
```

| Live bytes | A node's peak resident memory | A node's disk at the end | A controller member's peak resident memory |
|---|---|---|---|
| 1.50 GB | 2.00 to 2.02 GB | 2.35 GB | 57 MB |
