# The lock queue

## Problem

A lock must change hands in first-come order, across failovers and splits, at a cost that does not depend on the number of
waiters. The owner evaluates against entries that have not committed, so the queue has to work with those too.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| A queue in the owner's memory | A failover loses the order. |
| A list in the lease's record | Each enqueue and handoff rewrites all waiters. |
| A key for each waiter, found by a range scan | Needs an ordered view of pending entries. |
| Consecutive ticket numbers, with a first and a last | Cancelled tickets leave gaps, which one handoff must skip without bound. |
| A doubly linked list of hidden records | Several small effects for each handoff. |

## Choice

The linked list. Every step is a point lookup, which the table of pending writes already answers. A ticket is the version of
its enqueue, so it never repeats. Each ticket has two records: the waiter, with its value and TTL, and the link. With one
record, removing a neighbor would copy the value and restart a dead waiter's TTL.

The entry that ends a lease also grants it, so no third party can take the lock in between, and a handoff is one commit. The
removal of a waiter's record wakes that ticket's `LOCK_WAIT` and no other.

A handoff and an enqueue together, evaluated and applied (`BenchmarkLockHandoff`, on the machine in
[record-layout.md](record-layout.md)):

| Waiters | 10 | 1,000 | 100,000 |
|---|---|---|---|
| Time | 8.3 µs | 8.7 µs | 12.9 µs |

## Expired waiters

A handoff removes the expired waiters before the first live one. Merely skipping them would leave a free lock with a queue,
and a new owner, whose clock differs, could find one of them alive and never grant to it. The removals of one entry are
bounded by 1 MiB. Beyond that the lease [stays until the rest are dropped](bugs/lock-goes-to-expired-waiter.md).

## Two versions in one handoff

In 0.1.0 the release and the grant shared their entry's version. That broke the promise that a key never gets a version twice,
and a watcher that skips versions it has seen missed the new holder. No check found it, because the model in `internal/node/kv`, the
history checker and the audit each had an exception for it: they followed the protocol's description, not the promise.

| Option | Drawback |
|---|---|
| Two ordinary entries | A failover can keep only the first. That leaves a free key with a queue, which every acquisition and each new owner must then detect. An owner of 0.1.0 would not, and its waiters would refresh for ever. Not built. |
| An effect that raises the version offset by 1 within the entry | A new entry form, so handoffs keep one version until the cluster version is 2 |

The second was chosen: it costs one byte, and the handoff stays atomic. A version is still the index plus an offset that the
log determines, and the Spin models have no key versions, so none changed. An outcome is identified by its version, so the grants
come last in an entry, after the request's writes and its outcome. An acquisition that expires its predecessor raises the version
between the two. The exceptions are gone from the checkers, and the simulator's fifth run catches the old behavior.

With the new effect in its log, a node that was started with 0.1.0 exited with "effect 1 of kind 6: unknown kind", and not with a
rejection that names the versions. The upgrade test found that. A node's log is now format 2 from cluster version 2 on.

## Waiters that have exited

A waiter's ticket lasts as long as its lease would, so a killed waiter with a TTL of an hour was granted the lock for an hour.
The scenarios for stopped waiters used a TTL of 1 s, where nobody notices. Short ticket TTLs would have cost every waiter more refreshes, and
broken released clients. Instead, a grant expires after 4 s unless it is renewed. That is safe because a waiter holds only from its
first renewal. It needs no new state: such a record has a ticket below its token, and a version equal to its token. Deadlines are
not replicated, so a copy of 0.1.0 merely waits longer.

The 4 s are reasoned, not tuned: a waiter needs up to one long poll of 2 s to notice a silent owner, and then a route. A live
waiter that misses them joins at the back, and each exited waiter in a row costs another 4 s. The gateway used to renew a grant
for its caller, which would have defeated the timeout; it now leaves that renewal to the caller.
