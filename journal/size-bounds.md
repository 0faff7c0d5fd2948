# Bounds on entries, responses and the time of a call

## The problem

Each feature of 0.4.0 bounded a count or an estimate, and no exit enforced a size. `Copy.Propose` took any entry, and `queueResponse` panicked above 5 MiB.
So one wrong estimate [crashed each owner in turn](bugs/mass-expiry-crashes-owners.md), or [stopped a partition](bugs/mass-expiry-stops-partition.md) for all tenants.
The property tests had values of at most 100 bytes, and the simulator had no limit on frames.

`TestEntriesAndResponsesStayBoundedAtTheLimits`, copied unchanged into the tree of release 0.4.0 (`403bccfe`), fails there in 15 of its 37 cases, in every step but `values`.
It reports entries of up to 26.7 MB and responses of up to 34.6 MB.

## The bounds

| Product | Where it stops | Largest size | What resumes it |
|---|---|---|---|
| Entry of expiries | At 1 MiB, after the present expiry | About 5 MiB, or 12 MiB with the lease of a namespace | The next entry |
| Handoffs of one request | After the first grant of each key, at 256 KiB for all keys | The 4 MiB that a transaction may write, their links, and one further value | The first grant's renewal |
| Step of a sweep | At the size of the maintenance entry, by the names that it removes | That size and one key | The next step |
| Native write | By its validation | Under 16 MiB with its outcome and its handoffs | |
| Write of a namespace | Its effects are measured, and discarded above 40 MiB | 45 MiB with its outcome | Nothing: it gets `TOO_LARGE` |
| Result of a namespace's call | At 1 MiB and one value. Only two remainders name a stored key. | 4.5 MiB for what etcd's API accepts | The remainders |
| Events of one version | By the first and the fourth row | 4 MiB and their encoding | |
| Work of a namespace's call | 4,096 visits for ranges, in which 4 KiB of a value and a skipped record count as one; 64 MiB of compared values; 65,536 skipped records for comparisons and deletions | | The remainders, or a rejection |

The sizes of the first five rows are estimates from the encodings. `TestEntriesAndResponsesStayBoundedAtTheLimits` asserts 14, 16 and 48 MiB, and 5 MiB for a response.
A member of 0.4.0 accepts 64 MiB, so a rolling upgrade can carry each.

At the exits, an oversized response becomes `TOO_LARGE` for a read and `IN_DOUBT` for a write. An oversized update of a stream is dropped, and the client finds a gap in the sequence.
Session checks count toward the size of their message.

## Options

| Question | Options | Choice |
|---|---|---|
| How to bound a namespace's write | Estimate it in the plan; measure and discard | Discard. An estimate needs a factor for each of up to seven records of a change, and is the mistake that caused these bugs. Discarding rebuilds the pending records, which only a rejection pays for. |
| The size of an entry of expiries | 256 KiB; 1 MiB; 4 MiB | 1 MiB, on paper. It holds the 16,384 small expiries of a backlog, so `TestSteadyExpiriesStarveNoLeaseAndBuildNoBacklog` is unaffected, and a watch reads it in one page. |
| An entry above 64 MiB in a log of 0.4.0 | Truncate the log before it, since it cannot have committed; send it in parts; raise the limit | Raise the limit to the 1 GiB of a log record. A truncation changes what a sealed copy has reported, and parts need a protocol. The reader's buffer grows only with the bytes that arrive. |
| A version of 0.4.0 with over 5 MiB of events | Divide it; `HISTORY_LOST` | `HISTORY_LOST`. A cursor is a version, so a client cannot continue within one. Watches of other keys are unaffected. |
| Checking an entry in `Copy.Propose` | Fail the call there | Not done: the evaluator has the entry in its tail by then, so the check is in the evaluator. |

## A wrong guess

The first replacement for an oversized response to a write was `OUTCOME_EXPIRED`, which reads as "unknown". After a first attempt it means "applied nothing, start again",
so a client would have applied the write twice. The evaluator now rejects such a write before it applies, and the exit answers `IN_DOUBT`.

## Measurements

All servers and clients shared four cores of a busy machine. Each row is one run.

| Trigger | Result |
|---|---|
| A session of 128,000 keys of 1,000 bytes ends beside insertions | The watch had all events, and no node exited |
| 3,000 locks expire whose waiters have 400 KiB | No put failed. The first 69 were granted when the run ended, so it shows little more than the run with 300. |
| A session of 9,000 locks ends, each with 64 readers of 4 KiB | No gap of 1 s between writes |
| 2,000 leases of a namespace with 1,000 keys each expire | Done after 47 s. A put took at most 0.15 s, and another partition's renewal 0.07 s. Nodes of 1.2 GiB grew by 83 MiB. |
| A transaction releases 128 locks, each with six readers of 1 MB | Applied, with no gap of 1 s |
| 0.4.0 has written an entry of 238 MB, and all processes restart with the new binary | The first write succeeded after 2.9 s, with that entry applied |
| The same with 156 MB, and one process at a time | The partition served when the last had restarted |

## Panics that remain

These guard a node's own invariants. A client's sizes or counts come near the following.

| Panic | Limit | Why a client does not reach it |
|---|---|---|
| `wal.Log`: a record above 1 GiB | The largest entry, and a message of entries | An entry has at most 48 MiB, and a message ends at 4 MiB and one append. A member's frame cannot exceed the limit either. |
| `snapshot.Writer`: a chunk above 4 GiB | A chunk and one item | An item is a record or an outcome, of at most 5 MiB. |
| `datagram`: a ticket above `MaxTicketBytes` | The claims of a certificate | A node issues no larger one, and a client ignores it. |
| `mvcc`: a missing change, or an invalid stored message | | Only the evaluator writes those records. `FuzzNamespaceAcceptsAnyCall` covers it. |
| `kv`: an invalid stored record | The name's length has 2 bytes | A name has at most a key, a tag and 9 bytes. |
| The runtime: a stack above 1 GB | The nesting of a namespace's call | It is [checked before decoding](bugs/etcd-transaction-stalls-owner.md). |
| The runtime: out of memory | | Quotas and limits bound it, except as below. |

## What is still not bounded

- A repeated transaction with an idempotency key restarts the TTLs of up to 128 leases, and copies them to the tail. If renewals have enlarged their values, that is up to 128 MiB
  until the entry commits. Further ones get `OVERLOADED` meanwhile, and the entry has only the keys.
- A session's owner keeps 16 bytes for each question of the last 20 to 40 s.
- The results of a transaction that writes reach a gateway without a reservation. They are in its entry, so the limits on uncommitted bytes pace them.
