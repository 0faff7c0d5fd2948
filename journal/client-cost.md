# Making the client and the generator cheap

All figures are from a 32-core AMD EPYC KVM guest. "Alternating" figures are three runs of each commit on an otherwise idle guest,
against the same server binary. The others are single runs of 2 to 4 s beside other work, and vary by a fifth.

## The problem

At 520,000 operations a second on 12 cores, the `fleet` generator sent its median request 54 ms late, and the 99th percentile 344 ms
late. So the latency at that rate had mostly measured the generator. Its profile was flat, but 9 of its 21 µs for each operation were in
user space, at the first instruction that touched some object. One goroutine sent a request and another, on another core, handled the
answer, so every call, session and socket moved between caches twice.

**The roofline.** A lone request costs the sender 8.4 µs in `sendto`, which on loopback includes the delivery, and 2 µs in `recvfrom`
and epoll. Twelve cores therefore cannot offer more than about 1.1 million a second.

## The result

Alternating, before the first change below and after the last:

| Load | Before | After |
|---|---|---|
| `fleet`, 520,000/s on 12 cores: cores used | 11.1, 11.3, 11.3 | 9.2, 9.3, 8.9 |
| The same: send lag p99 | 1,100, 189, 290 ms | 1.3, 17, 0.39 ms |
| `fleet`, 700,000/s on 12 cores: cores used; send lag p99 | Not run | 10.9, 11.1, 10.4; 108, 176, 0.53 ms |
| `batched`, four clients: highest rate answered | 1.01, 1.01, 1.06 million/s on 7.5 cores | 1.61, 1.65, 1.76 million/s on 4 cores |

In the first two rounds the host withheld 3 to 4.5 s of virtual CPU time from the new version's runs, and in the third 0.2 s. A lane
that is 90% busy needs a long time to catch up after such a pause. With 15 cores, the lag p99 at 520,000/s was 0.37 to 0.48 ms in
three single runs, and 1.6 ms at 600,000/s.

## Each change

The third column is one client on one thread, offered more than it can send, in two runs.

| Commit | What it changes | `batched` µs/op | Other gain by itself |
|---|---|---|---|
| Send and receive each generator client's requests on one thread | A lane owns its clients, and runs on their event loop (`Poller.Run`) | 2.05, 1.70 | `fleet` at 520,000/s: lag p50 54 to 0.24 ms. `batched` at 900,000/s: 7.5 to 4.0 µs/op |
| Track attempts without a map, a timer heap entry or a shared array | A table indexed by the call ID's low bits; one timer for all young attempts; linked sets | 1.67, 2.04 | Within the noise by itself |
| Let a callback borrow a read's value | Responses keep their buffers | 1.37, 1.69 | No collection in any later run below overload |
| Prefetch the calls of a batch of responses | `PREFETCHT0` for each call before any is handled | 1.48, 1.39 | With the two above, at 600,000 leases: 2.39 to 1.69 µs/op |
| Give each generator lane its own process and core | Disjoint affinity masks | | Lag p99 1.8 and 3.0 down to 0.37 and 0.48 ms |
| Prefetch the generator's next leases instead of loading them | | 1.34, 1.41 | Within the noise |
| Keep a generator lane's processor while it sleeps | The runtime's monitor no longer polls on the lane's core | | `fleet`: 17.5 to 15.6 µs/op |
| Send up to 512 batched requests in one round | | 1.39, 1.39 | Within the noise |

A run still shows 0.01 to 0.06 allocations for each operation. With TLS it shows 0.8, because `crypto/tls` allocates 24 bytes in
each read of the socket. Only a record layer of our own would avoid that, and it caused no collection. With TLS at 400,000/s on 15 cores,
all changes together took the generator from 30.5 to 22.0 µs/op, and its lag p99 from 10.5 to 1.1 ms. Encryption is about 1.7 µs of that.

One lane for each process has a price. A process checks a read against the versions that it has seen itself, and it now sees a
fifteenth of the renewals where it saw a seventh. `check` on a recorded history is unaffected.

## The blocking API

Goroutines that each call `Get` in a loop, on one client with `GOMAXPROCS=8`, against a throwaway echo server in another process:

| Goroutines | Each takes the mutex | The first starts the calls of all | And yields first |
|---|---|---|---|
| 16 | 66,000/s, 36 µs each | 67,000/s, 34 µs | 58,000/s, 30 µs |
| 256 | 217,000/s, 19 µs | 474,000/s, 7.0 µs | 467,000/s, 7.0 µs |
| 4,096 | 141,000/s, 23 µs | 582,000/s, 6.2 µs | 580,000/s, 6.1 µs |

The middle column stays. Its profile is flat: waking goroutines, and moving their memory between cores. `go test ./client -bench
ConcurrentGets` is the same load within one process.

## One idle client

Median round trip to that server, less 300 µs for which it spins, in three runs:

| | A bare `net.Conn` | `Client.Get` | Difference |
|---|---|---|---|
| Back to back | 136 to 150 µs | 155 to 168 µs | 13 to 22 µs |
| After 5 ms of sleep | 188 to 241 µs | 235 to 294 µs | 47 to 53 µs |

The caller writes its own request, so the only hand-off is from the connection's reader to the caller. It, and all of the client's
cold code, are 3% of a renewal that takes 1.56 ms. Letting the caller read the socket would need a way to interrupt that read for
every other cause of a call's end, so we did not build it. The third run left the runtime's timer set between requests, which gained nothing.

## Reconnecting

A new connection costs 115 µs of CPU time and 100 allocations, two thirds of the time in the kernel. The 12,500 connections of one
full-size generator are thus 1.5 s of one core. What saturated those generators was the number of dials: see [scale.md](scale.md).

## What failed

- **Pinning two lanes of one process with `LockOSThread`**, and **scheduler slices of 200 µs**: lag p99 16 and 23 ms, against 5.7.
- **Two lanes on two cores of their own**: no better than no affinity. The kernel still put both on one core.
- **`MADV_HUGEPAGE` on the heap**: 2.45 and 2.58 µs/op, against 2.45 and 2.52. `MADV_COLLAPSE` was refused, so this is not conclusive.

## What stands in the way

Four clients on four threads reach 1.6 to 1.8 million operations a second, not 3 million. At 1.4 million their lag p99 is 0.4 to 0.5 ms.
An operation then costs 2.4 µs: a fifth in `sendto`, mostly to wake the server, and the rest spread over a hundred functions. The
largest is the wait for prefetched memory, at 11%, since 2,000 calls in flight with 1 KB each exceed a core's cache.

A lone client with 200,000 leases reached 881,000 and 901,000 a second in the last runs. With a second thread for its answers it reached
333,000 and 439,000, because every call then moves between cores again. The servers saturated at the same 1.8 million with
`--workers 12`, so we went no further.
