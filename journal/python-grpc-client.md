# The Python client on gRPC

[A native client](python-client.md) has replaced this one. Its code is in `python/` of commit `5e3b1cbf`.

## Problem

A correct Python holder on the generated gRPC stubs took 70 lines of failover, retry and deadline code, and the project's own example
ignored `valid_ms`. No check noticed: `examples/run` killed the example's node, but never paused the holder or let a deadline pass.

## Decisions

The alternatives below were rejected by reasoning. None was built or measured.

- **gRPC, not the native protocol.** A native client would repeat routing, request IDs and watch merging in a second language.
- **One thread for all handles.** It keeps a heap of renewal and deadline timers, and passes each `BatchRenew` to a pool of threads, so a silent node cannot delay a
  loss signal. Renewal times are rounded down to a sixteenth of the TTL, so that leases share batches. Callbacks run on another thread.
- **A handle reads both clocks on each query.** A flag that a thread sets would still say "held" right after a pause. The timer thread
  wakes at least every 50 ms, because Python's timed waits do not count a suspend.
- **An unknown outcome persists.** A later `OVERLOADED` or `PERMISSION_DENIED` describes only its own attempt. gRPC has one status code for "no
  connection" and "connection lost", so the client recognizes the first by its text. If that text changes, the result is "unknown", which is safe.
- **Background renewals are outside the retry budget.** Otherwise failing reads could exhaust it and cost the process its leases.
- **Generated code from protoc 3.21.** The same files passed the tests on grpcio 1.51 with protobuf 4.21, and on grpcio 1.71 with protobuf 5.29.

## Cost

`python/benchmark.py` against `epochkv dev` on loopback, Python 3.11, grpcio 1.71, 3,000 sequential calls, two runs. The 32-core host had a load average of 33,
so the absolute figures are high and noisy.

| Call | p50, µs | p99, µs | Client CPU, µs |
|---|---|---|---|
| Get with grpcio alone, no timeout or decoding | 992, 977 | 1,612, 2,379 | 632, 621 |
| `get` | 1,152, 1,047 | 1,786, 1,699 | 761, 685 |
| One renewal (`set_value`) | 2,024, 1,447 | 13,840, 9,487 | 934, 662 |

10,000 leases with a TTL of 10 s all stayed held, on 18.4% and 13.9% of a core. At the scheduled 4,000 renewals a second, that is 46 and 35 µs each,
a twentieth of a single call's cost.

## What the tests found

- A table of every call against a revoked lease showed four answers that left the handle valid. Three are fixed: a list without the key, an
  observer's first "no leader", and a transaction that wrote the key without a token. An absence has no version, so it ends only a handle that existed before the
  call was sent. The fourth, a transaction's `LEASE_HELD`, names no token, and [needs a read](bugs/python-handle-ignores-loss.md).
- Eight faults were planted by hand, one at a time. Tests failed at once without the idempotency key, the persistent unknown outcome, the budget, the pushback, the larger of the two clocks,
  and the count from the send.
- Wrong guess: that the paused-node test covered keepalive pings. It passed without them. The probable cause is that gRPC shares one connection
  among a process's clients, and sends bandwidth pings on a busy one. `test_idle_watch_leaves_paused_endpoint` fails without keepalive, and also with gRPC's
  default `max_pings_without_data`, which was the eighth fault.

## Gaps

- gRPC responses carry no cluster ID, so only TLS keeps a client in its cluster.
- grpcio has no type annotations, so mypy does not check the calls into it.
