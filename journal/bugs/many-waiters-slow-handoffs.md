# A lock with 100,000 waiters changes hands slowly

## Found by

An independent test of the limits, by a model.

## Symptom

Ten Go clients and a cluster shared five cores, of which two were busy. With 10,000 waiters, the lock changed hands 200 to 470 times a second. With 100,000, it was 7 to 300. No two holders overlapped.

## Cause

Probably the waiters' own load: 50,000 `LOCK_WAIT` and 20,000 `LOCK_REFRESH` a second, all for one shard. The clients used a whole core, and so did the busiest node.
We looked for a cost for each handoff that grows with the queue, and found none: the owner wakes one ticket, and the clients' profile has no scan. The node was not profiled.

## Fix

None, and none was tried. Longer polls for waiters far from the head would need the queue position in the protocol, and the poll also bounds the time to notice a silent owner.

## Test

None. It is a [known issue](../../docs/known-issues.md#a-lock-with-100000-waiters-changes-hands-slowly).
