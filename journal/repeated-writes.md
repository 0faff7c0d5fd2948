# Repeated writes that have no identity

## Problem

A service mesh repeats a call whose answer is lost. Acquisitions, releases and swaps need no permit, so the second copy failed, and its caller was told that the write had not applied.
[Two callers' equal writes](write-permits.md#a-repeated-conditional-write) have the same bytes, so a node can only require an identity, or answer "unknown".

## Options

The memory and the time are those of conditional renewals in the evaluator and one store: 200,000 writes of 1,000 leases, three runs on a busy machine.

| | Release 0.4.0 | [Require an identity](repeated-writes/require-identity.patch) | Keep the content (chosen) |
|---|---|---|---|
| Memory for each write | 24 B for 27 s | 70 B, and about 110 B with its record's overhead, for 11 minutes | 48 B for 27 s |
| At 120,000 such renewals a second, for each of the three copies | 78 MB | 8.7 GB | 156 MB |
| Time for each write | 0.6 to 0.9 µs | 6.3 to 6.9 µs | 1.2 to 1.4 µs |
| Log | 125 B | 182 B | 143 B |
| Programs of 0.4.0 | | Each swap and release gets 428. | Only the loser among equal writes gets "unknown". |
| Covers acquisitions, which must work without a permit | No | No | Yes |
| Covers a repetition for | | 10 minutes | 20 s |

A renewal without a value or a condition costs nothing more in either design, because its repetition succeeds.

On a contended key, gRPC callers read a counter and swapped it, for 1 s, three times each:

| Callers | With permits | Without, and distinct values | Without, and equal values |
|---|---|---|---|
| 1 | 578 to 778 successes | 644 to 791 | 668 to 791 |
| 8 | 294 to 324 | 577 to 701 | 606 to 766 |
| 32 | 154 to 229 | 384 to 571 | 411 to 576 |
| The losers get | A false condition, or 428 | A false condition | "Unknown", all of them |

The last column is the price: a counter over `POST` or gRPC now needs an idempotency key or a permit to stay exact.

## Design

The success stores a second outcome, whose identity is the hash of its content. Outcomes already survive failovers, snapshots and splits, and a failover is when proxies repeat. A failure searches them as
a retry does, and builds the index only once its scans have paid for that. A version has one outcome, so the write takes two versions, and a partition's cap on outcomes is reached at half the rate.

The mark is a bit of `sequence`, which owners of 0.4.0 ignore. They reject an unknown field, and a restarted gateway does not know their release.

| Rejected on paper | Why |
|---|---|
| Put a part of the content's hash into the request ID's 56 bits | It costs no memory. But 16 bits collide among the keys of one tag, and 28 bits make a false replay likely within 100,000 retries of a busy lock. |
| The owner's memory, or the watch history | A failover loses the first, and other keys displace the second. |
| "Unknown" whenever the condition's version is older than the oldest outcome | It alone covers any delay. But then a swap of a quiet key, or a try of a long-held lock, never has a definite failure. |
| Count every equal acquisition of the last 20 s | A worker that had just held a lock would get "unknown" for each try. An ended lease has no effect left, so only a lasting one counts. |

nginx repeats a `DELETE` after 60 s by default. So a `DELETE` that shows a proxy and has lost its token is always unknown.

## The audit

The upgrade test's recorder writes without permits, and two of its callers sometimes delete one version. The loser's "unknown" failed the rule `failed-request` in one of three runs.
The checker now accepts that answer only with its own message, and only if the record has an equal call of the last 30 s that may have applied. The test's workload is unchanged.
