# The threads of a busy node

This continues [event-loop.md](event-loop.md), with the same machine and set-up. "Idle guest" figures are three runs on a guest that ran
nothing else, on a host with other tenants. "Single" figures are one run of 8 to 16 s beside other work.

## Problem

`fleet` held 10 ms only to 200,000 ops/s. At 520,000 the turns took 0.9 of a core in each node, and the generator was saturated too
([client-cost.md](client-cost.md)). The disk's stalls and the store's time were fixed in parallel ([store-time.md](store-time.md)).

## Each change

| Change | When it was made (single) | Removed from the finished code, 520,000/s, idle guest: renewal p99 / p99.9 in ms |
|---|---|---|
| Nothing removed, loops pinned | | 14.7, 10.3, 8.5 / 58, 87, 33 |
| Consecutive batches, and all turns on the members' loop | 350,000/s: p50 5.2 to 3.4 ms, p99 16.1 to 10.6 | 8.9, 8.5, 11.0 / 15, 14, 27 (the batches stay; nothing is pinned); p50 3.8 to 4.7 |
| Replicas apply on a worker | Apply fell from 17% to 10% of the turns' core | 8.2, 8.6, 10.8 / 48, 48, 26 |
| Pin each loop to a core | 520,000/s: p99 17.7 to 14.0 ms | 15.1, 8.4, 7.3 / 38, 14, 14 |
| A pinned loop yields between batches | p99 14.0 to 9.5 ms | 24.7, 7.7, 6.6 / 52, 26, 27 |
| Read into the loop's buffer | Not separable from the disk fix | 10.0, 5.8, 7.3 / 49, 23, 48; 40 MiB more memory |

At 520,000/s on the idle guest, **no single change shows at p99 above the noise**. Only p50 and memory tell them apart.
A lone renewal fell from 0.77 to 0.65 ms (two runs each) when the thread that ends a turn started the disk write itself.

## Pinning: built, and off

A scheduler trace showed 0.8 of a node's four cores idle while one of its threads waited in a run queue. Pinning helped while the machine's
other cores were busy. On the idle guest it gained nothing at p99, and tripled p99.9.

The stalls of 50 to 100 ms were first blamed on the host, and then on the collector. A trace of context switches showed a system thread with a
higher priority taking the loop's core: an unpinned thread moves away, and a pinned one cannot. `--pin-event-loops` keeps the design.

Not kept (single runs): spinning (p99 26 ms on 11.5 cores), a longer time slice (no gain), and pinning without `LockOSThread` (p99 50 ms,
probably because new threads inherit the mask). Yielding without pinning was within the noise.

## One state machine or several

`bench/run --nodes-per-server N` gives a server's four cores to N nodes, each with its own state machine, log and peers. Single runs:

| Design | `fleet` at 400,000/s: renewal p50, p99 | Server CPU |
|---|---|---|
| One state machine, `--event-loops 1` | 26, 67 ms | 14 µs/op |
| One state machine, three loops (a later run) | 4.0, 9.6 ms | 23 µs/op |
| Two state machines | 3.3, 27 ms | 26 µs/op |
| Four, one for each core | 7.4, 41 ms | 29 µs/op |

On `batched` the generator was the limit for two and four, and they used 4.5 to 8.3 µs/op against 3.1 at one's saturation. We keep one.

## TLS

- `crypto/tls` allocates for each read, including the one that finds nothing. Counting records removed that one: about 5.3 to 2.8 MB/s.
- 10,000 connections hold 800,000 objects, 42% of them parsed certificates, and a collection delays requests for about 100 ms. The heap's
  headroom now grows with the memory that holds pointers. After that change p99 at 450,000/s was 9.2 ms (single).
- Clearing the certificates would help most, but `crypto/tls` forbids modifying them.

## What stands in the way

- **`fleet`** keeps up to 640,000/s, two thirds of the echo server's 980,000. In the profile at 450,000/s, 63% of the busy time is the kernel's, and 9% is
  pure acknowledgements that `recvfrom` sends when two requests arrive before a response. p99 at 520,000/s follows the host: 8.5 ms in the round in which the
  guest's cores waited 7 s for the host's, and 14 to 15 ms with 33 to 73 s.
- **`batched`** saturates one state machine at 1.7 million/s, with 7 cores idle. In runs of 60 s at 1.3 million/s, p99 was 28 to 263 ms, against
  5.9 ms in 10 s at 1.2 million. Snapshots, which start later, are a suspect; we have not profiled it.
- **A failover at 70% load** leaves two nodes at their limit, and p99 is 600 ms. Bursts of renewals offer 750,000/s for 200 ms, and queue.
