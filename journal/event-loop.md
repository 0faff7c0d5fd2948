# From a goroutine for each connection to event loops and combined turns

All figures are from a 32-core AMD EPYC KVM guest, with three nodes on four cores each (`bench/run`). The host had other tenants,
and the same run varied by up to a factor of two at p99. "Alternating" figures are three runs of each commit on an otherwise idle
guest. "Single" figures are one run beside other work, and only guided the next step.

## The roofline

A worker cannot batch, so each operation of `fleet` is one `recvfrom` and one `sendto` on a connection that is not in the cache.
`go run ./bench/roofline` measures a bare echo server with 10,000 connections on four cores (single runs):

| Server CPU for each request | Client sleeps in epoll | Client polls |
|---|---|---|
| A goroutine for each connection | 26 to 29 µs | 20.7 µs |
| epoll loops | 22.5 to 23 µs | 15.3 µs |
| io_uring, multishot receives and batched sends | 22.1 µs | 15.3 µs |

- Twelve cores at 15.3 µs give 785,000 operations a second, before any work of the store's.
- **io_uring gains nothing.** The time is in TCP and in cache misses, not in entering the kernel. It is only in the echo server.
- A third of the first column is the server waking the client's thread, which costs an interrupt between virtual CPUs. A remote
  client costs the server no such thing, so the generator's clients share polling loops (`client.Poller`).
- A dependent cache miss takes 180 ns here, and an independent one 7 ns. Huge pages saved 6%, so we left them.

The second bound is the node's one state machine. `go test ./internal/node -bench MainJob` runs three nodes without I/O. An operation
costs 3.1 to 3.7 µs in all at 64 requests a turn, and 4.3 to 5 µs at 8. The busiest of three nodes gets about 40% of the load.

## Each change, in order

| Change | Gain by itself | Runs |
|---|---|---|
| epoll loops, 64 connections for one turn, and polling clients | The baseline collapsed at 300,000/s (12,000 to 30,000 answered). The loops served 350,000 at 16.5 µs/op, renewal p99 47 to 68 ms | Alternating |
| Prefetch a batch's records; send replies instead of sleeping on the mutex | At 350,000/s, renewal p50 26 to 17 ms, p99 62 to 83 down to 49 to 53 ms. `Find` fell from 37% of the time under the mutex to 7% | Alternating |
| Pace snapshots by the log's growth | Not measured by itself | |
| Poll each 100 µs while input is dense | No change in latency. The generator saved 2.4 cores at 200,000/s, and the server spent 7% more | Alternating |
| Post ticks and disk completions instead of waiting for the mutex | At 250,000/s, renewal p99 17 to 36 down to 15 to 22 ms, within the noise | Alternating |
| One turn for all waiting input, members first | `batched` at 700,000/s: p99 19 to 24 down to 15 to 16 ms, 8.8 to 7.2 µs/op. `fleet`: no change in the median run | Alternating |
| Replicas apply 24 entries at a time | 5.0 to 7.0 down to 4.4 to 4.8 µs/op at 8 requests a turn | Benchmark, single |
| Prefetch for snapshots; reuse freed cells; skip accounts while queues are short | Each within the noise of the benchmark | Benchmark, single |
| No allocation for each peer message; slower shrinking of buffers | 25 down to 7 MB/s allocated. At 250,000/s, p99 18.5 to 12.8 ms for renewals, 15.5 to 9.0 ms for reads | Single |
| Three client loops on four cores, instead of four | At 380,000/s, read p99 20 to 12 and 16 ms. Two loops were worse: at 250,000/s, p99 23 to 33 against 15 to 22 ms with four | Single; two loops alternating |

## What we had wrong

- **"The kernel is the limit."** With epoll the servers were half idle at a p50 of 13 ms. The state machine's mutex was 80% busy, and
  37% of that was one hash lookup: a chain of dependent misses.
- **"Batches form by themselves, so the cost of a turn does not matter."** It does not limit throughput, but it fills all idle time:
  the mutex is 70 to 80% busy at 200,000/s and at 380,000/s alike. A read passes three such queues, on the owner, a replica and the
  owner again.
- **"The tail is the disk, or snapshots."** It was the collector: 30 ms of marking every 2 s is 1.5% of the time, which is just the
  99th percentile.
- **"BBR paces the members' one-way connections."** Cubic changed nothing.
- **"Overload only adds delay."** On a starved machine, members' messages queued behind those of 10,000 clients. Nodes reported each
  other unreachable, the controller changed epochs, the clients retried, and the cluster did not recover while the load lasted. Since
  then members have their own loop, and a turn takes at most 512 requests after all their messages. That run has not been repeated
  on an equally starved machine.

## Tried and dropped

Single runs, a few lines each, not kept:

| Experiment | Result |
|---|---|
| One thread for all turns, at most one each 150 µs, so that the state stays in one cache | The mutex fell from 75% to 60% busy, but p50 rose from 2.3 to 2.8 ms. Spinning, or 300 µs, was worse |
| Pin each loop to a core | No gain |
| Scheduler slices of 200 µs | Within the noise |
| Busy polling with `sched_yield` | p99 14 against 16 ms at 380,000/s, for 11 cores instead of 8.4 |

`--event-loops 0` keeps the goroutine for each connection. It is what runs where there is no epoll.

## One connection for each worker

`bench --single-connection` sends everything through one node, which relays two thirds of it. At 200,000/s (alternating, e2b531f) it
uses less server CPU, 39 to 40 against 42 to 43 µs/op, but p99 is 16 to 24 ms against 9 to 14. Direct connections stay the default.

## What stands in the way

At 520,000/s the servers keep up, on 8.5 of 12 cores, with a p99 of about 50 ms. `batched` saturates at 1.0 million/s on 4.4 cores.
In both, the limit is the one state machine of the busiest node, not the cores. About 40% of its time applies entries and reads
snapshots, and most of that is for partitions that it does not own.

[busy-node.md](busy-node.md) and [client-cost.md](client-cost.md) record what came next.
