# Storing the outcomes of writes

## Problem

A retry must return the first outcome, also after a failover, move or split. At 120,000 renewals a second and 20 s of
retention a node holds 2.4 million outcomes, and almost none is ever read. Timings are from the machine in
[record-layout.md](record-layout.md).

## Options

| Option | Cost |
|---|---|
| A hash table of all outcomes | An insertion and a removal for each write on each copy, each a likely cache miss (364 ns). Not built. |
| One outcome for each client | Needs one write in flight for each client and partition, and client expiry. Not built. |
| A queue in version order, searched by retries | 24 bytes and one sequential store for each write: 58 MB |

## Choice

The queue. An outcome is a 56-bit hash of the request ID, a byte of status and flags, the routing hash (which a split needs,
and which must match too) and the version. Failures and transactions also keep their marshaled response.

- **A first attempt** can be preceded only by a retry or a `RESOLVE` that overtook it. Only their outcomes go in a hash
  index, which is normally empty.
- **A retry** searches backward to its `seen_version`. Over 37,500 outcomes (5 s of one of 16 partitions) that takes 74 to
  82 µs, so a reconnection of all clients with 600,000 retried renewals would cost about 45 CPU-seconds.
- **The search is therefore bounded from above too.** A single-key first attempt stores an outcome only if it wrote its
  key, so the outcome cannot be newer than the key's version. The search then takes 130 ns in the same benchmark
  (`BenchmarkRetrySearch`). Transactions, lock operations, `RESOLVE` and absent keys search the whole range, until
  [the searches index it](bugs/retries-scan-all-outcomes.md).

## Eviction

Eviction is an effect in the log, so that all copies agree. It names the version of the newest evicted outcome, which
becomes the eviction point. Two simpler rules are wrong:

- If each copy took the newest outcome that *it* evicted, a child that split early would differ from one that split late.
- If the point were the current version, an eviction would refuse clients that have seen every evicted outcome.

Ages are one mark a second on every copy, so a failover does not restart the retention.

A `seen_version` above the partition's version would hide an outcome from the search. It gets `OUTCOME_EXPIRED` and not
`INVALID`, because a client takes `INVALID` to mean that the write was not applied.

## Idempotency keys

Their outcomes last 30 times as long, so they are hidden records with a TTL. That reuses lookup,
expiry, snapshots and splits. The record belongs to the routing key, since no other scope survives a split.
