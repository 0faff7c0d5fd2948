# Watches and their history

## Problem

A watch must have no silent gap across a failover, move or split, and a slow watcher must cost bounded memory. Renewals
alone make about 45 MB of events a second on a node, and most watchers do not want them.

## Choice

A watch is a long poll with a version as its cursor. A stream would need a buffer and flow control for each watcher, and
still need a cursor to resume. With polls, a watcher that stops reading has no state on the server.

- **Every copy keeps the history**, in recycled 4 KB blocks, so a cursor survives a failover. A split divides it.
- **Snapshots include it**, from cluster version 3 on. Omitting it [ended watches after a move](bugs/move-ends-a-watch.md).
- **Renewals have their own log**, with a quarter of the budget, and displace nothing else.
- **A waiting watcher's cursor advances** to just before the event that wakes it, so unrelated writes cannot expire it. A
  watch of one unchanged key needs no history at all.
- **A byte budget alone fails a prompt watcher.** With 512 partitions the share is 64 KB, and one 1 MiB value would evict
  itself. Events younger than 250 ms may therefore exceed the budget by up to 8 MiB.

An event costs one map lookup for each distinct prefix length being watched, whatever the number of watchers.

## Measurements

On the machine in [record-layout.md](record-layout.md), two runs:

| Benchmark | Time |
|---|---|
| A renewal, no watchers | 2.7 and 2.4 µs |
| A renewal, 10,000 waiting watchers of other keys and prefixes | 3.3 and 2.1 µs |
| Parking 10,000 watchers of one key, and producing all their responses | 16 and 13 ms |

## 10,000 watchers of one key

`go run ./bench/features watch` on 24 cores showed p50 41 to 43 ms and p99 126 to 224 ms, against a goal of 50 ms.
Percentiles for each of the 20 changes separated the causes. Most were in the one process that stands for 5,000 clients.

| Change | Where | Effect by itself |
|---|---|---|
| A context for each watcher, so that 10,000 `select`s do not share one channel's lock | Benchmark | p50 46 to 31 ms |
| A turn produces at most 64 KiB of woken responses, and not all 10,000 before the first is sent | Node | First delivery 17 to 12 ms; p50 30 to 25 ms |
| The table of arrival times is written once beforehand. Its page faults were 90% of the client's CPU time in the first change | Benchmark | First change's p99 87 to 46 ms |
| One garbage collection after the set-up | Benchmark | First change's p99 125 to 40 ms |

Together: p50 23 to 26 ms, and p99 41, 46, 51, 52 and 52 ms in five runs, so the goal is not met reliably. The largest remaining
cost on both sides is the socket writes of the responses and of the next polls.

[watch-fan-out.md](watch-fan-out.md) continues from there.

Two changes gained nothing measurable, and were dropped: a `client.Poller` (p99 of a later change 31 to 49 ms with it, 30 to
42 ms without), and a garbage collection before every change (p99 46, 54 and 48 ms).

## What failed

With one spare block, trimming by age often freed several blocks at once, discarded them and allocated new ones shortly
after. The store made 94 to 101 bytes of garbage for each renewal. A block that would be discarded now gets twice the grace
period, and so is usually recycled: 23 to 27 bytes, about the size of one outcome.

## Lists

A list must include the writes appended before it arrived. Merging pending writes into the page would cost time in proportion to
their number, or need a second ordered index on the write path. The list instead waits until they are applied, which its response would
have had to do anyway if it showed one. The page is then exactly the state at its `commit_version`.
