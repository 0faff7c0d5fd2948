# A lock goes to an expired waiter

## Found by

The project's own journal. A review by a model reproduced it.

## Symptom

With a key of 4,000 bytes and 600 expired waiters, a release granted the lock to the 66th. A live caller waited 4 s for it.

## Cause

A handoff dropped at most 1 MiB of expired waiters, and then granted to the next one whatever its deadline.

## Fix

Before a request or an expiry ends a lease, the owner counts the expired waiters at the head of its queue. If they are too many, the entry
only drops 1 MiB of them. The request gets `OVERLOADED` with no stored outcome, and the expiry continues in the next entry.

## Test

`TestLockSkipsAnyNumberOfExpiredWaiters`.

## Cost

One lookup for each delete and acquisition. One retry for each 1 MiB of expired waiters.
