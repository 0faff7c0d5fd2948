# After a restore, an ended etcd lease acquired its lock again

## Found by

An independent test, by a model, on real processes.

## Symptom

A held a lock in the backup, and B replaced it afterwards. A restart during the delay let A's lease [outlast it](restored-etcd-lease-outlasts-the-delay.md).
The transaction of `concurrency.Mutex.TryLock` with that lease then showed A as the holder, with token 2 after B's token 4. No two holders overlapped.

## Cause

A's key existed, so the transaction took the branch that only reads. A comparison with the key of an ended lease was rejected only beside a write.

## Fix

Such a transaction also fails with "lease not found" if any of its branches puts a key with an ended lease. A contender with a live or an unknown lease still gets its false comparison.
Only the owner evaluates a transaction, and the log holds its effects, so stored entries replay as before. The branches are searched only after such a comparison.

**Not covered:** `TimeToLive` reports the time for which the lease keeps its keys. An unguarded put with `ignore_lease` can change such a key, as any put can.

## Test

`TestLeaseFromBeforeMissingWritesOnlyKeepsItsKeys`.
