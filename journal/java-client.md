# The Java client

## Problem

Batch and streaming workers mostly run on the JVM, and had only the gateway, at six to eight times the servers' CPU time for each operation. The goals were a native
client that passes [the conformance suite](conformance-suite.md), costs the servers at most 1.5 times what the Go client does, and sustains 200,000 operations a second.

## Decisions

### No protobuf library

| Codec | Code | Jars | A `GET` and its response, three runs | Allocated |
|---|---|---|---|---|
| protoc 3.21 and protobuf-java | 37,654 generated lines | 327 kB and 1,253 kB | 356, 300, 321 ns | 1,648 B |
| **Written for this client** | 553 lines, with the messages' own logic | 181 kB for the whole client | 240, 228, 174 ns | 680 B |

The times are thread CPU time on a busy machine, and decided nothing. These did:

- Hadoop, Spark and Flink bring their own versions of protobuf-java, so a library that needs another must be shaded.
- Generated code needs a protoc that matches the runtime. The Maven plugins that fetch one could not be tested without Maven Central, and protoc 3.21 rejects `debug_redact` in `api/ticket.proto`.

The cost is that field numbers appear a second time. They never change, and the tests run against real nodes. The generated variant was only the timing loop, not a client.

### One event loop, and workers for all that blocks

One thread owns the sockets and all state. A worker resolves the address, connects and makes the TLS handshake on a blocking socket, and then hands that over.
So there is no state machine for `SSLEngine`'s delegated tasks, and a handshake delays no renewal. Two threads for each connection were rejected by reasoning: a client of 100 nodes would have 200.

A future's callbacks must not run on the loop, since `lock(...).thenAccept(runJob)` would stop the renewals. These were rejected by reasoning:

- The common pool has one or two threads in a small container, which one such callback occupies.
- A task in a cached pool for each result costs a thread's wakeup for each operation.

Instead one worker takes each batch of results, and the loop adds workers, doubling every 5 ms, while the head of the queue does not move. The end of a lease bypasses that queue.

### Cancellation

`orTimeout` completes a future without telling its producer, and `whenComplete` would tell it only after the program's own handler, which may already have sent the next write.
So the future overrides `cancel`, `complete` and `completeExceptionally`, and queues the abort first. The write is then resolved before the next one of its key.

### The clock

`System.nanoTime` omits a suspend on Linux. The wall clock includes it, but a step of that would end every lease. So each reading compares the two, and after a difference of 3 ms reads
`/proc/uptime`, which is `CLOCK_BOOTTIME`. Java 17 cannot read `CLOCK_MONOTONIC_RAW`, so slewing counts toward the margin of 1%. No real suspend was tested, only injected clocks.

### Datagrams

They were built, because TCP alone needs a handshake for each worker and owner, and again after each outage. They took about 700 lines. Each session has its own connected socket, so the kernel
separates the nodes and reports closed ports. The client has no replay window: a replayed response names an answered call, and does not count as a sign of life.
Joined connections and TLS resumption were not built, so a watch or a wait for a lock costs a full handshake with that owner.

Clients with 15 leases each and a TTL of 20 s, in one JVM, against 6 nodes in 3 zones with TLS and 256 partitions. nftables dropped the clients' packets. One run for each column, on two busy cores. No lease was lost.

| Phase | TLS handshakes of 60 clients with UDP | Of 20 clients with UDP blocked throughout | Least remaining time, with UDP and without |
|---|---|---|---|
| Start | 62 | 112 | 14.6 s, 14.7 s |
| All packets dropped for 10 s | 0 | 97 | 3.9 s, 2.7 s |
| A zone paused for 12 s | 0 | 5 | 12.9 s, 8.8 s |
| 20% of the packets lost | 0 | 7 | 12.4 s, 14.0 s |
| UDP blocked from then on | 334 | 0 | 2.2 s, 13.4 s |

With 4 clients the last row had 7.4 s left, so the rest was the JVM's time for handshakes. In the first version, 100 clients opened 58 connections when the outage ended, because each had a dial pending to
find out whether UDP was blocked. Such a dial now waits between connecting and its handshake, as the Go client's does.

### Not built

Streams, reads at replicas, shared reads of one key, a retry budget and idempotency keys. A watch uses long polls.

## Speed

`java/benchmark 2000 50000 200000 0` on an idle machine with 32 cores: one client, three nodes with TLS and their logs on tmpfs, 20,000 leases, 77% reads with Zipf 0.99, and every answer checked.
It is one run of 5 s for each cell, Go and Java alternately. The busy development machine gave no usable figure.

| Operations a second | Servers' CPU µs for each, Go | Java | Ratio | Client's CPU µs, Go | Java | p99 ms, Go (reads) | Java (all) |
|---|---|---|---|---|---|---|---|
| 2,000 | 485.0 | 507.0 | 1.05 | 120.7 | 146.0 | 0.85 | 0.93 |
| 50,000 | 74.7 | 90.9 | 1.22 | 12.2 | 29.0 | 2.56 | 2.16 |
| 200,000 | 18.6 | 24.6 | 1.32 | 4.0 | 7.6 | 4.36 | 4.73 |
| 535,219, in a closed loop of 2,048 | | 7.1 | | | 3.3 | | 8.28 |

The limit of 1.5 holds, and the aim of 1.1 only at the lowest rate. The servers' time for each operation falls with the rate, so it is mostly a cost for each packet. The Go client [holds requests](pacing.md)
while the cluster is slow, and shares concurrent reads of a key. This client writes at the end of each turn, and shares nothing. That those two explain the ratio is a guess.
[A patch](java-client/held-requests.patch) holds requests for up to 1 ms while the previous write has no answer. It passes the tests and the suite, but has no measurement, so it is not applied.

## What went wrong

- **A saturated client only sent.** At 15,000 operations a second on two starved cores, it completed 3,557, with over 100,000 attempts in flight. The first guess was the scan of all calls for timeouts, which led the profile.
  Bounding that did not help. Counters for each second showed the cause: a turn of the loop started 4,096 operations, but read one buffer of about 230 responses from each connection.
  With 512 starts and up to 32 reads for each turn, the same run completed 14,997 a second. The conformance suite and the closed loop had both missed it.
- **Estimates from a bad time stayed.** Only overdue calls cause pings, so one slow greeting or one large `request_delay_ms` lengthened a node's timeout for good. That probably explains the 8.8 s above, which did not recur with 4 clients.
  Prompt answers now lower both.
- **`cancel` could return false** with the abort's own failure as the result, because the loop was faster than the cancelling thread. A test that cancels at 100 different delays found it in its fifth run.
- **An expired ticket was kept** until a connection had replaced it. With a rejected certificate, only one node was then tried, and the call waited for its timeout instead of failing. A client without a valid ticket now simply uses connections.
- **An unpaired surrogate in the key of a watch closed the client,** and so ended its leases: the key was first encoded on the loop, where any exception is fatal. An independent tester found it.
- The suite's case `certificate-renewal` failed once in nine runs, on two cores at a load average of 180: the certificate, which is valid for 4 s, expired before the JVM's first handshake had ended.

Ten defects were planted one at a time, and the unit tests found nine. The tenth, dropped continuation packets, was hidden by the fallback to TCP. The test now requires that no connection opens.
