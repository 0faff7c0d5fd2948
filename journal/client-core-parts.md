# Dividing the client's core

## Problem

`clientcore.Session` had 165 methods in 34 files, over one shared state. A `peer` held fields of connections, polls, throttles and leases,
and the attempt code tested for `WATCH`, `SUBSCRIBE` and `ROUTES`. Four redesigns come next: credits, pings with a route subscription, push streams
and host sessions. Each would have edited `attempt.go`, `call.go` and `peer.go`. The name was also needed for host sessions.

The division had to leave behavior unchanged, and cost no CPU time.

## Design

Nine packages with one-way imports, which [the manual](../docs/internals/client.md#parts) lists. `Core` only connects them.

| Redesign | Replaces | Its seam |
|---|---|---|
| Credits, one queue for each owner | `flow` | The methods of `Control` and `Entry`; it acts through `flow.Call`, and tells the pool of pauses through `pool.Load` |
| Pings, route subscription, parallel dials | `pool`, `routes` | The methods of `Router`; it acts through `routes.Calls` and `routes.Waiters` |
| Push streams | `watches` | `calls.Caller`, and a `calls.Behavior` for each operation |
| Host sessions, lock types | `leases` | `calls.Caller` and `calls.Observer` |

Three cycles had to be cut.

- **A route held its calls, and a call its route.** `calls` now allocates each `Route` inside its own `partition`, so both share cache lines, and
  the router sees the calls only as `Waiters`.
- **A peer held every layer's state.** It now has one opaque slot for each layer. A table in each layer, indexed by the peer's number, was
  rejected on paper: a handler can close the client in the middle of a response, and an old peer would then alias a new one.
- **Timeouts depend on pauses, and throttles on timeouts.** The pool reads pauses through `Load`, which flow control implements.

The special cases became data: `Behavior` says whether an operation is answered locally, resumes from a version, or answers periodically.
A proxy's memory accounting is now in `watches` alone. It is interleaved with the polls that push streams will delete, so it was not moved further out.

The cost is 8,100 lines in place of 6,700: imports, comments on exported names, adapters, and the aliases of `clientcore`.
The largest types now have 70 methods (`Engine`) and 66 (`Router`). `pool` exports many fields of a `Peer` to `routes`. Both are replaced together, so that seam was left wide.

## Behavior

655 simulator runs (300 seeds of `random`, 40 each of three variants, and up to 3 of every other scenario) have the same trace hash and the same
counters before and after. The hash covers every message that a server receives, and its time. For that, the order of random draws and of timer updates had to stay.

## Cost

All runs alternated, on three cores of a machine with a load average of 28 to 55. So the spread is wide, and the low quantiles say most.

`BenchmarkRenewal` measures the core alone. These are ns for each call, of 41 runs each. No variant allocates.

| Series | Variant | Lowest | 5th | 11th | Median | Highest |
|---|---|---|---|---|---|---|
| 1 | Before | 133 | 139 | 141 | 150 | 354 |
| 1 | Plain division | 144 | 150 | 152 | 166 | 387 |
| 1 | **With inlined checks** | 130 | 135 | 138 | 150 | 384 |
| 2 | Before | 140 | 156 | 213 | 262 | 321 |
| 2 | **With inlined checks** | 136 | 146 | 183 | 267 | 419 |
| 2 | With Go interfaces too | 149 | 174 | 203 | 272 | 773 |
| 3 | Before | 178 | 212 | 253 | 272 | 387 |
| 3 | **With inlined checks** | 170 | 217 | 249 | 270 | 303 |
| 3 | With Go interfaces too | 227 | 238 | 258 | 279 | 456 |

**The plain division cost 8%,** with a flat profile: it added calls. They were won back by testing the common case before a call, for barriers, shared
reads, replicas and a healthy owner, and by passing the time down. Those changes were measured only together.

**Go interfaces from `calls` to `Router` and `Control` lost.** They cost 13 ns or more at the lowest quantile, and 2 to 3% at the median, because a call crosses
them about 15 times. So `calls` uses the concrete types, and a redesign replaces a package behind its exported methods. The [patch](client-core-parts/interfaces.patch) lists those
25 and 10 methods, and suits a comparison of two designs in one binary.

With sockets, allocations are equal. Times are medians and ranges.

| Measurement | Runs | Before | After |
|---|---|---|---|
| `BenchmarkUnbatchedRenewal`, µs | 5 | 31.4 (28.7 to 33.2) | 30.6 (29.4 to 37.0) |
| `BenchmarkConcurrentGets`, 256 goroutines, µs | 5 | 3.64 (3.12 to 3.72) | 3.32 (3.24 to 3.50) |
| `BenchmarkPipelinedRenewals`, group of 1, µs | 5 | 2.15 (1.86 to 2.19) | 2.25 (2.16 to 3.36) |
| The same, repeated because it looked slower | 15 | 1.65 (1.22 to 2.30) | 1.76 (0.95 to 2.23) |
| `BenchmarkPipelinedRenewals`, group of 128, µs | 15 | 1.24 (0.96 to 1.92) | 1.26 (0.96 to 1.89) |
| `epochkv bench`, generator's µs of CPU time for each operation, `-pgo=off` | 5 | 33.9 (33.1 to 34.7) | 34.7 (32.8 to 35.6) |
| The same with `default.pgo` | 5 | 36.2 (34.8 to 37.5) | 36.6 (35.5 to 37.4) |

The command was `bench --profile fleet --leases 6000 --rate 10000 --duration 5s` against `dev`. It had no wrong answer, and 0.66 to 0.78 allocations for each operation in both.
The ranges overlap everywhere, but five of the seven medians are 1 to 7% higher, so a cost of about 2% is not excluded. `default.pgo` still names the old functions, and should be recorded again.
