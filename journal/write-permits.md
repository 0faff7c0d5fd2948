# Write permits

## The problem

Release 0.3.0 had five open bugs in which an HTTP or gRPC write applied twice, or overwrote its caller's later write. Each had a failing test.
The gateway tried to see a cancellation in transit, with [probes](abandoned-writes.md): injected HTTP/2 pings, early bytes of the status line, and TCP's
counters. That narrowed the window, caused three regressions, and could do nothing behind a proxy.

A delayed or repeated request has the same bytes as a new one. A node must apply both or reject both, so the request itself has to carry the proof.

## The rule

A write that can overwrite carries a version that its partition had committed before the write began, and a request ID. The owner returns the stored outcome,
or applies the write only if none of its keys has been written since that version. A live caller repeats a rejected write with a new permit. An abandoned
write has nobody to do that. [The manual](../docs/internals/gateway.md) has the details.

## Options

Only the chosen design was built, apart from Python's first version below. The others were rejected by argument, so there is no patch.

### The proof

| Option | Why not |
|---|---|
| A permit that expires | A caller can give up and write again while its first permit is valid. It also needs a clock. |
| A writer ID with a sequence number | Two runs of curl share none. |
| Apply a write unless one with a newer permit has applied | It has no contention, but two writes with one permit have no order, and a caller may use an older permit for its later write. |
| A redirect that adds the permit | `curl -f` takes a 3xx for success, and would lose the write. |
| The nonce alone as the request ID | A second write with the same permit would be `INVALID`. With a hash of the write in the ID, the two are simply ordered. |

### Knowing that a key has not been written

A record's version answers that for most writes. Removals, and writes that change nothing, leave none.

| Option | Why not |
|---|---|
| A replicated tombstone, kept like an outcome | Each delete, release and expiry would hold memory for 11 minutes, and deletes would make no room under a quota. A failed write has no entry to carry one. |
| The watch history | Other keys' writes displace its 1 MiB within seconds, and it lacks failed writes. |
| A fixed array of versions, indexed by hash | Every write pays for it, and at 10,000 writes a second and 4,096 slots, a fifth of the writes with a round trip of 100 ms would conflict falsely. |
| **Marks in the owner's memory, with a floor** | Chosen. It needs no format change, and a successful put or renewal adds no mark. |

Unreplicated marks are correct across a failover, a snapshot and a restart by construction: the new owner's floor rejects every earlier permit. The price is one
rejection for each permit that is outstanding at an epoch change. Callers need that loop for contention anyway. Replicating the marks would hide it, with a new effect
and a new snapshot item.

## What the design had missed

- **A failed native write has no entry, so no version separates it from earlier permits.** Its mark takes the *next* version. A fresh permit can then be stale
  too, so that rejection appends an empty entry. The model's `MUTANT_MARK_AT_CURRENT_VERSION` shows the alternative.
- **The split of a provisional epoch appends no entry either.** The children inherit the version of the parent's last mark.
- **Marking every failure would starve a lock's holder,** because its candidates fail all the time. `LEASE_HELD` and `LEASE_LOST` mark nothing.
- **With marks for failed conditions, N racers for `if_absent` would need N rounds to learn that they have lost.** A write that is certain to fail gets its failure, even with a stale permit.
- **A holder's plain renewals change the version.** A writer whose round trip exceeds their interval would never succeed. Storing the last other write in each
  record would cost memory for all leases, so the owner tracks only a lease on which it has rejected a write.
- **A permit must name its routing hash and its cluster.** Another partition's higher version would pass the check and prove nothing.
- **A permit whose outcome may have been dropped is "unknown", not "stale".** Otherwise a caller would repeat a write that has applied.
- **The first bulk permit only read each partition's version.** A delayed put of an absent key could then survive its caller's later `DeletePrefix`. The permit now marks the prefix.

## A contended key

`bench/contention`: closed-loop gRPC puts of one key, each with the permit of the previous answer. Three nodes, the controller and the writers shared three cores of a
busy machine, with data on tmpfs. The ranges are of three alternating runs of 1.5 s.

| Writers | Permit: writes/s | Attempts for each | p99, ms | Unordered with a permit: writes/s | Unordered: writes/s |
|---|---|---|---|---|---|
| 1 | 814 to 1,103 | 1.0 | 2.4 to 3.8 | 759 to 1,043 | 836 to 1,296 |
| 2 | 708 to 1,186 | 1.9 | 10 to 20 | 1,319 to 2,171 | 1,816 to 2,014 |
| 8 | 746 to 772 | 6.9 | 69 to 81 | 4,440 to 5,458 | 6,525 to 7,360 |
| 32 | 343 to 435 | 24 to 25 | 397 to 509 | 8,612 to 11,434 | 10,824 to 15,301 |

One writer pays little. Under contention, permits behave like compare-and-swap: one write wins each round trip, and the rejections slow the rest.
The longest wait was 0.94 s. A writer whose round trip exceeds the interval of the others' writes never wins.

### Python

The first version repeated every rejected write with the new permit. That turned a working program into one that can time out, so now only the first attempt is ordered.
After a rejection, the write is unordered but still applies once. If it ends as unknown, `ResolveWrite` precedes the client's next write of that tag.

| Threads that put one key | 0.3.0's package: writes/s | Always ordered (one run) | Unordered after a rejection |
|---|---|---|---|
| 1 | 285 to 481 | 445 | 274 to 402 |
| 8 | 725 to 1,249 | 281 | 474 to 589 |
| 32 | 804 to 1,140 | 117, with a p99 of 1.2 s | 474 to 555, with a p99 of 0.14 s |

A contended put now takes three round trips instead of two. The always-ordered loop is still in `_write.py`, for writes with the caller's own idempotency key.

## Costs

- A write with a permit stores an outcome for 11 minutes, as any idempotency key does. The 27 s outcomes of request IDs are far smaller, but then a permit's repetition would be
  unknown after 20 s. Frequent renewals should use `if_version`, as the load generator now does.
- A caller that has no permit from an earlier answer pays a second round trip. In one run of `bench/features interfaces`, a gRPC put took 1.65 ms, against 0.80 ms for an acquisition.
- Each removal, and each write that finds no key or fails its condition, inserts into a map on the owner. This was not measured.

## The upgrade

The check needs no new format, so an upgraded owner makes it at cluster version 3. An owner of 0.3.0 rejects the new field, and the gateway answers `UNAVAILABLE`.
Translating a permit to `if_version` or `if_absent` for such an owner would let a late creation follow a delete.

**The Python package of 0.3.0 cannot be made safe by a server.** All its attempts have the same bytes, and it takes a rejection as final, so it cannot repeat a write with a newer
version. Checking its order would fail its writes at every conflict and failover. Remembering a rejection, and accepting the next attempt, fails when the network holds two attempts.
So its writes apply at most once and have no order, and the probes that covered most of its cases are gone. That is an open issue, whose remedy is the new package.

A rolling upgrade of three controller members and three nodes ran under nine clients of that package: contended puts, deletes, locks with values, fenced transactions
and bulk removals. None of 7,099 rounds failed. A raw caller with permits got 503 from old owners 264 times, and 200 otherwise.

## A repeated conditional write

A `POST` or gRPC write with `if_version` needs no permit, since it can neither apply twice nor overwrite a later write. But if a proxy repeats it and returns the second answer,
the caller gets `CONDITION_FAILED` for a write that has applied.

No answer of a node can be right for such a request. Two callers who both replace version 7 by the value `2` send the same bytes as one caller and a repeating proxy.
The second request must succeed in one history, and fail in the other. So a node can only say "unknown" in both, or reject the first request too.

| Option | Result |
|---|---|
| [Answer "unknown" if the key has the write's value](write-permits/equal-value-is-unknown.patch) | Built. It passes the known issue's test. But the false condition returns once another write precedes the repetition, and the loser of two increments of a counter no longer learns that it has lost. The patch has a failing test for each. |
| Answer "unknown" for every false condition without a key | Not built. It is correct, and ends compare-and-swap for every caller that has no such proxy. |
| Require a key or a permit, as for `PUT` and `DELETE` | Not built. It is correct, but rejects the conditional renewals of every gRPC program of 0.3.0, and stores an outcome for 11 minutes for each renewal. |

HTTP forbids a proxy to repeat a `POST` on its own, and gRPC's own retries are marked and get "unknown". So the case needs a proxy that is configured to repeat, and its remedy is the key.

## Checks

- `spec/permit.pml` has no violation in 30.7 million states, and each of its seven mutants has a counterexample.
- `TestOrderedWriteAppliesOnceAndOverwritesNoLaterWrite` delivers writes at random later steps, across owners, snapshots, splits, jumps and expiries.
- The simulator's `permits` scenario passed seeds 1 to 300, and kills four mutants of the check. All four "survived" at first, because the mutation runner did not classify its messages.
  The one that gives a new owner no floor then still survived: four busy callers rewrote their keys before a late write arrived. With 48 callers that pause, 6 of 12 seeds kill it.
