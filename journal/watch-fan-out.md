# One change to 10,000 watchers

The goal is 50 ms at p99 from the start of a put to each of 10,000 watchers (`go run ./bench/features watch`). After the first
tuning ([watch-history.md](watch-history.md)) it was met in half the runs. With 20 changes in a run, p99 is in effect the slowest change.

The machine is a 32-core AMD EPYC KVM guest. "Idle" figures are from an otherwise idle guest, with the benchmark as it is.
"Quick" figures are from 24 to 27 cores beside other work, with the data in memory and a concurrent set-up. They only guided the next step.

## The roofline

A send to a connection that is not in the cache took 12 to 15 µs, of which about half is the loopback's receiving side.

| Bound | Time |
|---|---|
| The put's commit, on an idle cluster | 1 ms in memory, 3 ms on the disk |
| 10,000 sends on one core; on 4 cores; on the node's 8 event loops | 130; 33; 16 ms |
| 5,000 sends, one for each of the benchmark's connections, on 8 loops | 8 ms |
| The clients, at 20 to 26 µs for each watcher, on the other cores | 10 ms, at the same time as the sends |

So a change can take 11 to 13 ms here. A node with four cores and 10,000 separate connections cannot be much faster than 35 ms over loopback.

The profile showed 670 ms of CPU time for each change, in servers and clients together: 28 ms on 24 cores. Building the responses
was a small part. Each watcher also sent its next poll at once, which is a second send and a second receive.

## Each change

| Change | Gain by itself, quick |
|---|---|
| The owner repeats a poll (`repeat_count`), and watchers of one topic share one built response | p50 25 to 15 ms; p99 53 to 28 ms |
| No account lookup for a repeated watch | 1,928 responses take 0.75 instead of 1.2 ms. p99 within the noise |
| A group is sorted by connection, so that two watchers share a send | p99 20.4 and 18.5 to 20.0 and 17.9 ms. The node's sends fall from 135 to 75 ms of CPU time |
| The client's reader hands events to a `Watcher` without the `Client`'s mutex | One client: p99 71 to 42 ms. gRPC: p50 50 to 30 ms. 5,000 clients: no change |
| A gateway's watch has no second goroutine, and no timer for each event | gRPC: p99 108 to 68 and 76 ms |
| The client reuses the responses of a repeated watch | Page faults in a change fall from 2,350 to 1,450, and start at the 18th change instead of the 11th. With the disk and the usual set-up, p99 25 and 26 to 20 and 22 ms |

The first row came together with a change of the server's turns, and its two parts were not measured separately.

## Together, on an idle guest

| 10,000 watchers in 5,000 clients | p50, ms | p99 of each run, ms |
|---|---|---|
| Before | 28 to 44 | 65, 52, 145, 50, 50 |
| All but the last change, alternating with those runs and with the same benchmark code | 14 to 18 | 36, 37, 46, 36, 28 |
| The same on another guest | 14 to 16 | 47, 27, 28, 39, 30, 31 |
| All changes | 13 to 16 | 29, 32, 22, 26, 35, 33 |
| A prefix in 16 partitions | 16 | 31 |
| A key for each watcher, with the 10,000 writes from one client included | 38 | 87 |
| gRPC streams | 26 to 37 | 125, 125, 113 |

The goal holds in every run, and the median is near the roofline. We had aimed for a p99 of 25 ms, which one run of six met.

## Why a repeated poll, and not a stream

A stream needs its own flow control, and its own rules for loss and failover. A repeated poll is the poll that the client would have
sent, started by the owner, with the same deadline and a call ID that the client can predict. A redirect, a timeout and a split thus
work as before. The client handles a response only if it has handled all earlier ones, so a lost one cannot leave a gap.
A watcher that stops reading receives at most 64 responses of 4 KiB and one page, and is forgotten at the deadline.
The client draws its count at random, or all watchers would poll after the same change.

## What failed

- **Dropping a response that arrives early.** The first version assumed that a connection keeps the order of responses. Two turns'
  replies are written outside the node's mutex, so a poll's timeout overtook the event before it. Three of 10,000 watchers then waited
  2 s. It showed only in the maximum, not in p99. The client now holds early responses.
- **More senders.** "Spread a burst of replies over spare cores" gave a loop's sends to new goroutines, on up to 17 cores. p99 rose from
  20.4 and 18.5 to 27.1 and 22.4 ms, and it is reverted. The senders contend for the one epoll instance and the cores of the process that holds all
  clients. With clients on other machines it may gain; we did not measure that.

## What remains

- The first change is 5 to 10 ms slower than the others, and so usually sets p99. Its put also opens the writer's connections, and the node's
  queues grow for the first time.
- gRPC misses 50 ms on one machine, and the idle runs are worse than the last quick ones. Three bare gRPC servers that only send to the same 10,000 streams had p50 16 ms, and p99 52 and 61 ms.
  The client's library sends a ping after the data, so a change costs two writes and a read for each connection. The slowest changes
  are probably those with a garbage collection, which took a fifth of the nodes' CPU time. It scans the stacks of three goroutines for each connection and one for each stream.
- A waiting watch polls every 2 s in each partition, which is how it notices a silent owner. 10,000 watchers of a prefix without a tag
  thus send about 90,000 polls a second to 16 partitions.
