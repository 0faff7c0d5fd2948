# A withdrawal released a lock that its caller held

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

HAProxy, set to retry, repeated a Python `lock` from a paused node on another. The caller got the lock. The first node resumed and released it, and two handles were held for 3.8 s.

## Cause

Both calls had one [waiter's name](python-waiters-of-dead-node-stall-lock.md), and so one ticket. A node withdraws the ticket of a call that has ended.

## Fix

A call first claims its name at the owner. Any other call with that name fails as unknown, and withdraws nothing. A claim lasts 10 minutes, so a ticket that precedes it fails the call too.

A withdrawal now finds its ticket with RESOLVE. Its earlier lookup was a LOCK_ENQUEUE, which owners up to 0.2.0 executed.

## Test

`TestRepetitionOfANamedWaiterNeitherSharesNorEndsItsGrant`

## Cost

Each named `Lock`, and so each Python `lock`, has two more round trips to the owner, and stores a second outcome.
