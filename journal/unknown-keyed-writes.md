# Ordering an unknown write that has an idempotency key

## Problem

The Go client resolved an unknown write before its next call on that key, unless the write had an idempotency key. A delayed attempt of such a
write could therefore overwrite the client's next write. This was found by reading `fail`, and then reproduced in the simulator: hold back
the only attempt of a keyed put, cancel it, write the key again, and deliver the attempt.

The exemption had a reason. `RESOLVE` with an idempotency key stores `NEVER_APPLIED` for good, whereas the documented way to settle such a
write is to repeat it, from any process, and the repetition should apply it.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Repeat the write in the background | It needs no change on servers. But the client would send a cancelled write, possibly minutes later, over other clients' writes. |
| Resolve the call's request ID, which keyed attempts then check | Those outcomes last 20 s, and a keyed attempt is valid for 10 minutes. It would need a second seen version, and owners of 0.3.0 would ignore it silently. |
| The same, with a retained record for each request ID | A further lookup for every keyed write, and owners of 0.3.0 would still ignore it. |
| `RESOLVE` the idempotency key at once | With an owner of 0.3.0, the usual immediate repetition would get `NEVER_APPLIED` whenever the first call had not applied. |
| Resolve on demand, with a provisional outcome | Chosen |

## Design

**The client resolves only when it must.** It remembers the unknown write under its keys. A repetition passes, and its outcome settles the
entry, because late attempts replay that outcome. Any other write of those keys first waits for a `RESOLVE`. After 10 minutes the client resolves
it anyway, which bounds its memory. Reads do not wait: a repetition may apply the write later in any case.

**The owner's `NEVER_APPLIED` is provisional** if the `RESOLVE` has a request ID. Like a stored `QUOTA_EXCEEDED`, it holds only for attempts whose
seen version is below that of the record. Those get `OUTCOME_EXPIRED` with `is_seen_version_stale`, on which clients since 0.3.0 take a new seen
version unless they are in doubt themselves. So another process's repetition needs no new code. A `RESOLVE` without a request ID, by which the gateway withdraws a
named waiter, stays final.

**Below cluster version 4 every outcome is final.** An owner of 0.3.0 would tell a repetition "never applied", and after a failover a new owner could
apply that repetition's delayed attempt. So in a mixed cluster, a repetition after an intervening write gets `ErrNeverApplied`. That is true, and safe.

## Exempt

- **A renewal without a value** replaces no data. It also must not wait: a node that has used up its quota's reserve rejects the `RESOLVE` until
  room returns, and that may delay writes of the key but not end its lease.
- **A waiter with an idempotency key** is documented to stay in the queue, and can be shared by several callers.
- **`TryDo` and `TryStart`** carry the writes of a gateway's many callers. One caller's write must not end another's call, and their order needs a proof from the caller.

## Tests

The simulator's scenario `unknown-keyed-write`, `keyed_writes_test.go` and `keyed_resolution_test.go`. The scenario fails without either half of the change.

`TestDelayedWriteWithAnIdempotencyKeyOverwritesNoLaterWrite` delays the attempt in a TCP proxy, and repeats the write from a client with an older seen version.
Run once against processes of 0.3.0, the delayed attempt got `NEVER_APPLIED`, the next write stayed, and the repetition got `ErrNeverApplied`.
