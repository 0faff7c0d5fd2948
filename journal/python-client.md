# The Python client

## Problem

[The client on gRPC](python-grpc-client.md) cost the servers 96 to 136 µs for each operation, against about 16 for a Go client, and had no asyncio.
It inherited gRPC's faults: no client after a fork, watches that an interrupted `next` blocked, and batches in which one unavailable partition ended other leases.
It read its certificate once. A native prototype of 78 lines had made 32,000 calls a second.

The new package has about 4,450 lines, against 2,785: routes, flow control, list merging and watch merging have moved from the gateway into it, and each call exists in two forms.

## Measurements

[The reference](../docs/reference/performance.md#the-python-client) has three runs of `python/measure` on an idle machine, for commit `0a62abfc`: 31,704, 50,089 and 45,340 operations a second.
The servers' CPU time over a Go client's was 0.81 to 0.91 at 2,000 a second, 0.83 to 0.88 at 10,000, and 0.36 to 0.59 at 30,000. asyncio's timers have a resolution of 1 ms, so Python's load arrives in batches, and Go's does not.
The client is at the limit of one interpreter: its CPU time for each operation is the inverse of its rate. A write's cancellation hook came later, and was not measured there.

The runs below are from a busy machine. The load is 256 callers on 256 leases, 77% reads and 23% renewals with 128 bytes, against `epochkv dev --tls` with its data in memory. Python 3.11 had one core, and the four servers shared another.
The host took 15 to 55% of the machine's CPU time during nearly all runs, and CPU times themselves then doubled or tripled. Versions alternated, in runs of 4 s.

| Steal time on those cores | Version | Operations a second | Client, µs | Servers, µs |
|---|---|---|---|---|
| None, one run each | First (`6d00ade4`) | 62,362 | 15.3 | 11.4 |
| | With cheaper calls (`089f1cc5`) | 50,919 | 15.8 | 10.9 |
| About 50%, two runs each | First | 10,795; 9,717 | 36.1; 34.8 | 42.1; 33.8 |
| | With cheaper calls | 5,442; 9,414 | 45.7; 33.5 | 47.9; 31.8 |

So the second version's savings of about 2 µs in microbenchmarks (no `ByteSize`, plain tuples for clock readings, a shortcut for keys without a tag) did not show in these runs.
Protobuf and the result object are about 4 µs of a read. The rest is the interpreter, and asyncio's future and task switch.

| Server CPU time, µs for each operation, about 50% steal | Go client | Python |
|---|---|---|
| 2,000 a second, three alternating runs | 242; 221; 240 | 173; 152; 177 |
| The same in three runs of `python/measure` at idle priority | 220; 304; 284 | 433; 202; 249 |
| The same in three more, with 2 to 15% steal | 227; 319; 437 | 180; 274; 358 |

A starved Python process sends larger batches, which flatters it. At 10,000 a second and more it did not reach the offered rate on that machine, so those runs compare nothing.

In those last three runs, beside other tests and at idle priority, 10 s without a rate limit made 4,319, 15,828 and 21,782 operations a second. The blocking client made 331 to 603 with one thread, and 490 to 3,840 with 32.

10,000 leases with a TTL of 20 s took 31% of a core with a task for each renewal (one run), and 10 to 14% with shared timers (three runs), all on the busy machine and not alternating.

## TCP with TLS, not datagrams

Python's standard library has no AES-GCM, so tickets would need `cryptography`. Datagrams were not built. These costs of their parts decided it, each the best of 20 timings on a busy machine:

| To encrypt and decrypt | `cryptography`, in packets of 1,100 bytes | `ssl`, in memory |
|---|---|---|
| 100 bytes | 2.1 µs | 2.2 µs |
| 1,100 bytes | 2.5 µs | 2.7 µs |
| 16,000 bytes, a batch of about 200 requests | 36 µs, and 15 system calls, because Python has no `sendmmsg` | 8 µs, and one system call |

- `cryptography` is 6.2 MB and needs `cffi`. Its import takes 15 ms and 4.6 MiB. `xxhash`, which routing needs, is 80 KB.
- TCP would remain for watches, lock waits and large values. So datagrams would add joins, replay windows and a choice of path, and remove nothing.
- What they would save is a handshake with each owner: 2.2 to 3.2 ms in the client and 1.3 to 1.4 ms in the node, with the first call (three runs of 300 clients).
  That matters for tens of thousands of processes that each use many nodes, which was not tested. `endpoints_only` bounds it. Resumed TLS sessions would be the next step, and need no dependency.

asyncio's own TLS took 283 to 355 KiB for each client with one connection, because of a fixed buffer of 256 KiB. Forty lines on `ssl.MemoryBIO` take 92 KiB (one run).

## Other decisions

| Question | Choice | Rejected, by reasoning unless it has a figure |
|---|---|---|
| Programs have the nodes' HTTP addresses | That port serves the native protocol, chosen by the first byte or by ALPN | An HTTP call that returns the native address. It fails behind a load balancer or a firewall that passes only that port. |
| Timeouts and failure detection | One review of all waiting calls every 50 ms | A timer and a retry loop for each call. asyncio's heap compares timers in Python. |
| The retry budget | One for each partition | One for the client, as in Go, which needs a round robin so that an unavailable partition starves no other |
| Watches | `WATCH` long polls of 5 s | Streams. They would roughly double the watch code. A prefix watch costs one request for each partition every 5 s. |
| Renewals | Handles with one renewal time share a timer, and a renewal is a callback | A task and two timers for each renewal, in commit `6d00ade4` |
| The blocking interface | One event loop for the process, and one lock for each call | `run_coroutine_threadsafe`, whose `Condition` stays locked after a signal's exception, as gRPC's did |
| A renewed certificate's name | A handshake in memory with the client itself | The private `ssl._ssl._test_decode_cert`. The name matters because request IDs belong to it. |

## What the tests found

The first version passed 18 of the 19 conformance cases. The other wrongly required one request ID after `OVERLOADED`, and was corrected. The ported tests and a second reading found more:

- **A relay that had failed was avoided for only 2 s.** With eight isolated endpoints, the search cycled through the first few. It is now 30 s.
- **A cursor from a client with newer routes got `HistoryLostError`.** The probe for its partition was routed by the prefix, not by the partition's hash.
- **The pause between reviews was a multiple of the last one's wall time.** A process that was stopped during a review for 10 s would have detected no failure for the next 40. It is now CPU time, and at most 0.5 s.
- **A slow endpoint was dialed again after 2 s, which dropped the attempts whose answers were on their way.** The ported test had a delay of 2.5 s and failed only on a starved machine. With 5 s it failed at once. A replaced connection now drains.
- **A program that cancels all tasks** would have removed the barrier of an unknown write, and stopped probes and renewals for good.
- **A task that was freed on the caller's thread ran a weak reference's callback,** which swallows a `KeyboardInterrupt`. The loop now frees it.

An independent tester found three more, each of which now has a test:

- **A write right after `task.cancel()` could be overwritten by the cancelled one.** The barrier arose only when that task resumed. A write's future now creates it within `cancel`.
- **A finalizer that closed a client deadlocked the loop,** if the garbage collector ran it there.
- **An interrupted blocking `lock` leaked a self-renewing lease** in 22 of 4,919 cases, because its handle was built on the caller's thread.

Nine faults were planted one at a time, and each failed a test: no barrier, a new request ID for a retry, no unknown outcome, any cluster accepted, validity from the answer, no return of an abandoned grant,
a repeated idempotency key after a restore, a renamed certificate, and no wait for a watch's redirect.

The audit of write order ran for 40 s with Python callers: 176 episodes, no violation. One whole audit of 10 minutes had 8,179 Python calls among 426,036. It found no wrong answer, but 116 violations of time bounds,
on a machine with a load average of up to 280; the ones that it printed were not Python's. It was not repeated on a quiet machine. Both ran the first version.

## Gaps

- No replica reads, `route_revision` or background class, and the pause in a client's first routes applies only to that node.
- A node's certificate is checked when a connection opens, and again only when the client's own files change.
- `test_thousands_of_leases_share_threads` needs 2,400 renewals a second, and failed in 4 runs in which the host took about half of the CPU time.
