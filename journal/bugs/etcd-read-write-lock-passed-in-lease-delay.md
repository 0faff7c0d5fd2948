# etcd's `RWMutex` had two write holders during a lease delay

## Found by

An independent test, by a model, on real processes.

## Symptom

After an accepted loss whose surviving copy lacked the keys of the holder and the waiter, the waiter's `Lock` returned at once. Both held the lock for 28 s.

## Cause

The loss compacts the waiter's watch, so it reads the queue again. A lease delay held back only reads by create revision, and this recipe sorts and filters by mod revision.

## Fix

`convertRange` marks each range that sorts or filters by either revision. The cost: other programs' reads of that form time out during a lease delay too. A recipe that sorts the keys in the client cannot be recognized.

## Test

`TestRangeByRevisionIsMarkedForTheLeaseDelay` fails without the fix. It had expected no mark for a sort by mod revision.
