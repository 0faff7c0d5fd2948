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
bounded by 1 MiB. Beyond that the next waiter is granted even if it has expired, which costs one TTL but is safe, because a
waiter holds only after a successful renewal.
