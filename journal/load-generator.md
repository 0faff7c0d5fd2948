# The load generator

The generator shares a machine with the servers, and its own delay counts as their latency. All figures here are from a
32-core EPYC guest that other work kept at a load average of 15 to 45, so they are pessimistic and vary by a third.

The first three sections describe the first design, in which one goroutine sent and others received. [Each lane now does both](client-cost.md),
and sleeps in its event loop instead of on a timerfd.

## Pacing

| Sleep of 100 µs in an idle process | Median | p99 |
|---|---|---|
| `time.Sleep` | 1,130 µs | 1,740 µs |
| A timerfd in the runtime's poller | 134 µs | 252 µs |

`time.Sleep` would add half a millisecond to every latency and send requests in bunches, which servers handle more
cheaply than lone ones. Spinning would take a core for each sender. So each sending goroutine, a *lane*, sleeps on a
timerfd, for at least 100 µs, and then sends what is due. The median lag is about 0.1 ms, and is reported.

Each operation falls at a random point of its own time slot. The count in a short run is then exact, and the sum of many
lanes is close to a Poisson process.

## Lone requests

A profile at 50,000 requests a second in one process showed 18 µs a request in the lane, 13 µs of it in the send system
call, which on loopback includes the delivery. Receiving took 7.5 µs. The generator's own code was under a tenth.

The first guess, one lane for each 50,000 requests a second, therefore left lanes 90% busy. It is now one for 20,000,
which costs wake-ups while there is slack: 100,000 requests a second took 29 µs each before, and 44 µs after.
At 26 to 29 µs a request, 20 cores generate about 700,000 to 770,000 a second. That is extrapolated, not measured, and
short of the 850,000 at which 12 server cores are bound by the same system calls. Beyond it, use `--shard`.

## Batched requests

Against a client that answers at once, the generator costs 0.43 µs an operation (`BenchmarkGeneratorAlone`). It was
0.87 µs before the reads' leases were drawn 64 at a time: the alias table, the lease and the key were three dependent
cache misses, and now overlap.

Through the real client, against a throwaway server that only stored the latest value:

| Clients, one process each | `GOMAXPROCS` | Highest throughput | CPU an operation |
|---|---|---|---|
| 4 | 1 | 1.4 million/s | 2.9 µs |
| 4 | 2 | 1.2 to 1.7 million/s | 3.9 to 5.1 µs |
| 4 | 6 or 8 | 1.3 to 1.5 million/s | 5.2 to 6.3 µs |
| 8 | 4 | 2.2 million/s | 5.5 µs |

More threads for one client buy nothing: its session is behind one mutex, and each call's memory moves between cores.
No function dominates. System calls took 12%, the map of attempts about 10%, and the two pools of calls about 15%. So
four clients do not reach 3 million operations a second; `--workers 8` or more raises the limit.

**What failed.** Batches of 512 instead of 64, to save system calls in a lane that is behind, cut the throughput from
1.2 million to 0.3 million a second. The likely cause is that senders then did eight times the receivers' work for
each hold of the client's mutex, so that requests piled up until the client began to retry them. The throwaway server
applied those retries twice, which the online check reported as wrong answers.

## Keeping leases alive

At 10,000 operations a second, each of 600,000 leases is renewed every 260 s, so a fixed TTL of 20 s would measure
expiry. The TTL is therefore four renewal periods, or four run lengths if that is less, and at least 20 s. A larger TTL
alone would not cover a slow set-up or a distant `--start-at`, and would hide losses in a failover. Instead the set-up
renews each lease that has used a quarter of its TTL.

## Checking answers without a shared table

Processes share nothing. A value is its lease's index and write number, followed by bytes that follow from those and the
seed, so any process can verify any value. Each process keeps the highest version that it has seen of each lease, which
catches stale reads online. Staleness that only two processes together can see is left to `check`.
